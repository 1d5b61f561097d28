package io.sablewire.api.overload;

import com.google.common.base.Ticker;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the weight of the changes that this node has saved and the edge store has not applied. One
 * sampled change stands for the group of changes saved since the previous sample. Builders delay
 * only a heavy account's own changes, so such an account has its own samples and groups. While the
 * store applies nothing, every write is admitted, because the change log exists to bridge such
 * outages. Thread-safe. See journal/overload.md.
 */
final class BacklogLimiter {
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long SLOW_GROUP_NANOS = Duration.ofMillis(1500).toNanos();

  /** A group this late shows that the store is saturated, long before a slow group can. */
  private static final long LATE_GROUP_NANOS = Duration.ofMillis(400).toNanos();

  /** Longer than the gaps between the large batches of an overloaded builder. */
  private static final long LAG_MEMORY_NANOS = Duration.ofSeconds(10).toNanos();

  /** The limit is what the store applies in this time. One account gets half. */
  private static final int LIMIT_SECONDS = 8;

  /** For this long after a lag begins, the recent seconds may include idle time or a failover. */
  private static final long LAG_ONSET_NANOS = Duration.ofSeconds(4).toNanos();

  private static final long MIN_WEIGHT_LIMIT = 20_000;

  /** An account that saves this much between two samples is heavy. */
  private static final int HEAVY_WEIGHT = 256;

  private static final long HEAVY_SAMPLE_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  /** An account without a further sample in this time is no longer heavy. */
  private static final long HEAVY_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int MAX_HEAVY_ACCOUNTS = 16;

  /** Saved weight by account, which count as applied when the group's sample is. */
  record Group(Multiset<String> weights, long savedNanos, long earlierAppliedCount) {}

  private final Ticker ticker;
  private final long startNanos;
  private final Multiset<String> backlog = HashMultiset.create();
  // A ring, whose newest element is that of currentSecond.
  private final long[] appliedCountsBySecond = new long[LIMIT_SECONDS];
  private final Multiset<String> ungroupedWeights = HashMultiset.create();
  private final Map<String, Long> sampleNanosByHeavyAccount = new HashMap<>();
  private long currentSecond;
  private long lagStartNanos;
  private long lagEndNanos;
  private long appliedCount;
  // The weight applied per second while the last late group waited.
  private long saturatedRate;
  private volatile long limitEndNanos;

  BacklogLimiter(Ticker ticker) {
    this.ticker = ticker;
    startNanos = ticker.read();
    lagEndNanos = startNanos;
    limitEndNanos = startNanos;
  }

  /** Returns false if the store lags and {@code account} is a cause. */
  boolean isAdmitted(String account) {
    if (ticker.read() - limitEndNanos >= 0) {
      return true;
    }
    synchronized (this) {
      long limit = Math.max(MIN_WEIGHT_LIMIT, estimateCapacity());
      return backlog.count(account) < limit - backlog.size()
          || !SenderFilter.hasMeanShare(backlog, account);
    }
  }

  /** The best second is an overestimate, because batches are large, so it serves only at first. */
  private long estimateCapacity() {
    long nowNanos = ticker.read();
    return nowNanos - lagEndNanos >= 0 || nowNanos - lagStartNanos < LAG_ONSET_NANOS
        ? LIMIT_SECONDS * Math.max(saturatedRate, Longs.max(appliedCountsBySecond))
        : Arrays.stream(appliedCountsBySecond).sum();
  }

  /**
   * Counts a change. Returns a group if the change is a sample, as {@code isSampled} or a heavy
   * account demands. The caller must then release the group.
   */
  synchronized @Nullable Group recordSaved(String account, int weight, boolean isSampled) {
    backlog.add(account, weight);
    boolean isHeavy = ungroupedWeights.add(account, weight) + weight >= HEAVY_WEIGHT;
    if (!isSampled && !isHeavy) {
      return null;
    }
    long nowNanos = ticker.read();
    Long sampleNanos = sampleNanosByHeavyAccount.get(account);
    if (isHeavy
        && (sampleNanos == null
            ? sampleNanosByHeavyAccount.size() < MAX_HEAVY_ACCOUNTS
            : nowNanos - sampleNanos >= HEAVY_SAMPLE_INTERVAL_NANOS)) {
      sampleNanosByHeavyAccount.put(account, nowNanos);
    } else if (!isSampled) {
      return null;
    }
    Multiset<String> weights = HashMultiset.create();
    if (isSampled) {
      sampleNanosByHeavyAccount.values().removeIf(nanos -> nowNanos - nanos > HEAVY_TIMEOUT_NANOS);
      weights.addAll(
          Multisets.filter(ungroupedWeights, key -> !sampleNanosByHeavyAccount.containsKey(key)));
    }
    weights.setCount(account, ungroupedWeights.count(account));
    Multisets.removeOccurrences(ungroupedWeights, weights);
    return new Group(weights, nowNanos, appliedCount);
  }

  /** {@code isApplied} is false if the sample failed or timed out. */
  synchronized void releaseGroup(Group group, boolean isApplied) {
    Multisets.removeOccurrences(backlog, group.weights());
    if (!isApplied) {
      return;
    }
    long nowNanos = ticker.read();
    long second = (nowNanos - startNanos) / SECOND_NANOS;
    currentSecond = Math.max(currentSecond, second - LIMIT_SECONDS);
    while (currentSecond < second) {
      appliedCountsBySecond[Math.floorMod(++currentSecond, LIMIT_SECONDS)] = 0;
    }
    appliedCountsBySecond[Math.floorMod(second, LIMIT_SECONDS)] += group.weights().size();
    appliedCount += group.weights().size();
    long delayNanos = nowNanos - group.savedNanos();
    if (delayNanos > LATE_GROUP_NANOS) {
      saturatedRate = (appliedCount - group.earlierAppliedCount()) * SECOND_NANOS / delayNanos;
      recordLag(delayNanos, nowNanos);
    }
  }

  /** A late group limits only until a slow one would arrive, so a later failover is not limited. */
  private void recordLag(long delayNanos, long nowNanos) {
    if (delayNanos > SLOW_GROUP_NANOS) {
      if (nowNanos - lagEndNanos >= 0) {
        lagStartNanos = nowNanos;
      }
      lagEndNanos = nowNanos + LAG_MEMORY_NANOS;
    }
    limitEndNanos = nowNanos + Math.max(SLOW_GROUP_NANOS, lagEndNanos - nowNanos);
  }

  synchronized int getWeight() {
    return backlog.size();
  }
}
