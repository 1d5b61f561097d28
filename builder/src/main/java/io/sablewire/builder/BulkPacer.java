package io.sablewire.builder;

import io.sablewire.store.StoreLoad;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Slows large full builds and backfills while edge nodes lag or compact, because bulk data ahead in
 * the edge log delays edits. They never fall below a minimum rate. Thread-safe.
 */
public final class BulkPacer {
  static final int MIN_KEYS_PER_SECOND = 10_000;

  private static final Duration MAX_ROOT_LAG = Duration.ofMillis(50);
  private static final Duration MAX_COMMON_SITE_LAG = Duration.ofMillis(700);
  private static final long MAX_COMPACTION_DEBT_BYTES = 16L << 30;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final Supplier<StoreLoad> loads;
  private long lastGrantNanos = System.nanoTime();

  public BulkPacer(Supplier<StoreLoad> loads) {
    this.loads = loads;
  }

  /** Waits until {@code keyCount} more keys may be written. */
  public synchronized void acquireKeys(int keyCount) throws InterruptedException {
    long deadlineNanos = lastGrantNanos + TimeUnit.SECONDS.toNanos(keyCount) / MIN_KEYS_PER_SECOND;
    while (System.nanoTime() - deadlineNanos < 0 && isStoreBusy()) {
      Thread.sleep(POLL_INTERVAL);
    }
    lastGrantNanos = System.nanoTime();
  }

  private boolean isStoreBusy() {
    StoreLoad load = loads.get();
    return load.maxRootLag().compareTo(MAX_ROOT_LAG) > 0
        || load.commonSiteLag().compareTo(MAX_COMMON_SITE_LAG) > 0
        || load.compactionDebtBytes() > MAX_COMPACTION_DEBT_BYTES;
  }
}
