package io.sablewire.api.http;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A capacity of which an account can hold half of what the others leave, so that a few accounts
 * cannot fill it. Its first acquisition may take what is free, up to half of the capacity.
 */
final class SharedQuota {
  private final long capacity;
  private final boolean hasFixedShares;
  // Has no entry for an account that holds nothing.
  private final Map<String, Long> usageByAccount = new HashMap<>();
  private long totalUsage;

  SharedQuota(long capacity) {
    this(capacity, /* hasFixedShares= */ false);
  }

  /** With {@code hasFixedShares}, every acquisition is treated like an account's first. */
  SharedQuota(long capacity, boolean hasFixedShares) {
    this.capacity = capacity;
    this.hasFixedShares = hasFixedShares;
  }

  /** Takes {@code amount} if it is available. A null {@code account} may use the whole capacity. */
  synchronized boolean tryAcquire(@Nullable String account, long amount) {
    if (totalUsage + amount > capacity || (account != null && exceedsShare(account, amount))) {
      return false;
    }
    addUsage(account, amount);
    return true;
  }

  private boolean exceedsShare(String account, long amount) {
    long usage = getUsage(account);
    return usage + amount
        > (usage == 0 || hasFixedShares ? getAccountShare() : (capacity - totalUsage + usage) / 2);
  }

  synchronized long getUsage(String account) {
    return usageByAccount.getOrDefault(account, 0L);
  }

  /** Takes {@code amount} even beyond the limits, so that later acquisitions fail. */
  synchronized void forceAcquire(@Nullable String account, long amount) {
    addUsage(account, amount);
  }

  long getAccountShare() {
    return capacity / 2;
  }

  synchronized void release(@Nullable String account, long amount) {
    addUsage(account, -amount);
  }

  private void addUsage(@Nullable String account, long amount) {
    totalUsage += amount;
    if (account != null) {
      usageByAccount.merge(account, amount, Long::sum);
      usageByAccount.remove(account, 0L);
    }
  }
}
