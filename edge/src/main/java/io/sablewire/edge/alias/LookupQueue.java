package io.sablewire.edge.alias;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides which lookups run. Zones take turns in the shared half of the slots. The other half is
 * reserved for zones that have no running lookup and whose last one was not slow, so targets that
 * time out delay no such zone, however many zones name them. Not thread-safe.
 */
final class LookupQueue {
  static final int MAX_RUNNING_COUNT = 512;
  static final int MAX_RUNNING_COUNT_PER_ZONE = 64;
  static final int MAX_LOOKUP_COUNT_PER_ZONE = 2048;
  private static final int MAX_LOOKUP_COUNT = 32_768;
  private static final int MAX_SLOW_ZONE_COUNT = 65_536;

  private final ZoneQuota quota = new ZoneQuota(MAX_LOOKUP_COUNT_PER_ZONE, MAX_LOOKUP_COUNT);
  // Invariant: no queue is empty.
  private final Map<Long, Queue<TargetKey>> queuesByZone = new HashMap<>();
  private final Multiset<Long> runningZones = HashMultiset.create();
  private final SequencedSet<Long> slowZones = new LinkedHashSet<>();
  // Invariant: a zone with a queue is in one of these two, unless it runs its maximum.
  private final SequencedSet<Long> preferredZones = new LinkedHashSet<>();
  private final SequencedSet<Long> otherZones = new LinkedHashSet<>();

  /** Returns false if the zone's queue is full. */
  boolean tryAdd(TargetKey key) {
    if (!quota.tryAcquire(key.zoneId())) {
      return false;
    }
    queuesByZone.computeIfAbsent(key.zoneId(), _ -> new ArrayDeque<>()).add(key);
    classifyZone(key.zoneId());
    return true;
  }

  /** Returns the next lookup, which then counts as running, or null if none may start. */
  @Nullable TargetKey startNext() {
    long zoneId;
    if (!preferredZones.isEmpty() && runningZones.size() < MAX_RUNNING_COUNT) {
      zoneId = preferredZones.removeFirst();
    } else if (!otherZones.isEmpty() && runningZones.size() < MAX_RUNNING_COUNT / 2) {
      zoneId = otherZones.removeFirst();
    } else {
      return null;
    }
    Queue<TargetKey> queue = requireNonNull(queuesByZone.get(zoneId));
    TargetKey key = queue.remove();
    if (queue.isEmpty()) {
      queuesByZone.remove(zoneId);
    }
    runningZones.add(zoneId);
    classifyZone(zoneId);
    return key;
  }

  void completeLookup(TargetKey key, boolean wasSlow) {
    long zoneId = key.zoneId();
    quota.release(zoneId);
    runningZones.remove(zoneId);
    slowZones.remove(zoneId);
    if (wasSlow && slowZones.add(zoneId) && slowZones.size() > MAX_SLOW_ZONE_COUNT) {
      slowZones.removeFirst();
    }
    classifyZone(zoneId);
  }

  private void classifyZone(long zoneId) {
    if (!queuesByZone.containsKey(zoneId)) {
      return;
    }
    int runningCount = runningZones.count(zoneId);
    if (runningCount == 0 && !slowZones.contains(zoneId)) {
      otherZones.remove(zoneId);
      preferredZones.add(zoneId);
    } else if (runningCount < MAX_RUNNING_COUNT_PER_ZONE) {
      otherZones.add(zoneId);
    }
  }
}
