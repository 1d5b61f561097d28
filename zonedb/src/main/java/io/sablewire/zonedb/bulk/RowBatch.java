package io.sablewire.zonedb.bulk;

import static io.sablewire.zonedb.Pipeline.toByteArrays;
import static io.sablewire.zonedb.Pipeline.toInts;

import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.ZoneTraits;
import io.sablewire.zonedb.Pipeline;
import java.util.ArrayList;
import java.util.List;

/**
 * Rows for {@code name_segments} and {@code rrsets}. They are inserted from arrays, because COPY
 * cannot share a round trip with other statements.
 */
final class RowBatch {
  private static final String INSERT_SEGMENTS =
      """
      INSERT INTO name_segments
        (generation, last_key, rrset_count, has_wildcard, has_delegation, has_dname, names)
      SELECT ?, unnest(?::bytea[]), unnest(?::int[]), unnest(?::bool[]), unnest(?::bool[]),
        unnest(?::bool[]), unnest(?::bytea[])
      """;

  private static final String INSERT_RRSETS =
      """
      INSERT INTO rrsets (generation, name_key, type, ttl, rdata)
      SELECT ?, unnest(?::bytea[]), unnest(?::int[]), unnest(?::int[]), unnest(?::bytea[])
      """;

  private final List<Segment> segments = new ArrayList<>();
  private final List<NameKey> rrsetNames = new ArrayList<>();
  private final List<RRset> rrsets = new ArrayList<>();
  private NameKey lastKey = NameKey.APEX;
  private long byteCount;

  void addSegment(Segment segment) {
    segments.add(segment);
    lastKey = segment.lastKey();
    byteCount += lastKey.bytes().length() + segment.names().length();
  }

  void addRRsets(NameRecords records) {
    for (RRset rrset : records.rrsets()) {
      rrsetNames.add(records.name());
      rrsets.add(rrset);
      byteCount += records.name().bytes().length() + rrset.encodedRdata().length();
    }
    lastKey = records.name();
  }

  int getRowCount() {
    return segments.size() + rrsets.size();
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the key of the row that was added last. */
  NameKey getLastKey() {
    return lastKey;
  }

  Pipeline addInsertions(Pipeline pipeline, long generation) {
    if (!segments.isEmpty()) {
      List<ZoneTraits> traits = segments.stream().map(Segment::traits).toList();
      pipeline.addCommand(
          INSERT_SEGMENTS,
          generation,
          toByteArrays(segments, segment -> segment.lastKey().bytes().array()),
          toInts(segments, Segment::rrsetCount),
          traits.stream().map(ZoneTraits::hasWildcard).toArray(Boolean[]::new),
          traits.stream().map(ZoneTraits::hasDelegation).toArray(Boolean[]::new),
          traits.stream().map(ZoneTraits::hasDname).toArray(Boolean[]::new),
          toByteArrays(segments, segment -> segment.names().array()));
    }
    if (!rrsets.isEmpty()) {
      pipeline.addCommand(
          INSERT_RRSETS,
          generation,
          toByteArrays(rrsetNames, name -> name.bytes().array()),
          toInts(rrsets, RRset::type),
          toInts(rrsets, RRset::ttl),
          toByteArrays(rrsets, rrset -> rrset.encodedRdata().array()));
    }
    return pipeline;
  }
}
