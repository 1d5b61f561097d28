package io.sablewire.builder.sweep;

import io.sablewire.store.StoreLoad;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Slows sweeps and large full builds while edge nodes lag, compact or are busy with queries,
 * because bulk data ahead in the edge log delays small zones. Sweeps never fall below a minimum
 * rate. Thread-safe.
 */
public final class SweepPacer {
  public static final int MIN_KEYS_PER_SECOND = 10_000;

  private static final Duration MAX_ROOT_LAG = Duration.ofMillis(50);
  private static final Duration MAX_COMMON_SITE_LAG = Duration.ofMillis(700);
  private static final long MAX_COMPACTION_DEBT_BYTES = 16L << 30;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final Supplier<StoreLoad> loads;
  private final int maxKeysPerSecond;
  private final SweepRateLimit rateLimit = new SweepRateLimit(System.nanoTime());
  private long nextMaxRateNanos = System.nanoTime();
  private long lastGrantNanos = System.nanoTime();

  public SweepPacer(Supplier<StoreLoad> loads, int maxKeysPerSecond) {
    this.loads = loads;
    this.maxKeysPerSecond = maxKeysPerSecond;
  }

  /** Waits until {@code keyCount} more keys may be written. */
  public void acquireKeys(int keyCount) throws InterruptedException {
    if (keyCount > 0) {
      waitForTurn(keyCount);
    }
  }

  private synchronized void waitForTurn(int keyCount) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(nextMaxRateNanos - System.nanoTime()));
    long deadlineNanos = lastGrantNanos + TimeUnit.SECONDS.toNanos(keyCount) / MIN_KEYS_PER_SECOND;
    while (System.nanoTime() - deadlineNanos < 0 && isStoreBusy()) {
      Thread.sleep(POLL_INTERVAL);
    }
    lastGrantNanos = System.nanoTime();
    long keysPerSecond =
        Math.min(maxKeysPerSecond, rateLimit.recordKeys(keyCount, loads.get(), lastGrantNanos));
    nextMaxRateNanos = lastGrantNanos + TimeUnit.SECONDS.toNanos(keyCount) / keysPerSecond;
  }

  private boolean isStoreBusy() {
    StoreLoad load = loads.get();
    return load.maxRootLag().compareTo(MAX_ROOT_LAG) > 0
        || load.commonSiteLag().compareTo(MAX_COMMON_SITE_LAG) > 0
        || load.compactionDebtBytes() > MAX_COMPACTION_DEBT_BYTES;
  }
}
