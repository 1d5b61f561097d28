package io.sablewire.core.build;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.NameValue;
import io.sablewire.core.keys.UndoKeys;
import io.sablewire.core.keys.UndoMarker;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.core.store.Mutation;
import io.sablewire.core.store.UndoLayer;
import io.sablewire.core.store.UndoLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Name;
import org.xbill.DNS.Type;

/**
 * The undo entries of the names that one batch writes out of key order. Such a name is answered
 * from the stored keys, so the batch also writes its <i>dependencies</i>: its ancestors, their
 * wildcards and, for an edit, its alias target or glue. Earlier versions keep their values, except
 * that they get an edit that adds or changes a cut, which answers alike for all names below it.
 */
final class AheadWrites {
  private static final int MIN_DEPENDENCY_LIMIT = 4096;
  private static final int MAX_DEPENDENCIES_PER_NAME = 8;
  private static final int MAX_DEPENDENCY_ROUNDS = 8;

  private static final int MIN_PROBE_LIMIT = 65_536;

  /** The first names of their subtrees must fit one read. */
  private static final int MAX_PROBES_PER_READ = 256;

  /** {@code hasRecordsInAnyVersion} also covers the versions that the log restores. */
  private record Write(
      boolean hasRecords, boolean hasRecordsInAnyVersion, @Nullable UndoMarker storedMarker) {}

  /**
   * The two ways to log an edit of a cut.
   *
   * @param sharedEntries give the cut to all versions
   * @param delayedEntries keep it from the earlier versions
   */
  private record CutEdit(
      NameKey name, List<Mutation> sharedEntries, List<Mutation> delayedEntries) {}

  private final UndoLog log;
  private final UndoKeys keys;
  private final Zone zone;
  private final ZonePlan plan;
  private final Set<NameKey> openingNames;
  private final List<Mutation> mutations;
  private final Map<NameKey, Write> writes = new HashMap<>();
  private final Map<NameKey, UndoMarker.Kind> markedNames = new HashMap<>();
  private final Map<NameKey, List<NameKey>> targetsByName = new HashMap<>();
  private final Set<NameKey> targets = new HashSet<>();
  private final Set<NameKey> dependencies = new HashSet<>();
  private final List<CutEdit> cutEdits = new ArrayList<>();
  private final Set<NameKey> cutNames = new HashSet<>();
  private int roundCount;
  private long remainingBytes;
  private boolean lacksDependencies;

  /** The undo entries are added to {@code mutations}. */
  AheadWrites(
      UndoLog log, Zone zone, ZonePlan plan, Set<NameKey> openingNames, List<Mutation> mutations) {
    this.openingNames = openingNames;
    this.log = log;
    this.zone = zone;
    this.plan = plan;
    this.mutations = mutations;
    keys = log.getKeys(log.layers().getLast());
  }

  /** Lists the keys that {@link #addWrite} reads for {@code name}. */
  List<Bytes> listKeysToRead(NameKey name) {
    List<Bytes> result = new ArrayList<>(List.of(keys.getAddedKey(name), keys.getMarkerKey(name)));
    for (UndoLayer each : log.layers()) {
      result.add(log.getKeys(each).getValueKey(name));
      if (each.hasPassedName(name)) {
        result.add(log.getKeys(each).getLateValueKey(name));
      }
    }
    return result;
  }

  /** Returns the value that {@code layer} saved, although a gap may override a late one. */
  private @Nullable Bytes getSavedValue(UndoLayer layer, NameKey name, StoredValues stored) {
    Bytes value = stored.getValue(log.getKeys(layer).getValueKey(name));
    return value == null && layer.hasPassedName(name)
        ? stored.getValue(log.getKeys(layer).getLateValueKey(name))
        : value;
  }

  /** Returns the entry that saves {@code current} before the newest layer replaces it, if any. */
  private List<Mutation> listSavingEntries(
      NameKey name, @Nullable Bytes current, StoredValues stored) {
    UndoLayer layer = log.layers().getLast();
    if (getSavedValue(layer, name, stored) != null
        || stored.getValue(keys.getAddedKey(name)) != null) {
      return List.of();
    }
    // The sweep may have added the name, which only its gaps record.
    return List.of(
        current != null && layer.hasPassedName(name)
            ? new Mutation.Put(keys.getLateValueKey(name), current)
            : createEntry(keys, name, current));
  }

