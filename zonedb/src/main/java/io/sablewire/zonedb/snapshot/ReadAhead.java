package io.sablewire.zonedb.snapshot;

import static io.sablewire.zonedb.Pipeline.toByteArrays;
import static io.sablewire.zonedb.Pipeline.toLongs;
import static java.util.Objects.requireNonNull;

import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneTraits;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Rows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@code rrsets} rows that a build is expected to need, read in the round trip of its domains.
 * They belong to the same snapshot, so a wrong expectation costs only the round trip that it would
 * have saved.
 */
final class ReadAhead {
  private static final long MAX_RDATA_BYTES = 4 << 20;

  private record ZoneName(int zoneNumber, NameKey name, List<RRset> rrsets) {}

  private final Map<Long, Map<NameKey, List<RRset>>> namesByZoneId = new HashMap<>();
  private final Map<Long, ZoneTraits> traitsByZoneId = new HashMap<>();
  private final Map<Long, Long> zoneIdsByGeneration = new HashMap<>();
  private final List<Long> namedZoneIds = new ArrayList<>();
  private long rdataBytes;
  private int rowCount;

  /** Adds the reads for {@code expectedScopes}, by zone id, to {@code pipeline}. */
  void addQueries(Pipeline pipeline, Map<Long, BuildScope> expectedScopes) {
    List<ZoneName> names = new ArrayList<>();
    List<Long> probedZoneIds = new ArrayList<>();
    expectedScopes.forEach(
        (zoneId, scope) -> {
          if (!scope.kind().includes(ScopeKind.FULL)) {
            namesByZoneId.put(zoneId, new HashMap<>());
            scope.names().forEach(name -> addName(zoneId, name, names));
            if (scope.kind().includes(ScopeKind.APEX_AND_METADATA)) {
              addName(zoneId, NameKey.APEX, names);
            }
            if (scope.kind().includes(ScopeKind.NAMES_AND_METADATA)) {
              probedZoneIds.add(zoneId);
            }
          }
        });
    if (!names.isEmpty()) {
      pipeline.addQuery(
          SnapshotSql.READ_ZONE_NAMES,
          row -> {
            RRset rrset = Rows.readRRset(row);
            rowCount++;
            rdataBytes += rrset.encodedRdata().length();
            names.get(row.getInt(1) - 1).rrsets().add(rrset);
          },
          toLongs(namedZoneIds, zoneId -> zoneId),
          Pipeline.toInts(names, ZoneName::zoneNumber),
          toByteArrays(names, name -> name.name().bytes().array()),
          MAX_RDATA_BYTES);
    }
    if (!probedZoneIds.isEmpty()) {
      pipeline.addQuery(
          SnapshotSql.PROBE_ZONE_TRAITS,
          row -> traitsByZoneId.put(probedZoneIds.get(row.getRow() - 1), Rows.readTraits(row)),
          toLongs(probedZoneIds, zoneId -> zoneId),
          new byte[0][]);
    }
  }

  private void addName(long zoneId, NameKey name, List<ZoneName> names) {
    if (namedZoneIds.isEmpty() || namedZoneIds.getLast() != zoneId) {
      namedZoneIds.add(zoneId);
    }
    List<RRset> rrsets = new ArrayList<>(1);
    if (requireNonNull(namesByZoneId.get(zoneId)).putIfAbsent(name, rrsets) == null) {
      names.add(new ZoneName(namedZoneIds.size(), name, rrsets));
    }
  }

  void addZone(Zone zone) {
    zoneIdsByGeneration.put(zone.generation(), zone.id());
  }

  /** Returns the RRsets of a name, or null unless they were read. */
  @Nullable List<RRset> findRRsets(long generation, NameKey name) {
    return rdataBytes > MAX_RDATA_BYTES || rowCount >= SnapshotSql.MAX_RANGE_ROWS
        ? null
        : namesByZoneId.getOrDefault(zoneIdsByGeneration.get(generation), Map.of()).get(name);
  }

  /** Returns the traits of a generation's rows and segments, or null unless they were probed. */
  @Nullable ZoneTraits findTraits(long generation) {
    return traitsByZoneId.get(zoneIdsByGeneration.get(generation));
  }
}
