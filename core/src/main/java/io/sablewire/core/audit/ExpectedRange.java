package io.sablewire.core.audit;

import com.google.common.collect.Lists;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.compile.Compiler;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import java.util.Collections;
import java.util.List;

/**
 * What a full rebuild of {@code domain} at {@code version} puts in a range of edge keys.
 *
 * @param zoneId the zone that the keys belong to; 0 for the domain key
 */
public record ExpectedRange(
    DnsName domain, DomainVersion version, long zoneId, KeyRange keys, List<KeyValue> entries) {
  /** Returns the expectation that a zone that does not exist in {@code row} has no keys. */
  public static ExpectedRange ofAbsentZone(ZoneSnapshot.DomainRow row, long zoneId) {
    return new ExpectedRange(
        row.domain(), row.version(), zoneId, EdgeKeys.getZoneRange(zoneId), List.of());
  }

  static ExpectedRange ofDomainKey(ZoneSnapshot.DomainRow row) {
    Bytes key = EdgeKeys.getDomainKey(row.domain());
    Bytes value = Compiler.compileDomain(row.zones());
    return new ExpectedRange(
        row.domain(),
        row.version(),
        0,
        new KeyRange(key, key.getSuccessor()),
        value == null ? List.of() : List.of(new KeyValue(key, value)));
  }

  /** Returns the part from {@code from} (inclusive) to {@code to} (exclusive). */
  ExpectedRange slice(Bytes from, Bytes to) {
    return new ExpectedRange(
        domain,
        version,
        zoneId,
        new KeyRange(from, to),
        entries.subList(countEntriesBelow(from), countEntriesBelow(to)));
  }

  private int countEntriesBelow(Bytes key) {
    int index = Collections.binarySearch(Lists.transform(entries, KeyValue::key), key);
    return index < 0 ? -index - 1 : index;
  }
}