  /** Records the diff of {@code name}. Returns false if it is a dependency that does not fit. */
  boolean addWrite(NameKey name, @Nullable Bytes expected, StoredValues stored) {
    Bytes current = stored.getValue(EdgeKeys.getNameKey(zone.id(), name));
    boolean isChanged = !Objects.equals(expected, current);
    if (isChanged && roundCount > 0) {
      remainingBytes -= getLength(expected) + getLength(current) + 3L * name.bytes().length();
      if (remainingBytes < 0) {
        lacksDependencies = true;
        return false;
      }
    }
    Bytes marker = stored.getValue(keys.getMarkerKey(name));
    boolean hasRecordsInAnyVersion =
        expected != null
            || current != null
            || log.layers().stream().anyMatch(each -> getSavedValue(each, name, stored) != null);
    writes.put(
        name,
        new Write(
            expected != null,
            hasRecordsInAnyVersion,
            marker == null ? null : UndoMarker.decode(marker)));
    targetsByName.put(name, listTargets(name, expected));
    if (expected != null && !NameValue.listCuts(name, expected).isEmpty()) {
      cutNames.add(name);
    }
    UndoLayer layer = log.layers().getLast();
    Long backlogVersion = layer.isSplit() ? null : plan.backlogVersions.get(name);
    // An import that follows the change may have deleted the name, which its old aliases need.
    boolean isEdited =
        (plan.editedNames.contains(name)
                && (expected != null || !plan.overwrittenNames.contains(name)))
            || (backlogVersion != null
                && backlogVersion >= layer.firstVersion()
                && expected != null);
    // A name with a marker is served from this layer, so its new targets must be too.
    if ((backlogVersion != null || marker != null) && isChanged) {
      targets.add(name);
    }
    boolean isDelayed =
        isEdited
            && (affectsUnwrittenNames(name, expected, stored)
                || removesServedCut(name, expected, current));
    List<Mutation> entries = isChanged ? listSavingEntries(name, current, stored) : List.of();
    if (isEdited && !isDelayed && !listSharedTypes(name, expected).isEmpty()) {
      List<Mutation> sharedEntries =
          log.layers().stream()
              .map(each -> createEntry(log.getKeys(each), name, expected))
              .toList();
      cutEdits.add(new CutEdit(name, sharedEntries, entries));
      mutations.addAll(sharedEntries);
    } else {
      mutations.addAll(entries);
    }
    if (isEdited) {
      UndoMarker.Kind delayedKind =
          name.isWildcard() ? UndoMarker.Kind.DELAYED_EDIT : UndoMarker.Kind.CUT_REMOVAL;
      markName(name, isDelayed ? delayedKind : UndoMarker.Kind.EDIT);
      targets.add(name);
    } else if ((isChanged && (plan.names.contains(name) || expected != null))
        || (openingNames.contains(name) && !name.isApex())) {
      markName(name, UndoMarker.Kind.DEPENDENCY);
    }
    return true;
  }

  /** Also holds for a further edit of a name whose cut this layer has served and then removed. */
  private boolean removesServedCut(
      NameKey name, @Nullable Bytes expected, @Nullable Bytes current) {
    UndoMarker marker = getWrite(name).storedMarker();
    List<Integer> types = listSharedTypes(name, expected);
    return !types.containsAll(listSharedTypes(name, current))
        || (types.isEmpty() && marker != null && marker.kind() == UndoMarker.Kind.CUT_REMOVAL);
  }

  private static int getLength(@Nullable Bytes value) {
    return value == null ? 0 : value.length();
  }

  private static Mutation createEntry(UndoKeys layerKeys, NameKey name, @Nullable Bytes value) {
    return value == null
        ? new Mutation.Put(layerKeys.getAddedKey(name), Bytes.EMPTY)
        : new Mutation.Put(layerKeys.getValueKey(name), value);
  }

  private void markName(NameKey name, UndoMarker.Kind kind) {
    if (markedNames.putIfAbsent(name, kind) == null && !lacksDependencies) {
      dependencies.addAll(NameKey.listContextNames(name.bytes()));
      lacksDependencies = dependencies.size() > getDependencyLimit();
    }
  }

  private int getDependencyLimit() {
    return MIN_DEPENDENCY_LIMIT + MAX_DEPENDENCIES_PER_NAME * plan.names.size();
  }

