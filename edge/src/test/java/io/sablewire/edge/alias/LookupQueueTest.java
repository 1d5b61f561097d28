package io.sablewire.edge.alias;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

class LookupQueueTest {
  private final LookupQueue queue = new LookupQueue();

  @Test
  void boundsOneZone() {
    assertThat(addLookups(1, 10_000)).isEqualTo(LookupQueue.MAX_LOOKUP_COUNT_PER_ZONE);
    List<TargetKey> running = startLookups();
    assertThat(running).hasSize(LookupQueue.MAX_RUNNING_COUNT_PER_ZONE);
    queue.completeLookup(running.getFirst(), false);
    assertThat(startLookups()).hasSize(1);
  }

  @Test
  void startsAnotherZoneAtOnceBesideThousandsOfZonesThatTimeOut() {
    for (int zoneId = 1; zoneId <= 2000; zoneId++) {
      addLookups(zoneId, 100);
    }
    List<TargetKey> running = startLookups();
    assertThat(running).hasSize(LookupQueue.MAX_RUNNING_COUNT);
    for (int round = 0; round < 4; round++) {
      running.forEach(key -> queue.completeLookup(key, true));
      running = startLookups();
    }
    assertThat(running).hasSize(LookupQueue.MAX_RUNNING_COUNT / 2);
    assertThat(addLookups(0, 1)).isOne();
    assertThat(startLookups()).extracting(TargetKey::zoneId).containsExactly(0L);
  }

  @Test
  void runsEveryAcceptedLookup() {
    int remainingCount = 0;
    for (int zoneId = 1; zoneId <= 700; zoneId++) {
      remainingCount += addLookups(zoneId, zoneId % 100);
    }
    for (List<TargetKey> running = startLookups(); !running.isEmpty(); running = startLookups()) {
      running.forEach(key -> queue.completeLookup(key, key.zoneId() % 2 == 0));
      remainingCount -= running.size();
    }
    assertThat(remainingCount).isZero();
  }

  private int addLookups(long zoneId, int count) {
    int addedCount = 0;
    for (int index = 0; index < count; index++) {
      addedCount += queue.tryAdd(TargetCacheTest.createKey(zoneId, "t" + index, Type.A)) ? 1 : 0;
    }
    return addedCount;
  }

  private List<TargetKey> startLookups() {
    List<TargetKey> started = new ArrayList<>();
    for (TargetKey key = queue.startNext(); key != null; key = queue.startNext()) {
      started.add(key);
    }
    return started;
  }
}
