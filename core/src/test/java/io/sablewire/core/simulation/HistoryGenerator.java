package io.sablewire.core.simulation;

import com.google.common.collect.Iterables;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.Change.Kind;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.core.simulation.DomainRevision.ZoneRevision;
import io.sablewire.core.store.DomainState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Commits random writes. Few names and values are used, so that writes collide and revert. */
final class HistoryGenerator {
  static final List<NameKey> WILDCARD_NAMES = parseNames("*", "*.b", "a.*.c");
  static final List<NameKey> NAMES =
      parseNames(".", "*", "*.b", "a.*.c", "a", "a.a", "b", "c", "d*", "e", "f.e", "g", "h", "z");
  static final String UNKNOWN_SETTING = "future_setting";
  private static final List<Integer> TYPES = List.of(1, 1, 1, 1, 16, 16, 2, 39);
  private static final int MAX_ZONES = 3;

  // A wrong rule that a test may enable.
  boolean omitsUnchangedNames;
  private final ModelDatabase database;
  private final Random random;

  HistoryGenerator(ModelDatabase database, Random random) {
    this.database = database;
    this.random = random;
  }

  private static List<NameKey> parseNames(String... names) {
    return Stream.of(names).map(name -> DnsName.parse(name).key()).toList();
  }

  <T> T chooseElement(Collection<T> elements) {
    return Iterables.get(elements, random.nextInt(elements.size()));
  }

  DomainRevision commitRandomWrite() {
    DomainRevision head = chooseElement(database.heads.values());
    int choice = random.nextInt(100);
    if (head.zones.isEmpty() || (choice < 5 && head.zones.size() < MAX_ZONES)) {
      long id = database.generateZoneId(head.domain);
      ZoneRevision zone =
          new ZoneRevision(
              id, chooseElement(List.of(ZoneStatus.values())), Map.of(), id, new TreeMap<>());
      return commitZone(head, Kind.CREATE_ZONE, zone, List.of());
    }
    ZoneRevision zone = chooseElement(head.zones.values());
    if (choice < 55) {
      return editRecords(head, zone);
    } else if (choice < 68) {
      return updateSetting(head, Kind.UPDATE_SETTINGS, zone);
    } else if (choice < 78) {
      ZoneRevision updated = zone.withStatus(chooseElement(List.of(ZoneStatus.values())));
      return choice < 76
          ? commitZone(head, Kind.UPDATE_STATUS, updated, List.of())
          : updateSetting(head, Kind.UPDATE_STATUS, updated);
    } else if (choice < 90) {
      return importRows(head, zone);
    } else if (choice < 96) {
      // A rebuild request follows rows that were changed without a change entry.
      Kind kind = choice < 94 ? Kind.REBUILD : Kind.UNKNOWN;
      return commitZone(head, kind, editRows(zone, zone.generation(), 2), List.of());
    }
    return deleteZone(head, zone);
  }

  /** Commits a product's setting change. {@code head} must have a zone. */
  DomainRevision commitSettingChange(DomainRevision head) {
    return updateSetting(head, Kind.UPDATE_SETTINGS, chooseElement(head.zones.values()));
  }

  /** Commits the zone's job, staged or not, or else one that begins now. */
  private DomainRevision importRows(DomainRevision head, ZoneRevision zone) {
    return commitJob(database.jobs.computeIfAbsent(zone.id(), _ -> createJob(head, zone)));
  }

  private ModelJob createJob(DomainRevision head, ZoneRevision zone) {
    // A rollback point has the rows of the last version in which its generation was live.
    Map<Long, ZoneRevision> points = new TreeMap<>();
    head.listHistory().stream()
        .map(old -> old.zones.get(zone.id()))
        .filter(old -> old != null && old.generation() != zone.generation())
        .forEach(old -> points.put(old.generation(), old));
    return points.isEmpty() || random.nextInt(4) > 0
        ? new ModelJob(head, editRows(zone, database.generateId(), 20), true)
        : new ModelJob(head, chooseElement(points.values()), false);
  }

  /** Begins, advances, cancels or commits the job of a random zone. Returns a commit, or null. */
  DomainRevision advanceJob() {
    DomainRevision head = chooseElement(database.heads.values());
    if (head.zones.isEmpty()) {
      return null;
    }
    ZoneRevision zone = chooseElement(head.zones.values());
    ModelJob job = database.jobs.get(zone.id());
    if (job == null) {
      database.jobs.put(zone.id(), createJob(head, zone));
    } else if (random.nextInt(20) == 0) {
      database.jobs.remove(zone.id());
    } else if (job.isStaged && random.nextBoolean()) {
      return commitJob(job);
    } else {
      job.copyEdits(head);
    }
    return null;
  }

