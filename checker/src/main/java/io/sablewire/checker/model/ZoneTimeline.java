package io.sablewire.checker.model;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.sablewire.checker.history.Operation.ImportZone;
import io.sablewire.checker.history.RRset;
import io.sablewire.checker.history.ZoneState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Every state of one zone, by domain version. Changes are added in version order. */
final class ZoneTimeline {
  private static final String DELETED = "deleted";

  private final long id;
  private final NavigableMap<Long, String> statuses = new TreeMap<>(Map.of(0L, DELETED));
  private final NavigableMap<Long, Map<String, Object>> settings =
      new TreeMap<>(Map.of(0L, Map.of()));
  private final NavigableMap<Long, ImportZone> imports =
      new TreeMap<>(Map.of(0L, new ImportZone(0, 0, 0)));
  // For each rollback: the version whose records it restored. It also has an entry in imports.
  private final Map<Long, Long> restoredVersions = new HashMap<>();
  private final Map<String, NavigableMap<Long, List<RRset>>> editsByName = new HashMap<>();
  private final NavigableMap<Long, List<RRset>> replacementsByVersion = new TreeMap<>();
  // By the version of an import and a name: the RRsets that its kept edits leave there.
  private final Table<Long, String, List<RRset>> mergedNames = HashBasedTable.create();

  ZoneTimeline(long id) {
    this.id = id;
  }

  boolean existsAt(long version) {
    return !getStatus(version).equals(DELETED);
  }

  String getStatus(long version) {
    return getFloorValue(statuses, version);
  }

  void setStatus(long version, String status) {
    statuses.put(version, status);
  }

  void deleteZone(long version) {
    setStatus(version, DELETED);
  }

  void patchSettings(long version, Map<String, Object> patch) {
    Map<String, Object> merged = new HashMap<>(getFloorValue(settings, version));
    merged.putAll(patch);
    settings.put(version, merged);
  }

  void importRecords(long version, ImportZone upload) {
    Map<String, Set<String>> editedTypesByName = new HashMap<>();
    long startVersion = Objects.requireNonNullElse(upload.startVersion(), version);
    replacementsByVersion.tailMap(startVersion, false).values().stream()
        .flatMap(List::stream)
        .forEach(
            rrset ->
                editedTypesByName
                    .computeIfAbsent(rrset.name(), _ -> new HashSet<>())
                    .add(rrset.type()));
    editedTypesByName.forEach(
        (name, types) ->
            mergedNames.put(
                version, name, mergeName(upload, name, findRRsets(name, version), types)));
    imports.put(version, upload);
  }

  /** A name whose edited RRsets cannot stand beside the imported ones stays as it is. */
  private static List<RRset> mergeName(
      ImportZone upload, String name, List<RRset> live, Set<String> editedTypes) {
    List<RRset> merged = new ArrayList<>(upload.findRRsets(name));
    merged.removeIf(rrset -> editedTypes.contains(rrset.type()));
    live.stream().filter(rrset -> editedTypes.contains(rrset.type())).forEach(merged::add);
    return merged.size() > 1 && merged.stream().anyMatch(rrset -> rrset.type().equals("CNAME"))
        ? live
        : merged;
  }

  void restoreRecords(long version, long restoredVersion) {
    imports.put(version, getFloorValue(imports, restoredVersion));
    restoredVersions.put(version, restoredVersion);
  }

  void replaceRRset(long version, RRset replacement) {
    replacementsByVersion.computeIfAbsent(version, _ -> new ArrayList<>()).add(replacement);
    List<RRset> rrsets = new ArrayList<>(findRRsets(replacement.name(), version));
    rrsets.removeIf(rrset -> rrset.type().equals(replacement.type()));
    if (!replacement.records().isEmpty()) {
      rrsets.add(replacement);
    }
    editsByName.computeIfAbsent(replacement.name(), _ -> new TreeMap<>()).put(version, rrsets);
  }

  /** Returns the zone at {@code version}: with the records of {@code name}, or of all if null. */
  ZoneState getState(long version, @Nullable String name) {
    Set<String> names = new HashSet<>();
    if (name == null) {
      names.addAll(editsByName.keySet());
      names.addAll(getFloorValue(imports, version).listNames());
    } else {
      names.add(name);
    }
    return new ZoneState(
        id,
        getStatus(version),
        getFloorValue(settings, version),
        names.stream().flatMap(owner -> findRRsets(owner, version).stream()).toList());
  }

  NavigableSet<Long> listEditVersions(String name) {
    return getEdits(name).navigableKeySet();
  }

  NavigableSet<Long> listImportVersions() {
    return new TreeSet<>(imports.keySet());
  }

  private List<RRset> findRRsets(String name, long version) {
    Map.Entry<Long, ImportZone> upload = requireNonNull(imports.floorEntry(version));
    Map.Entry<Long, List<RRset>> edit = getEdits(name).floorEntry(version);
    if (edit != null && edit.getKey() > upload.getKey()) {
      return edit.getValue();
    }
    List<RRset> merged = mergedNames.get(upload.getKey(), name);
    if (merged != null) {
      return merged;
    }
    Long restoredVersion = restoredVersions.get(upload.getKey());
    return restoredVersion == null
        ? upload.getValue().findRRsets(name)
        : findRRsets(name, restoredVersion);
  }

  private NavigableMap<Long, List<RRset>> getEdits(String name) {
    return editsByName.getOrDefault(name, Collections.emptyNavigableMap());
  }

  private static <V> V getFloorValue(NavigableMap<Long, V> values, long version) {
    return requireNonNull(values.floorEntry(version)).getValue();
  }
}
