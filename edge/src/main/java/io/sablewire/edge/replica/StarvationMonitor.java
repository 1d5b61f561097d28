package io.sablewire.edge.replica;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Suspends the precedence of queries while it keeps changes from being applied. A flood would
 * otherwise leave compaction no CPU time, until RocksDB stops all writes.
 *
 * @param queryPriority receives whether queries may preempt other work
 */
public record StarvationMonitor(
    EdgeStore store, BooleanSupplier isReplicationBehind, Consumer<Boolean> queryPriority) {
  private static final Duration CHECK_PERIOD = Duration.ofMillis(250);

  /** Runs until interrupted. */
  public void runChecks() throws InterruptedException {
    boolean wasStarved = false;
    while (true) {
      Thread.sleep(CHECK_PERIOD);
      boolean isLagging = isReplicationBehind.getAsBoolean();
      queryPriority.accept(!isLagging);
      boolean isStarved = isLagging || store.isCompactionBehind();
      if (isStarved != wasStarved) {
        RocksSettings.setIdleCompaction(!isStarved);
      }
      wasStarved = isStarved;
    }
  }
}
