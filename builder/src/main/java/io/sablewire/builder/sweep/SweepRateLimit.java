package io.sablewire.builder.sweep;

import io.sablewire.store.StoreLoad;

/**
 * Limits the bulk rate to what relays apply without a standing queue, and to what leaves idle CPU
 * time for edits on nodes that answer many queries (journal/dns-scheduling.md). Not thread-safe.
 */
final class SweepRateLimit {
  // The minimum rates limit how much one node can slow the sweeps of all.
  static final long MIN_RELAY_KEYS_PER_SECOND = 100_000;
  static final long MIN_QUERY_NODE_KEYS_PER_SECOND = 25_000;

  private static final int TARGET_RELAY_LAG_MILLIS = 40;
  private static final int TARGET_CPU_PERCENT = 90;

  private final RateController relayRate;
  private final RateController queryNodeRate;

  SweepRateLimit(long nowNanos) {
    relayRate = new RateController(TARGET_RELAY_LAG_MILLIS, MIN_RELAY_KEYS_PER_SECOND, nowNanos);
    queryNodeRate =
        new RateController(TARGET_CPU_PERCENT, MIN_QUERY_NODE_KEYS_PER_SECOND, nowNanos);
  }

  /** Records a write of {@code keyCount} keys, and returns the permitted keys per second. */
  long recordKeys(int keyCount, StoreLoad load, long nowNanos) {
    long relayLimit =
        load.relayApplyLag()
            .map(lag -> relayRate.recordKeys(keyCount, (double) lag.toMillis(), nowNanos))
            .orElse(Long.MAX_VALUE);
    // This controller also follows an unlimited sweep, so that it starts from the current rate.
    long queryNodeLimit =
        queryNodeRate.recordKeys(keyCount, load.queryNodeCpuPercent().orElse(0), nowNanos);
    return load.queryNodeCpuPercent().isPresent()
        ? Math.min(relayLimit, queryNodeLimit)
        : relayLimit;
  }
}