  /** An import that is not staged sometimes lists the names that differ. */
  DomainRevision commitJob(ModelJob job) {
    DomainRevision head = database.heads.get(job.domain);
    ZoneRevision zone = head.zones.get(job.zoneId);
    job.copyEdits(head);
    database.jobs.remove(job.zoneId);
    Set<NameKey> listed = new TreeSet<>();
    if (!job.isStaged && random.nextInt(4) == 0) {
      listed.add(NameKey.APEX);
      NAMES.stream()
          .filter(name -> !Objects.equals(zone.names().get(name), job.names.get(name)))
          .forEach(listed::add);
    }
    return commitImport(head, zone.withNames(job.generation, job.names), listed);
  }

  DomainRevision commitImport(DomainRevision head, ZoneRevision zone, Set<NameKey> listed) {
    SortedMap<Long, ZoneRevision> zones = new TreeMap<>(head.zones);
    zones.put(zone.id(), zone);
    Change change =
        new Change(
            head.domain,
            createNextVersion(head),
            head.version.historyToken(),
            zone.id(),
            Kind.IMPORT,
            List.copyOf(listed),
            List.of(),
            List.of());
    return commitChange(head, change, zones);
  }

  DomainRevision deleteZone(DomainRevision head, ZoneRevision zone) {
    SortedMap<Long, ZoneRevision> zones = new TreeMap<>(head.zones);
    zones.remove(zone.id());
    return commitChange(
        head, createChange(head, zone.id(), Kind.DELETE_ZONE, List.of(), null), zones);
  }

  /** Commits one of the writes by which a domain passes from one zone to another. */
  DomainRevision commitHandoverWrite() {
    DomainRevision head = chooseElement(database.heads.values());
    if (head.zones.size() < 2) {
      long id = database.generateZoneId(head.domain);
      return commitZone(
          head,
          Kind.CREATE_ZONE,
          new ZoneRevision(id, ZoneStatus.PENDING, Map.of(), id, new TreeMap<>()),
          List.of());
    }
    ZoneRevision zone = chooseElement(head.zones.values());
    return switch (random.nextInt(12)) {
      case 0, 1, 2 ->
          commitZone(head, Kind.UPDATE_STATUS, zone.withStatus(ZoneStatus.ACTIVE), List.of());
      case 3 ->
          commitZone(head, Kind.UPDATE_STATUS, zone.withStatus(ZoneStatus.SUSPENDED), List.of());
      case 4, 5, 6 -> importRows(head, zone);
      case 7 -> deleteZone(head, zone);
      default -> commitRandomWrite();
    };
  }

  /** Accepts the database's history over that of the edge, as the operator command does. */
  DomainRevision acceptHistory(DomainState edge) {
    DomainRevision head = database.heads.get(edge.domain());
    database.jobs.values().removeIf(job -> job.domain.equals(head.domain));
    long number = Math.max(head.version.number(), edge.version().number()) + 1;
    Change change =
        new Change(
            head.domain,
            new DomainVersion(number, database.generateId()),
            head.version.historyToken(),
            head.zones.isEmpty() ? 0 : head.zones.firstKey(),
            Kind.REBUILD,
            List.of(),
            List.of(),
            List.of());
    return database.commitRevision(
        new DomainRevision(head, change, edge.version().historyToken(), head.zones));
  }

  private DomainRevision editRecords(DomainRevision head, ZoneRevision zone) {
    NavigableMap<NameKey, NameRecords> names = new TreeMap<>(zone.names());
    Set<NameKey> editedNames = new LinkedHashSet<>();
    Set<Integer> editedTypes = new TreeSet<>();
    for (int count = random.nextInt(4) == 0 ? random.nextInt(2, 8) : 1; count > 0; count--) {
      NameKey name = chooseElement(NAMES);
      editedNames.add(name);
      editedTypes.add(editRRset(names, name));
    }
    return commitEdit(head, zone.withNames(zone.generation(), names), editedNames, editedTypes);
  }