  /**
   * Returns whether {@code expected}, in an earlier version, would take from the unwritten names a
   * cut or wildcard that answers for them, or give them wildcard records that they never had.
   */
  private boolean affectsUnwrittenNames(
      NameKey name, @Nullable Bytes expected, StoredValues stored) {
    if (name.isWildcard() && expected != null) {
      return true;
    }
    Bytes value = stored.getValue(EdgeKeys.getNameKey(zone.id(), name));
    for (UndoLayer each : log.layers().reversed()) {
      Bytes previous = getSavedValue(each, name, stored);
      value = previous == null ? value : previous;
      if (!listSharedTypes(name, expected).containsAll(listSharedTypes(name, value))) {
        return true;
      }
    }
    return false;
  }

  /**
   * A cut makes its ancestors exist in an earlier version, which would hide a wildcard above them
   * from their unwritten descendants. Such an edit is delayed, once the wildcards are read. So is
   * one of a cut that another cut occludes.
   */
  private void delayCutsBelowWildcards() {
    Set<Bytes> withdrawnKeys = new HashSet<>();
    List<Mutation> entries = new ArrayList<>();
    for (CutEdit edit : cutEdits) {
      if (!edit.name().isApex()
          && (mayMatchWildcard(edit.name().getParent()) || isOccluded(edit.name()))) {
        edit.sharedEntries().forEach(entry -> withdrawnKeys.add(entry.key()));
        entries.addAll(edit.delayedEntries());
        markedNames.put(edit.name(), UndoMarker.Kind.DELAYED_EDIT);
      }
    }
    mutations.removeIf(entry -> withdrawnKeys.contains(entry.key()));
    mutations.addAll(entries);
  }

  private boolean isOccluded(NameKey name) {
    return NameKey.listContextNames(name.bytes()).stream()
        .filter(name::isWithin)
        .anyMatch(cutNames::contains);
  }

  private boolean mayMatchWildcard(NameKey name) {
    return NameKey.listContextNames(name.bytes()).stream()
        .filter(NameKey::isWildcard)
        .map(writes::get)
        .anyMatch(write -> write == null || write.hasRecordsInAnyVersion());
  }

  /** Lists the types at {@code name} that answer for other names. */
  private static List<Integer> listSharedTypes(NameKey name, @Nullable Bytes value) {
    Bytes encoded = requireNonNullElse(value, Bytes.EMPTY);
    return Lists.transform(
        name.isWildcard() ? NameValue.decodeIfValid(encoded) : NameValue.listCuts(name, encoded),
        RRset::type);
  }

  /** Lists the alias target of {@code name} in the zone, or its required glue. */
  private List<NameKey> listTargets(NameKey name, @Nullable Bytes value) {
    List<NameKey> names = new ArrayList<>(0);
    for (RRset rrset : value == null ? List.<RRset>of() : NameValue.decode(value)) {
      if (rrset.type() == Type.CNAME || (rrset.type() == Type.NS && !name.isApex())) {
        DnsName scope = rrset.type() == Type.NS ? zone.domain().resolve(name) : zone.domain();
        rrset.rdata().stream()
            .flatMap(rdata -> parseName(rdata).stream())
            .filter(target -> target.isWithin(scope))
            .forEach(target -> names.add(zone.domain().relativize(target)));
      }
    }
    return names;
  }

