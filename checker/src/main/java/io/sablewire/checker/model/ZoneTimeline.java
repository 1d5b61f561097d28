package io.sablewire.checker.model;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import io.sablewire.checker.history.Operation.EditRecords;
import io.sablewire.checker.history.Operation.ImportZone;
import io.sablewire.checker.history.RRset;
import io.sablewire.checker.history.ZoneState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every state of one zone, by domain version. Changes are added in version order. */
final class ZoneTimeline {
  private static final String DELETED = "deleted";

  private final long id;
  private final NavigableMap<Long, String> statuses = new TreeMap<>(Map.of(0L, DELETED));
  private final NavigableMap<Long, Map<String, Object>> settings =
      new TreeMap<>(Map.of(0L, Map.of()));
  private final NavigableMap<Long, ImportZone> imports =
      new TreeMap<>(Map.of(0L, new ImportZone(0, 0, 0, 0, false, null)));
  // For each rollback: the version whose records it restored. It also has an entry in imports.
  private final Map<Long, Long> restoredVersions = new HashMap<>();
  private final Map<String, NavigableMap<Long, List<RRset>>> editsByName = new HashMap<>();
  // What each write addressed, whether or not it changed anything.
  private final NavigableMap<Long, List<RRset>> replacementsByVersion = new TreeMap<>();
  private final NavigableMap<Long, Set<String>> settingNamesByVersion = new TreeMap<>();
  // The settings that each import or rollback set, also to the value that they had.
  private final NavigableMap<Long, Set<String>> importedSettingNames = new TreeMap<>();
  private final Map<Long, Long> keptEditCounts = new HashMap<>();
  private final Map<ImportZone, Long> importHashes = new HashMap<>();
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

  void editSettings(long version, Map<String, Object> patch) {
    settingNamesByVersion.put(version, patch.keySet());
    patchSettings(version, patch);
  }

  /** A null value restores the default. */
  private void patchSettings(long version, Map<String, ? extends @Nullable Object> patch) {
    Map<String, Object> merged = new HashMap<>(getFloorValue(settings, version));
    patch.forEach((name, value) -> merged.compute(name, (_, _) -> value));
    settings.put(version, merged);
  }

  void importRecords(long version, ImportZone upload) {
    long startVersion = Objects.requireNonNullElse(upload.startVersion(), version);
    SetMultimap<String, String> editedTypes = HashMultimap.create();
    replacementsByVersion.tailMap(startVersion, false).values().stream()
        .flatMap(List::stream)
        .forEach(rrset -> editedTypes.put(rrset.name(), rrset.type()));
    for (String name : Sets.intersection(editedTypes.keySet(), editsByName.keySet())) {
      Predicate<RRset> isEdited = rrset -> editedTypes.containsEntry(name, rrset.type());
      mergedNames.put(
          version,
          name,
          Stream.concat(
                  upload.findRRsets(name).stream().filter(isEdited.negate()),
                  findRRsets(name, version).stream().filter(isEdited))
              .toList());
    }
    keptEditCounts.put(version, (long) editedTypes.size());
    imports.put(version, upload);

    Map<String, Object> patch = new HashMap<>(upload.computeSettings());
    settingNamesByVersion.tailMap(startVersion, false).values().forEach(patch.keySet()::removeAll);
    patchSettings(version, patch);
    importedSettingNames.put(version, patch.keySet());
  }

  /** Also restores each setting that an import or rollback has set since. */
  void restoreRecords(long version, long restoredVersion) {
    Map<String, @Nullable Object> patch = new HashMap<>();
    importedSettingNames
        .tailMap(restoredVersion, false)
        .descendingMap()
        .forEach(
            (importVersion, names) ->
                names.forEach(
                    name -> patch.put(name, getFloorValue(settings, importVersion - 1).get(name))));
    patchSettings(version, patch);
    importedSettingNames.put(version, patch.keySet());
    imports.put(version, getFloorValue(imports, restoredVersion));
    restoredVersions.put(version, restoredVersion);
  }

  void editRecords(long version, EditRecords edit) {
    List<RRset> addressed = new ArrayList<>(edit.rrsets());
    addressed.add(RRset.createDeletion(edit.marker(), "TXT"));
    replacementsByVersion.put(version, addressed);
    for (RRset replacement : edit.rrsets()) {
      List<RRset> rrsets = new ArrayList<>(findRRsets(replacement.name(), version));
      rrsets.removeIf(rrset -> rrset.type().equals(replacement.type()));
      if (!replacement.records().isEmpty()) {
        rrsets.add(replacement);
      }
      editsByName.computeIfAbsent(replacement.name(), _ -> new TreeMap<>()).put(version, rrsets);
    }
  }

  /** Returns the import whose file the records at {@code version} are based on. */
  ImportZone getImport(long version) {
    return getFloorValue(imports, version);
  }

  /** Returns the number of RRsets that the import with {@code version} kept; 0 for other writes. */
  long getKeptEditCount(long version) {
    return keptEditCounts.getOrDefault(version, 0L);
  }

  /** Returns the zone with the records of those names that any write edits. */
  ZoneState getEditedState(long version) {
    return createState(version, editsByName.keySet());
  }

  /** Returns the hash of the keys that {@link #getEditedState} omits, once all writes are added. */
  long hashUneditedNames(long version) {
    return importHashes.computeIfAbsent(
        getImport(version),
        upload -> {
          List<String> names = new ArrayList<>(upload.listNames());
          names.removeIf(editsByName::containsKey);
          return KeyFormat.hashKeys(KeyFormat.compileNames(createState(version, names)));
        });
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
    return createState(version, names);
  }

  private ZoneState createState(long version, Collection<String> names) {
    return new ZoneState(
        id,
        getStatus(version),
        getFloorValue(settings, version),
        names.stream().flatMap(owner -> findRRsets(owner, version).stream()).toList());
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
