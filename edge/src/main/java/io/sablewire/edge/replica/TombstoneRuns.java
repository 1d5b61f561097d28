package io.sablewire.edge.replica;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Comparators;
import io.sablewire.core.build.MissingImageException;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.store.Mutation;
import io.sablewire.edge.dns.SlowReadException;
import io.sablewire.edge.replica.ReplicaSnapshot.SeekResult;
import io.sablewire.runtime.ThreadAffinity;
import io.sablewire.runtime.ThreadPriority;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a key range has a key when it starts with a long run of tombstones, as after the
 * deletion of a large subtree. Until compaction or a new image removes the run, one background scan
 * finds its end, and queries seek from there (journal/dns-tombstones.md). Thread-safe.
 */
final class TombstoneRuns {
  private static final Logger LOG = LoggerFactory.getLogger(TombstoneRuns.class);
  private static final int MAX_RUN_COUNT = 16;
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(60).toNanos();

  private final long shortSeekLimit;
  private final long longSeekLimit;
  // Guarded by this, like the fields of each run.
  private final Map<KeyRange, Run> runs = new HashMap<>();
  private long lastWriteSequenceNumber;
  private volatile boolean hasRuns;

  private static final class Run {
    // Invariant: no snapshot at or above firstSequenceNumber has a key of the range below end.
    Bytes end;
    long firstSequenceNumber;
    long lastPutSequenceNumber;
    @Nullable Bytes lastPutKey;
    long lastUseNanos = System.nanoTime();
    // Null unless a scan runs. It completes with false when the scan exceeds longSeekLimit.
    @Nullable CompletableFuture<Boolean> scan;
    CompletableFuture<Boolean> scanEnd = CompletableFuture.completedFuture(true);

    Run(Bytes end, long lastPutSequenceNumber) {
      this.end = end;
      this.lastPutSequenceNumber = lastPutSequenceNumber;
    }
  }

  /**
   * @param shortSeekLimit the deleted entries that each query may skip
   * @param longSeekLimit those that queries wait for once
   */
  TombstoneRuns(long shortSeekLimit, long longSeekLimit) {
    this.shortSeekLimit = shortSeekLimit;
    this.longSeekLimit = longSeekLimit;
  }

  /** Must precede the writes of {@code batches}; see {@link ValueCache#invalidateKey}. */
  synchronized void recordWrites(List<List<Mutation>> batches, long sequenceNumber) {
    lastWriteSequenceNumber = sequenceNumber;
    if (!hasRuns) {
      return;
    }
    runs.values().removeIf(run -> System.nanoTime() - run.lastUseNanos > IDLE_TIMEOUT_NANOS);
    hasRuns = !runs.isEmpty();
    runs.forEach(
        (range, run) -> {
          for (List<Mutation> mutations : batches) {
            for (Mutation mutation : mutations) {
              Bytes key = findFirstAddedKey(mutation, range);
              if (key != null) {
                run.end = Comparators.min(run.end, key);
                run.lastPutKey = key;
                run.lastPutSequenceNumber = sequenceNumber;
              }
            }
          }
        });
  }

  /** Returns the first logical key of {@code range} that {@code mutation} may add, if any. */
  private static @Nullable Bytes findFirstAddedKey(Mutation mutation, KeyRange range) {
    KeyRange imageKeys = ZoneImages.findAffectedKeys(mutation);
    if (imageKeys == null) {
      return mutation instanceof Mutation.Put && range.contains(mutation.key())
          ? mutation.key()
          : null;
    }
    boolean isTombstone =
        mutation instanceof Mutation.Put(Bytes key, Bytes value)
            && ImageKeys.ALL_OVERLAY_KEYS.contains(key)
            && value.equals(ImageKeys.TOMBSTONE);
    return isTombstone || !ZoneImages.overlaps(imageKeys, range)
        ? null
        : Comparators.max(imageKeys.from(), range.from());
  }

