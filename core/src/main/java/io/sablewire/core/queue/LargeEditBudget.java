package io.sablewire.core.queue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;

/**
 * Bounds the weight of the large edits that use the targeted workers, from the time at which they
 * are ready until they are confirmed. Those workers append without pacing, so this weight can be
 * ahead of a small edit in the edge log. The excess goes to the bulk lane. Not thread-safe.
 */
final class LargeEditBudget {
  private static final int MAX_ACCOUNT_WEIGHT = 512;
  private static final int MAX_TOTAL_WEIGHT = 4096;

  private final Multiset<String> weightsByAccount = HashMultiset.create();

  /** An account's only large edit may exceed the account's limit. */
  boolean hasCapacity(String account, long weight) {
    int accountWeight = weightsByAccount.count(account);
    return (accountWeight == 0 || accountWeight + weight <= MAX_ACCOUNT_WEIGHT)
        && weightsByAccount.size() + weight <= MAX_TOTAL_WEIGHT;
  }

  void addWeight(String account, int weight) {
    if (weight > 0) {
      weightsByAccount.add(account, weight);
    }
  }

  void removeWeight(String account, int weight) {
    if (weight > 0) {
      weightsByAccount.remove(account, weight);
    }
  }
}
