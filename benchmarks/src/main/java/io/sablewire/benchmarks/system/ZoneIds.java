package io.sablewire.benchmarks.system;

import io.sablewire.benchmarks.data.Dataset;
import io.sablewire.benchmarks.data.SeededZone;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** The ids of one data set's zones, at 8 bytes for each small zone. Thread-safe. */
final class ZoneIds {
  private final Dataset dataset;
  private final AtomicLongArray smallZoneIds;
  private final Map<String, Long> additionalZoneIds = new ConcurrentHashMap<>();

  ZoneIds(Dataset dataset) {
    this.dataset = dataset;
    smallZoneIds = new AtomicLongArray(dataset.zoneCount());
  }

  void putId(String domain, long id) {
    int index = dataset.findIndex(domain);
    if (index >= 0) {
      smallZoneIds.set(index, id);
    } else {
      additionalZoneIds.put(domain, id);
    }
  }

  long countSmallZones() {
    return IntStream.range(0, smallZoneIds.length()).filter(i -> smallZoneIds.get(i) != 0).count();
  }

  boolean containsZone(SeededZone zone) {
    return findId(zone) != 0;
  }

  String getId(SeededZone zone) {
    return Long.toString(findId(zone));
  }

  private long findId(SeededZone zone) {
    return zone.index() >= 0
        ? smallZoneIds.get(zone.index())
        : additionalZoneIds.getOrDefault(zone.name(), 0L);
  }
}
