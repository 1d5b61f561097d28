package io.sablewire.builder.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.store.StoreLoad;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class SweepRateLimitTest {
  private static final int BATCH_KEY_COUNT = 4096;
  private static final long MAX_KEYS_PER_SECOND = 500_000;
  private static final int KEYS_PER_CPU_PERCENT = 6000;

  private final SweepRateLimit limit = new SweepRateLimit(0);
  private long nowNanos;
  private long keysPerSecond;

  /** Simulates one minute of a node and returns the mean sweep rate; 0 percent is no query load. */
  private long simulateSweep(int queryCpuPercent, Optional<Duration> relayApplyLag) {
    long keyCount = 0;
    for (long endNanos = nowNanos + Duration.ofMinutes(1).toNanos(); nowNanos < endNanos; ) {
      int cpuPercent = Math.clamp(queryCpuPercent + keysPerSecond / KEYS_PER_CPU_PERCENT, 0, 100);
      StoreLoad load =
          new StoreLoad(
              Duration.ZERO,
              Duration.ZERO,
              relayApplyLag,
              0,
              queryCpuPercent == 0 ? OptionalInt.empty() : OptionalInt.of(cpuPercent));
      keysPerSecond =
          Math.min(MAX_KEYS_PER_SECOND, limit.recordKeys(BATCH_KEY_COUNT, load, nowNanos));
      keyCount += BATCH_KEY_COUNT;
      nowNanos += BATCH_KEY_COUNT * 1_000_000_000L / keysPerSecond;
    }
    return keyCount / 60;
  }

  @Test
  void usesTheCpuTimeThatQueriesLeaveBelowTheTarget() {
    assertThat(simulateSweep(0, Optional.empty())).isGreaterThanOrEqualTo(MAX_KEYS_PER_SECOND);
    assertThat(simulateSweep(60, Optional.empty()))
        .isBetween(26L * KEYS_PER_CPU_PERCENT, 33L * KEYS_PER_CPU_PERCENT);
    assertThat(simulateSweep(0, Optional.empty())).isGreaterThanOrEqualTo(MAX_KEYS_PER_SECOND);
  }

  @Test
  void keepsTheMinimumRateBesideAFloodedNode() {
    assertThat(simulateSweep(100, Optional.of(Duration.ZERO)))
        .isBetween(SweepRateLimit.MIN_QUERY_NODE_KEYS_PER_SECOND, 25_100L);
  }

  @Test
  void appliesTheRelayLimitIfItIsLower() {
    assertThat(simulateSweep(30, Optional.of(Duration.ofSeconds(1))))
        .isBetween(90_000L, SweepRateLimit.MIN_RELAY_KEYS_PER_SECOND);
  }
}
