package io.sablewire.api.overload;

import com.google.common.base.Ticker;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the writes in progress with dynamic thresholds: an account may hold as much as is still
 * free, and one of its zones as much as the account may still add. So the heaviest user is refused
 * first, and some capacity always remains for the others. The same thresholds apply to the lower
 * limit of the {@link OverloadDetector}. Thread-safe.
 */
final class AdmissionControl {
  private final Cost capacity;
  private final Ticker ticker;
  private final OverloadDetector overload;

  // No entry is zero.
  private final Map<String, Cost> usageByAccount = new HashMap<>();
  private final Map<Flow, Cost> usageByFlow = new HashMap<>();
  private Cost totalUsage = Cost.ZERO;

  AdmissionControl(Cost capacity, Ticker ticker) {
    this.ticker = ticker;
    overload = new OverloadDetector(ticker.read());
    this.capacity = capacity;
  }

  /** Reserves {@code cost} and returns true, unless {@code flow} has used its share. */
  synchronized boolean tryAcquire(Flow flow, Cost cost) {
    Cost accountUsage = usageByAccount.getOrDefault(flow.account(), Cost.ZERO);
    Cost flowUsage = usageByFlow.getOrDefault(flow, Cost.ZERO);
    if (!cost.add(flowUsage).add(accountUsage).add(totalUsage).fitsWithin(capacity)) {
      return false;
    }
    long limit = overload.getEventLimit(ticker.read());
    // A tenth stays free even when the limit has just fallen below the total.
    long freeEvents = Math.max(limit / 10, limit - totalUsage.eventCount());
    if (flowUsage.eventCount() + accountUsage.eventCount() >= freeEvents) {
      overload.recordRefusal();
      return false;
    }
    usageByAccount.put(flow.account(), accountUsage.add(cost));
    usageByFlow.put(flow, flowUsage.add(cost));
    totalUsage = totalUsage.add(cost);
    return true;
  }

  synchronized void release(Flow flow, Cost cost, long submitNanos, boolean isSaved) {
    subtractUsage(usageByAccount, flow.account(), cost);
    subtractUsage(usageByFlow, flow, cost);
    totalUsage = totalUsage.subtract(cost);
    overload.recordWrite(
        cost.eventCount(), isSaved, submitNanos, ticker.read(), totalUsage.eventCount());
  }

  private static <K> void subtractUsage(Map<K, Cost> usages, K key, Cost cost) {
    usages.computeIfPresent(key, (_, usage) -> usage.equals(cost) ? null : usage.subtract(cost));
  }
}