  DomainRevision commitEdit(
      DomainRevision head, ZoneRevision zone, Set<NameKey> editedNames, Set<Integer> editedTypes) {
    Map<NameKey, NameRecords> oldNames = head.zones.get(zone.id()).names();
    SortedMap<Long, ZoneRevision> zones = new TreeMap<>(head.zones);
    zones.put(zone.id(), zone);
    Change change =
        new Change(
            head.domain,
            createNextVersion(head),
            head.version.historyToken(),
            zone.id(),
            Kind.EDIT_RECORDS,
            editedNames.stream()
                .filter(
                    name ->
                        !omitsUnchangedNames
                            || !Objects.equals(oldNames.get(name), zone.names().get(name)))
                .toList(),
            List.copyOf(editedTypes),
            List.of());
    ModelJob job = database.jobs.get(zone.id());
    if (job != null) {
      job.addressedNames.addAll(editedNames);
    }
    return commitChange(head, change, zones);
  }

  private ZoneRevision editRows(ZoneRevision zone, long generation, int maxEdits) {
    NavigableMap<NameKey, NameRecords> names =
        random.nextInt(5) == 0 ? new TreeMap<>() : new TreeMap<>(zone.names());
    for (int count = random.nextInt(maxEdits + 1); count > 0; count--) {
      editRRset(names, chooseElement(NAMES));
    }
    return zone.withNames(generation, names);
  }

  /** Replaces or deletes one RRset of {@code name}, and returns its type. */
  private int editRRset(Map<NameKey, NameRecords> names, NameKey name) {
    List<RRset> rrsets =
        new ArrayList<>(names.containsKey(name) ? names.get(name).rrsets() : List.of());
    boolean isDelete = random.nextInt(3) == 0;
    int chosenType =
        isDelete && !rrsets.isEmpty() ? chooseElement(rrsets).type() : chooseElement(TYPES);
    int type = name.isApex() && chosenType == 2 ? 1 : chosenType;
    rrsets.removeIf(rrset -> rrset.type() == type);
    if (!isDelete) {
      int ttl = random.nextBoolean() ? random.nextInt(2) : random.nextInt(1_000_000);
      rrsets.add(new RRset(type, ttl, List.of(Bytes.parseHex("c0000201"))));
    }
    names.compute(name, (_, _) -> rrsets.isEmpty() ? null : new NameRecords(name, rrsets));
    return type;
  }

  private DomainRevision updateSetting(DomainRevision head, Kind kind, ZoneRevision zone) {
    Map<String, Object> settings = new TreeMap<>(zone.settings());
    Setting setting = chooseElement(List.of(Setting.values()));
    String name = random.nextInt(20) == 0 ? UNKNOWN_SETTING : setting.toString();
    int number = random.nextInt(3);
    settings.put(
        name,
        switch (setting.getFormat()) {
          case SECONDS, SERIAL -> number * 200;
          case ADDRESS_LIST, ARRAY -> List.of("n" + number + ".example:53");
          case BOOLEAN -> number != 0;
          case KEY_SET -> KeyOracle.createSetting(number);
          case NAME, TEXT -> "n" + number + ".example.";
          case NAME_LIST -> List.of("n" + number + ".example.", "m.example.");
        });
    if (random.nextInt(5) == 0) {
      settings.remove(name);
    }
    ZoneRevision updated =
        new ZoneRevision(zone.id(), zone.status(), settings, zone.generation(), zone.names());
    return commitZone(head, kind, updated, List.of(name));
  }

  /** Commits {@code zone}. If it owns the domain, the previous owner becomes moved. */
  DomainRevision commitZone(
      DomainRevision head, Kind kind, ZoneRevision zone, List<String> settingNames) {
    SortedMap<Long, ZoneRevision> zones = new TreeMap<>(head.zones);
    if (zone.status().isOwner()) {
      zones.replaceAll(
          (_, other) -> other.status().isOwner() ? other.withStatus(ZoneStatus.MOVED) : other);
    }
    zones.put(zone.id(), zone);
    ZoneStatus status =
        kind == Kind.CREATE_ZONE || kind == Kind.UPDATE_STATUS ? zone.status() : null;
    return commitChange(head, createChange(head, zone.id(), kind, settingNames, status), zones);
  }

  private Change createChange(
      DomainRevision head, long zoneId, Kind kind, List<String> settingNames, ZoneStatus status) {
    return new Change(
        head.domain,
        createNextVersion(head),
        head.version.historyToken(),
        zoneId,
        kind,
        List.of(),
        List.of(),
        settingNames,
        status);
  }

  private DomainVersion createNextVersion(DomainRevision head) {
    return new DomainVersion(head.version.number() + 1, database.generateId());
  }

  private DomainRevision commitChange(
      DomainRevision head, Change change, SortedMap<Long, ZoneRevision> zones) {
    return database.commitRevision(new DomainRevision(head, change, head.acceptedToken, zones));
  }
}
