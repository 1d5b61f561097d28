package io.sablewire.checker.model;

import static java.util.Objects.requireNonNull;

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
  /** A zone with more RRsets is replaced by an image, and is held if that was not staged. */
  private static final int IMAGE_THRESHOLD = 20_000;

  /** A query name that only {@link #WILDCARD_NAME} can answer. */
  public static final String WILDCARD_QUERY_NAME = "query.wild";

  public static final String WILDCARD_NAME = "*.wild";

  private final String domain;
  private final List<Write> writes = new ArrayList<>();
  private final Map<Long, ZoneTimeline> zones = new HashMap<>();
  private final SerialTimeline serials = new SerialTimeline();
  // Imports and rollbacks, and those of them that may need an image.
  private final NavigableSet<Long> importVersions = new TreeSet<>(List.of(0L));
  private final NavigableSet<Long> imageVersions = new TreeSet<>(List.of(0L));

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
      case EditRecords edit -> getZone(edit.zoneId()).editRecords(version, edit);
      case UpdateSettings update ->
          getZone(update.zoneId()).editSettings(version, update.settings());
      case UpdateStatus update -> changeStatus(getZone(update.zoneId()), version, update.status());
      case ImportZone upload -> {
        ZoneTimeline zone = getZone(upload.zoneId());
        // An import that differs in few names is built like an edit.
        boolean isListed = zone.getImport(version).baseId() == upload.baseId();
        zone.importRecords(version, upload);
        recordImport(version, !isListed && upload.nameCount() > IMAGE_THRESHOLD);
      }
      case RollBackZone rollback -> {
        ZoneTimeline zone = getZone(rollback.zoneId());
        zone.restoreRecords(version, rollback.undoneVersion() - 1);
        recordImport(version, zone.getImport(version).nameCount() > IMAGE_THRESHOLD);
      }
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

  private void recordImport(long version, boolean needsImage) {
    importVersions.add(version);
    if (needsImage) {
      imageVersions.add(version);
    }
  }

  /** Returns the model of a product whose imports keep no edits. */
  public DomainModel createModelWithoutKeptEdits() {
    DomainModel model = new DomainModel(domain);
    for (Write write : writes) {
      model.applyWrite(
          write.operation() instanceof ImportZone upload
              ? write.withOperation(upload.withStartVersion(null))
              : write);
    }
    return model;
  }

  public static long getZoneId(Write write) {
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

  /** Returns the last import or rollback up to {@code version}, or 0. */
  public long getImportVersion(long version) {
    return requireNonNull(importVersions.floor(version));
  }

  /**
   * Returns whether a node that reports {@code reportedVersion} may serve {@code version}. It may
   * be an earlier one only while the zone is held before an import or rollback that needs an image.
   */
  public boolean mayServeVersion(long version, long reportedVersion) {
    return version >= reportedVersion
        || version < requireNonNull(imageVersions.floor(reportedVersion));
  }

  public long getKeptEditCount(long version) {
    return zones.values().stream().mapToLong(zone -> zone.getKeptEditCount(version)).sum();
  }

  /** Returns the hash of all keys, without compiling a large import for every version. */
  public long computeKeyHash(long version) {
    List<ZoneTimeline> existing =
        zones.values().stream().filter(zone -> zone.existsAt(version)).toList();
    return KeyFormat.hashKeys(
            KeyFormat.compileDomain(
                domain, existing.stream().map(zone -> zone.getEditedState(version)).toList()))
        + existing.stream().mapToLong(zone -> zone.hashUneditedNames(version)).sum();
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
