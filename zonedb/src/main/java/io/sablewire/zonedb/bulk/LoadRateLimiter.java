package io.sablewire.zonedb.bulk;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.SessionProfile;
import java.time.Duration;

/**
 * Spaces the batches of all loads of a node into one shard evenly, while that shard has edits. A
 * commit waits for a standby to replay all earlier WAL, so concurrent batches delay it by their sum
 * (journal/import-beside-edits.md). Guava's limiter would permit a burst after a stall.
 * Thread-safe.
 */
public final class LoadRateLimiter {
  private static final String EDIT_QUERY =
      """
      SELECT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database()
        AND application_name = '%swrite' AND query_start > clock_timestamp() - interval '1 second')
      """
          .formatted(SessionProfile.SESSION_NAME_PREFIX);

  private final long bytesPerSecond;
  private volatile boolean hasEdits;

  // Guarded by this.
  private long nextStartNanos = System.nanoTime();

  LoadRateLimiter(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Returns one limiter for each shard index. */
  public static LoadingCache<Integer, LoadRateLimiter> createForShards(long bytesPerSecond) {
    return CacheBuilder.newBuilder()
        .build(CacheLoader.from(_ -> new LoadRateLimiter(bytesPerSecond)));
  }

  /** Adds the query whose result decides whether later batches are delayed. */
  Pipeline addEditCheck(Pipeline pipeline) {
    return pipeline.addQuery(EDIT_QUERY, row -> hasEdits = row.getBoolean(1));
  }

  boolean hasEdits() {
    return hasEdits;
  }

  /** Returns how long a batch of {@code byteCount} must wait. */
  synchronized Duration reserveBytes(long byteCount, long nowNanos) {
    long delayNanos = hasEdits ? Math.max(0, nextStartNanos - nowNanos) : 0;
    nextStartNanos = nowNanos + delayNanos + byteCount * 1_000_000_000 / bytesPerSecond;
    return Duration.ofNanos(delayNanos);
  }
}
