package io.sablewire.edge.replica;

import io.sablewire.runtime.ThreadPriority;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Suspends the precedence of queries while it keeps changes from being applied. A flood would
 * otherwise leave compaction no CPU time, until RocksDB stops all writes.
 *
 * @param lag returns how far the replica is behind the log
 * @param queryPriority receives whether queries may preempt other work
 */
public record StarvationMonitor(
    EdgeStore store, Supplier<Duration> lag, Consumer<Boolean> queryPriority) {
  private static final Duration CHECK_PERIOD = Duration.ofMillis(100);

  /** At this lag, replication goes before queries. */
  private static final Duration QUERY_LAG = Duration.ofMillis(100);

  /** Queries wait this long for their precedence, or the lag would return at once. */
  private static final Duration HOLD_TIME = Duration.ofSeconds(5);

  /** Compaction takes CPU time from replication, so only a lasting lag may be blamed on it. */
  private static final Duration COMPACTION_LAG = Duration.ofSeconds(2);

  /** Runs until interrupted. */
  public void runChecks() throws InterruptedException {
    boolean wasStarved = false;
    long holdEndNanos = System.nanoTime();
    while (true) {
      ThreadPriority.tryMakeCurrentThreadUrgent();
      Thread.sleep(CHECK_PERIOD);
      Duration currentLag = lag.get();
      if (currentLag.compareTo(QUERY_LAG) > 0) {
        holdEndNanos = System.nanoTime() + HOLD_TIME.toNanos();
      }
      queryPriority.accept(System.nanoTime() - holdEndNanos >= 0);
      boolean isStarved = currentLag.compareTo(COMPACTION_LAG) > 0 || store.isCompactionBehind();
      if (isStarved != wasStarved) {
        RocksSettings.setIdleCompaction(!isStarved);
      }
      wasStarved = isStarved;
    }
  }
}
