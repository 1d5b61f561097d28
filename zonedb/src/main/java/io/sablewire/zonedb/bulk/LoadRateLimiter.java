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

  /** A slow commit pauses all loaders for this multiple of its own loader's delay. */
  private static final int PAUSE_FACTOR = 4;

  /** Beyond {@link #MAX_PAUSE_BUDGET_NANOS}, pauses take at most a fifth of the time. */
  private static final int ELAPSED_NANOS_PER_PAUSE_NANO = 5;

  private static final long MAX_PAUSE_BUDGET_NANOS = Duration.ofSeconds(5).toNanos();

  private final long bytesPerSecond;
  private volatile boolean hasEdits;

  // Guarded by this.
  private long nextStartNanos = System.nanoTime();
  private long pauseBudgetNanos = MAX_PAUSE_BUDGET_NANOS;
  private long budgetUpdateNanos = nextStartNanos;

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

  /**
   * Pauses all loads after a commit for which {@link CommitPacer} returned {@code delay}. That also
   * slows a running checkpoint, whose writes keep pace with the WAL.
   */
  synchronized void recordSlowCommit(Duration delay, long nowNanos) {
    long earnedNanos = (nowNanos - budgetUpdateNanos) / ELAPSED_NANOS_PER_PAUSE_NANO;
    pauseBudgetNanos = Math.min(MAX_PAUSE_BUDGET_NANOS, pauseBudgetNanos + earnedNanos);
    budgetUpdateNanos = nowNanos;
    long backlogNanos = Math.max(0, nextStartNanos - nowNanos);
    long pauseNanos = Math.min(pauseBudgetNanos, PAUSE_FACTOR * delay.toNanos() - backlogNanos);
    if (pauseNanos > 0) {
      pauseBudgetNanos -= pauseNanos;
      nextStartNanos = nowNanos + backlogNanos + pauseNanos;
    }
  }

  /** Returns how long a batch of {@code byteCount} must wait. */
  synchronized Duration reserveBytes(long byteCount, long nowNanos) {
    long delayNanos = hasEdits ? Math.max(0, nextStartNanos - nowNanos) : 0;
    nextStartNanos = nowNanos + delayNanos + byteCount * 1_000_000_000 / bytesPerSecond;
    return Duration.ofNanos(delayNanos);
  }
}
