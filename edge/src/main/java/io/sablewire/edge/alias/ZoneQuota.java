package io.sablewire.edge.alias;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;

/**
 * Bounds a count for each zone and in total. Half of the total is reserved for zones that use
 * almost none. Not thread-safe.
 */
final class ZoneQuota {
  private static final int MAX_RESERVED_COUNT_PER_ZONE = 4;

  private final int maxZoneCount;
  private final int maxTotalCount;
  private final Multiset<Long> counts = HashMultiset.create();

  ZoneQuota(int maxZoneCount, int maxTotalCount) {
    this.maxZoneCount = maxZoneCount;
    this.maxTotalCount = maxTotalCount;
  }

  boolean tryAcquire(long zoneId) {
    int limit = counts.size() < maxTotalCount / 2 ? maxZoneCount : MAX_RESERVED_COUNT_PER_ZONE;
    return counts.size() < maxTotalCount && counts.count(zoneId) < limit && counts.add(zoneId);
  }

  void release(long zoneId) {
    counts.remove(zoneId);
  }
}
