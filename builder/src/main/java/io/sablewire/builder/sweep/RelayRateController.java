package io.sablewire.builder.sweep;

import java.time.Duration;

/**
 * Finds the bulk rate that relays absorb without a standing queue. Their reports arrive a round
 * trip late, so stopping at a lag threshold alone keeps that much queued (journal/scale.md). Not
 * thread-safe.
 */
final class RelayRateController {
  static final Duration PERIOD = Duration.ofMillis(500);

  /** Also the minimum, which limits how much one slow relay can slow the others. */
  static final long INITIAL_KEYS_PER_SECOND = 100_000;

  private static final Duration TARGET_QUEUE_DELAY = Duration.ofMillis(40);
  private static final double INCREASE_FACTOR = 1.1;
  private static final double DECREASE_FACTOR = 0.8;

  private double keysPerSecond = INITIAL_KEYS_PER_SECOND;
  private long periodStartNanos;
  private long periodKeyCount;
  private int sampleCount;
  private Duration totalQueueDelay = Duration.ZERO;

  RelayRateController(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  /** Records a write of {@code keyCount} keys, and returns the permitted keys per second. */
  long recordKeys(int keyCount, Duration queueDelay, long nowNanos) {
    sampleCount++;
    totalQueueDelay = totalQueueDelay.plus(queueDelay);
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos >= PERIOD.toNanos()) {
      double achievedRate = periodKeyCount * 1e9 / elapsedNanos;
      if (totalQueueDelay.dividedBy(sampleCount).compareTo(TARGET_QUEUE_DELAY) > 0) {
        keysPerSecond = DECREASE_FACTOR * Math.min(keysPerSecond, achievedRate);
      } else {
        // A rate that the sweep has not reached is not proven, so an idle period resets it.
        keysPerSecond =
            Math.min(
                INCREASE_FACTOR * keysPerSecond,
                Math.max(INITIAL_KEYS_PER_SECOND, 1.5 * achievedRate));
      }
      keysPerSecond = Math.max(keysPerSecond, INITIAL_KEYS_PER_SECOND);
      periodStartNanos = nowNanos;
      periodKeyCount = 0;
      sampleCount = 0;
      totalQueueDelay = Duration.ZERO;
    }
    periodKeyCount += keyCount;
    return (long) keysPerSecond;
  }
}