  /**
   * Throws {@link SlowReadException} if the result is unknown until a scan of more than {@code
   * longSeekLimit} ends.
   */
  boolean containsKey(ReplicaSnapshot snapshot, KeyRange range) {
    KeyRange remainder = skipRun(snapshot, range);
    // A known run grows while a subtree is deleted, so a long seek from its end would seldom
    // succeed.
    long firstLimit = remainder.equals(range) ? shortSeekLimit : Math.ceilDiv(shortSeekLimit, 50);
    SeekResult first = snapshot.seekFirstKey(remainder, firstLimit);
    if (first.isComplete()) {
      return first.key() != null;
    }
    CompletableFuture<Boolean> scan = startScan(snapshot, range);
    // Deletions in ascending order leave the remaining keys at the end.
    if (snapshot.seekLastKey(remainder, shortSeekLimit).key() != null) {
      return true;
    }
    Bytes lastPutKey = findLastPutKey(range);
    if (lastPutKey != null && snapshot.getValue(lastPutKey.array()) != null) {
      return true;
    }
    long limit = scan.join() ? longSeekLimit : shortSeekLimit;
    return snapshot.seekFirstKey(skipRun(snapshot, range), limit).hasKey();
  }

  /** Like {@link #containsKey}, but waits for the whole scan. */
  boolean awaitContainsKey(ReplicaSnapshot snapshot, KeyRange range) {
    try {
      return containsKey(snapshot, range);
    } catch (SlowReadException e) {
      findScanEnd(range).join();
      return snapshot.seekFirstKey(skipRun(snapshot, range), Long.MAX_VALUE).hasKey();
    }
  }

  private synchronized CompletableFuture<?> findScanEnd(KeyRange range) {
    Run run = runs.get(range);
    return run == null ? CompletableFuture.completedFuture(true) : run.scanEnd;
  }

  private KeyRange skipRun(ReplicaSnapshot snapshot, KeyRange range) {
    if (!hasRuns) {
      return range;
    }
    synchronized (this) {
      Run run = runs.get(range);
      if (run == null || snapshot.getSequenceNumber() < run.firstSequenceNumber) {
        return range;
      }
      run.lastUseNanos = System.nanoTime();
      return new KeyRange(run.end, range.to());
    }
  }

  private synchronized @Nullable Bytes findLastPutKey(KeyRange range) {
    Run run = runs.get(range);
    return run == null ? null : run.lastPutKey;
  }

  /** Returns the range's running scan, or a completed one if none can be started. */
  private synchronized CompletableFuture<Boolean> startScan(
      ReplicaSnapshot snapshot, KeyRange range) {
    if (runs.size() == MAX_RUN_COUNT && !runs.containsKey(range)) {
      runs.entrySet().stream()
          .filter(entry -> entry.getValue().scan == null)
          .min(Comparator.comparingLong(entry -> entry.getValue().lastUseNanos))
          .ifPresent(entry -> runs.remove(entry.getKey()));
      if (runs.size() == MAX_RUN_COUNT) {
        return CompletableFuture.completedFuture(true);
      }
    }
    // Any earlier write may have put a key into the range.
    Run run = runs.computeIfAbsent(range, _ -> new Run(range.from(), lastWriteSequenceNumber));
    hasRuns = true;
    if (run.scan != null) {
      return run.scan;
    }
    if (!canExtend(run, snapshot)) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> scan = new CompletableFuture<>();
    run.scan = scan;
    run.scanEnd = new CompletableFuture<>();
    KeyRange remainder = new KeyRange(run.end, range.to());
    checkState(snapshot.tryRetain());
    Thread.ofPlatform()
        .name("tombstone-scan")
        .daemon()
        .start(
            () -> {
              // New threads inherit both from the DNS thread that starts them.
              ThreadPriority.resetCurrentThread();
              ThreadAffinity.resetCurrentThread();
              scanRun(snapshot, run, range, remainder, scan);
            });
    return scan;
  }

  private static boolean canExtend(Run run, ReplicaSnapshot snapshot) {
    return snapshot.getSequenceNumber()
        >= Math.max(run.firstSequenceNumber, run.lastPutSequenceNumber);
  }

  private void scanRun(
      ReplicaSnapshot snapshot,
      Run run,
      KeyRange range,
      KeyRange remainder,
      CompletableFuture<Boolean> scan) {
    try (snapshot) {
      snapshot.startCompaction(range);
      SeekResult first = snapshot.seekFirstKey(remainder, longSeekLimit);
      if (!first.isComplete()) {
        scan.complete(false);
        first = snapshot.seekFirstKey(remainder, Long.MAX_VALUE);
      }
      synchronized (this) {
        if (canExtend(run, snapshot)) {
          run.end = first.key() == null ? remainder.to() : first.key();
          run.firstSequenceNumber = snapshot.getSequenceNumber();
        }
      }
    } catch (ReplicaException | MissingImageException e) {
      LOG.warn("{}", e.getMessage());
    } finally {
      synchronized (this) {
        run.scan = null;
        run.scanEnd.complete(true);
      }
      scan.complete(true);
    }
  }
}
