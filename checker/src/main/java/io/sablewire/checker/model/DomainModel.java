package io.sablewire.checker.model;

import com.google.common.collect.Range;
import io.sablewire.checker.history.Event.Write;
import io.sablewire.checker.history.Operation.CreateZone;
import io.sablewire.checker.history.Operation.DeleteZone;
import io.sablewire.checker.history.Operation.EditRecords;
import io.sablewire.checker.history.Operation.ImportZone;
import io.sablewire.checker.history.Operation.RebuildZone;
import io.sablewire.checker.history.Operation.RollBackZone;
import io.sablewire.checker.history.Operation.UpdateSettings;
import io.sablewire.checker.history.Operation.UpdateStatus;
import io.sablewire.checker.history.ZoneState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What a domain must look like at each version, given the writes that took those versions. */
public final class DomainModel {
  /** A full build of more RRsets is not atomic. */
  public static final int SWEEP_THRESHOLD = 20_000;

  /** A query name that only {@link #WILDCARD_NAME} can answer. */
  public static final String WILDCARD_QUERY_NAME = "query.wild";

  public static final String WILDCARD_NAME = "*.wild";

  private final String domain;
  private final List<Write> writes = new ArrayList<>();
  private final Map<Long, ZoneTimeline> zones = new HashMap<>();
  private final SerialTimeline serials = new SerialTimeline();
  private boolean isOversized;

  public DomainModel(String domain) {
    this.domain = domain;
  }

  /**
   * Applies the write of the next version.
   *
   * @throws IllegalStateException if it targets a missing zone or reuses a zone id
   */
  public void applyWrite(Write write) {
    long version = getLastVersion() + 1;
    switch (write.operation()) {
      case CreateZone create -> {
        ZoneTimeline zone = new ZoneTimeline(write.createdZoneId());
        if (zones.putIfAbsent(write.createdZoneId(), zone) != null) {
          throw new IllegalStateException("zoneId=" + write.createdZoneId() + " is reused");
        }
        changeStatus(zone, version, create.status());
      }
      case EditRecords edit ->
          edit.rrsets().forEach(rrset -> getZone(edit.zoneId()).replaceRRset(version, rrset));
      case UpdateSettings update ->
          getZone(update.zoneId()).patchSettings(version, update.settings());
      case UpdateStatus update -> changeStatus(getZone(update.zoneId()), version, update.status());
      case ImportZone upload -> {
        getZone(upload.zoneId()).importRecords(version, upload);
        isOversized |= upload.nameCount() > SWEEP_THRESHOLD;
      }
      case RollBackZone rollback ->
          getZone(rollback.zoneId()).restoreRecords(version, rollback.undoneVersion() - 1);
      case RebuildZone rebuild -> getZone(rebuild.zoneId());
      case DeleteZone delete -> getZone(delete.zoneId()).deleteZone(version);
    }
    writes.add(write);
    long ownerId = 0;
    for (Map.Entry<Long, ZoneTimeline> zone : zones.entrySet()) {
      if (zone.getValue().existsAt(version)
          && ZoneState.isOwnerStatus(zone.getValue().getStatus(version))) {
        ownerId = zone.getKey();
      }
    }
    serials.addVersion(version, getZoneId(write), ownerId);
  }

  private static long getZoneId(Write write) {
    return switch (write.operation()) {
      case CreateZone _ -> write.createdZoneId();
      case EditRecords edit -> edit.zoneId();
      case UpdateSettings update -> update.zoneId();
      case UpdateStatus update -> update.zoneId();
      case ImportZone upload -> upload.zoneId();
      case RollBackZone rollback -> rollback.zoneId();
      case RebuildZone rebuild -> rebuild.zoneId();
      case DeleteZone delete -> delete.zoneId();
    };
  }

  /** Returns the versions that serve {@code serial}, all of which give the same answers. */
  public Optional<Range<Long>> findSerialVersions(long serial) {
    return serials.findVersions(serial);
  }

  public long getLastVersion() {
    return writes.size();
  }

  public Write getWrite(long version) {
    return writes.get((int) version - 1);
  }

  public boolean isOversized() {
    return isOversized;
  }

  /** Returns the existing zones, with the records of {@code name}, or all records if it is null. */
  public List<ZoneState> listZones(long version, @Nullable String name) {
    return zones.values().stream()
        .filter(zone -> zone.existsAt(version))
        .map(zone -> zone.getState(version, name))
        .toList();
  }

  public Optional<ZoneState> findOwner(long version, String name) {
    return listZones(version, name).stream().filter(ZoneState::ownsDomain).findAny();
  }

  /** Returns the keys of {@code name}, which is not the apex, or all keys if it is null. */
  public SortedMap<String, String> computeKeys(long version, @Nullable String name) {
    if (name == null) {
      return KeyFormat.compileDomain(domain, listZones(version, null));
    }
    SortedMap<String, String> keys = new TreeMap<>();
    listZones(version, name).forEach(zone -> keys.putAll(KeyFormat.compileNames(zone)));
    return keys;
  }

  /** Returns the answer to a TXT query for a leaf name, or to an SOA query for the apex. */
  public String computeAnswer(long version, String name) {
    ZoneState zone =
        findOwner(version, name.equals(WILDCARD_QUERY_NAME) ? WILDCARD_NAME : name).orElse(null);
    if (zone == null || zone.status().equals("suspended")) {
      return KeyFormat.formatAnswer("REFUSED", List.of());
    }
    if (name.isEmpty()) {
      int ttl = KeyFormat.getNumber(zone, "soa_ttl");
      return KeyFormat.formatAnswer(
          "NOERROR", List.of(KeyFormat.formatRecord(ttl, KeyFormat.encodeSoa(zone))));
    }
    int minTtl = KeyFormat.getNumber(zone, "min_ttl");
    return KeyFormat.formatAnswer(
        zone.rrsets().isEmpty() ? "NXDOMAIN" : "NOERROR",
        zone.rrsets().stream()
            .filter(rrset -> rrset.type().equals("TXT"))
            .flatMap(
                rrset ->
                    rrset.records().stream()
                        .map(text -> KeyFormat.encodeRdata("TXT", text))
                        .map(rdata -> KeyFormat.formatRecord(Math.max(minTtl, rrset.ttl()), rdata)))
            .toList());
  }

  public NavigableSet<Long> listEditVersions(String name) {
    NavigableSet<Long> versions = new TreeSet<>(List.of(0L));
    zones.values().forEach(zone -> versions.addAll(zone.listEditVersions(name)));
    return versions;
  }

  /** Returns the versions at which {@code name} may get a new value in a domain of one zone. */
  public NavigableSet<Long> listChangeVersions(String name) {
    NavigableSet<Long> versions = listEditVersions(name);
    versions.add(1L);
    zones.values().forEach(zone -> versions.addAll(zone.listImportVersions()));
    return versions;
  }

  private ZoneTimeline getZone(long zoneId) {
    ZoneTimeline zone = zones.get(zoneId);
    if (zone == null || !zone.existsAt(getLastVersion())) {
      throw new IllegalStateException("zoneId=" + zoneId + " does not exist");
    }
    return zone;
  }

  private void changeStatus(ZoneTimeline zone, long version, String status) {
    if (ZoneState.isOwnerStatus(status)) {
      zones.values().stream()
          .filter(other -> ZoneState.isOwnerStatus(other.getStatus(version)))
          .forEach(other -> other.setStatus(version, "moved"));
    }
    zone.setStatus(version, status);
  }
}
