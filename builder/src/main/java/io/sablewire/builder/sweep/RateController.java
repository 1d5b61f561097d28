package io.sablewire.builder.sweep;

import java.time.Duration;

/**
 * Finds the bulk rate at which a load of the edge nodes stays at its target. Their reports arrive a
 * round trip late, so stopping at a threshold alone overshoots by that much (journal/scale.md). Not
 * thread-safe.
 */
final class RateController {
  static final Duration PERIOD = Duration.ofMillis(500);

  private static final double INCREASE_FACTOR = 1.1;
  private static final double DECREASE_FACTOR = 0.8;

  private final double targetLoad;
  private final long minKeysPerSecond;
  private double keysPerSecond;
  private long periodStartNanos;
  private long periodKeyCount;
  private int sampleCount;
  private double totalLoad;

  /** {@code minKeysPerSecond} is also the initial rate. */
  RateController(double targetLoad, long minKeysPerSecond, long nowNanos) {
    this.targetLoad = targetLoad;
    this.minKeysPerSecond = minKeysPerSecond;
    keysPerSecond = (double) minKeysPerSecond;
    periodStartNanos = nowNanos;
  }

  /** Records a write of {@code keyCount} keys, and returns the permitted keys per second. */
  long recordKeys(int keyCount, double load, long nowNanos) {
    sampleCount++;
    totalLoad += load;
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos >= PERIOD.toNanos()) {
      double achievedRate = periodKeyCount * 1e9 / elapsedNanos;
      // A rate that the sweep has not reached is not proven, so an idle period resets it.
      double nextRate =
          totalLoad / sampleCount > targetLoad
              ? DECREASE_FACTOR * Math.min(keysPerSecond, achievedRate)
              : Math.min(INCREASE_FACTOR * keysPerSecond, 1.5 * achievedRate);
      keysPerSecond = Math.max(nextRate, (double) minKeysPerSecond);
      periodStartNanos = nowNanos;
      periodKeyCount = 0;
      sampleCount = 0;
      totalLoad = 0;
    }
    periodKeyCount += keyCount;
    return (long) keysPerSecond;
  }
}