  private static Optional<DnsName> parseName(Bytes rdata) {
    try {
      return Optional.of(DnsName.fromName(new Name(rdata.array())));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /**
   * Returns the dependencies that the batch has yet to diff. Their writes may take {@code maxBytes}
   * in all rounds together.
   */
  Set<NameKey> takeDependencies(long maxBytes) {
    remainingBytes = roundCount++ == 0 ? maxBytes : remainingBytes;
    for (int count = -1; count != targets.size() && !lacksDependencies; ) {
      count = targets.size();
      // A cut or wildcard above a name answers for it, with targets of its own.
      Set<NameKey> sources = new HashSet<>(targets);
      targets.forEach(name -> sources.addAll(NameKey.listContextNames(name.bytes())));
      for (NameKey source : sources) {
        for (NameKey target : targetsByName.getOrDefault(source, List.of())) {
          if (!lacksDependencies && targets.add(target)) {
            dependencies.add(target);
            markName(target, UndoMarker.Kind.DEPENDENCY);
          }
        }
      }
    }
    Set<NameKey> unread = new HashSet<>(dependencies);
    unread.removeAll(writes.keySet());
    lacksDependencies |= !unread.isEmpty() && roundCount > MAX_DEPENDENCY_ROUNDS;
    return lacksDependencies ? Set.of() : unread;
  }

  /** Writes the markers, after the last dependencies. */
  void writeMarkers(ZoneSnapshot snapshot, long maxReadBytes) {
    delayCutsBelowWildcards();
    markedNames.keySet().retainAll(writes.keySet());
    Map<NameKey, Boolean> existence = new HashMap<>(Map.of(NameKey.APEX, true));
    Set<NameKey> visited = new HashSet<>(Set.of(NameKey.APEX));
    for (NameKey name : List.copyOf(markedNames.keySet())) {
      NameKey existing = name;
      while (getWrite(name).hasRecords() && existence.put(existing, true) == null) {
        existing = existing.getParent();
      }
      // An ancestor without records may exist only through the name, before or after this write.
      for (NameKey ancestor = name; visited.add(ancestor); ancestor = ancestor.getParent()) {
        if (writes.containsKey(ancestor) && !getWrite(ancestor).hasRecords()) {
          markedNames.putIfAbsent(ancestor, UndoMarker.Kind.DEPENDENCY);
        }
      }
    }
    probeExistence(snapshot, maxReadBytes, existence);
    markedNames.forEach(
        (name, kind) -> {
          UndoMarker stored = getWrite(name).storedMarker();
          UndoMarker.Kind newKind =
              kind == UndoMarker.Kind.DEPENDENCY
                  ? stored == null ? kind : stored.kind()
                  : lacksDependencies && !kind.isDelayed() ? UndoMarker.Kind.DELAYED_EDIT : kind;
          UndoMarker marker = createMarker(newKind, name, existence);
          if (newKind == UndoMarker.Kind.EDIT && !marker.isComplete()) {
            marker = createMarker(UndoMarker.Kind.DELAYED_EDIT, name, existence);
          }
          if (!marker.equals(stored)) {
            mutations.add(new Mutation.Put(keys.getMarkerKey(name), marker.encode()));
          }
        });
  }

  private Write getWrite(NameKey name) {
    return Objects.requireNonNull(writes.get(name));
  }

  private void probeExistence(
      ZoneSnapshot snapshot, long maxReadBytes, Map<NameKey, Boolean> existence) {
    for (List<NameKey> names :
        Iterables.partition(listUnknownNames(existence), MAX_PROBES_PER_READ)) {
      List<ZoneSnapshot.RangeQuery> queries =
          names.stream()
              .map(
                  name ->
                      new ZoneSnapshot.RangeQuery(zone.generation(), KeyRange.ofSubtree(name), 1))
              .toList();
      List<ZoneSnapshot.Page> pages = snapshot.readRanges(queries, maxReadBytes);
      for (int i = 0; i < pages.size(); i++) {
        ZoneSnapshot.Page page = pages.get(i);
        if (!page.names().isEmpty() || page.next().equals(queries.get(i).range().to())) {
          existence.put(names.get(i), !page.names().isEmpty());
        }
      }
    }
  }

  /** Stops listing at a limit, which leaves some markers incomplete. */
  private Set<NameKey> listUnknownNames(Map<NameKey, Boolean> existence) {
    Set<NameKey> unknown = new TreeSet<>();
    int limit = Math.max(MIN_PROBE_LIMIT, getDependencyLimit());
    for (NameKey marked : markedNames.keySet()) {
      for (NameKey name = marked;
          !existence.containsKey(name) && unknown.size() <= limit;
          name = name.getParent()) {
        unknown.add(name);
        unknown.add(name.getParent().resolve(NameKey.WILDCARD));
      }
    }
    return unknown;
  }

  private static UndoMarker createMarker(
      UndoMarker.Kind kind, NameKey name, Map<NameKey, Boolean> existence) {
    boolean isNameProbed = existence.containsKey(name);
    NameKey encloser = isNameProbed ? name : name.getParent();
    while (!existence.getOrDefault(encloser, true)) {
      encloser = encloser.getParent();
    }
    Boolean hasWildcard =
        encloser.equals(name) ? Boolean.FALSE : existence.get(encloser.resolve(NameKey.WILDCARD));
    return hasWildcard != null && existence.containsKey(encloser)
        ? new UndoMarker(kind, encloser.bytes().length(), hasWildcard, isNameProbed)
        : new UndoMarker(kind, UndoMarker.UNKNOWN_LENGTH, false, false);
  }
}
