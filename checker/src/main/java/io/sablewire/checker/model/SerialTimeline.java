package io.sablewire.checker.model;

import com.google.common.collect.Range;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The SOA serial that a domain serves at each version, if no write sets {@code soa_serial}. */
final class SerialTimeline {
  private final Map<Long, Long> serialsByZoneId = new HashMap<>();
  private final Map<Long, Range<Long>> versionsBySerial = new HashMap<>();
  private long servedSerial;

  /** Adds the next version, which changes {@code zoneId}. {@code ownerId} is 0 without an owner. */
  void addVersion(long version, long zoneId, long ownerId) {
    long serial = serialsByZoneId.getOrDefault(zoneId, version - 1) + 1;
    if (zoneId == ownerId) {
      serial = Math.max(serial, servedSerial + 1);
      servedSerial = serial;
    }
    serialsByZoneId.put(zoneId, serial);
    if (ownerId != 0) {
      versionsBySerial.merge(servedSerial, Range.singleton(version), Range::span);
    }
  }

  Optional<Range<Long>> findVersions(long serial) {
    return Optional.ofNullable(versionsBySerial.get(serial));
  }
}
