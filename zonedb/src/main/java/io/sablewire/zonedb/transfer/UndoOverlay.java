package io.sablewire.zonedb.transfer;

import io.sablewire.core.build.ZoneSnapshot.Page;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.history.ChangeDetails;
import io.sablewire.zonedb.history.HistoryKind;
import io.sablewire.zonedb.history.HistoryPage;
import io.sablewire.zonedb.history.RRsetChange;
import io.sablewire.zonedb.history.ZoneChange;
import io.sablewire.zonedb.history.ZoneHistory;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The values that changed RRsets had at a base version, for the names from a cursor to an end. When
 * they exceed their memory limit the end moves down, and the history is read again for the names
 * after it. Not thread-safe.
 */
final class UndoOverlay {
  /** If such a change is not listed, it has left the previous generation as it was. */
  private static final Set<HistoryKind> GENERATION_SWITCHES =
      Set.of(HistoryKind.IMPORT, HistoryKind.ROLLBACK, HistoryKind.REVERT);

  private final ZoneHistory history;
  private final Zone zone;
  private final long baseVersion;
  private final long maxBytes;

  // Invariant: for each name in [cursor, end) and each type, the first change after baseVersion, if
  // there is one up to readVersion and before the first unlisted change.
  private final NavigableMap<Bytes, Map<Integer, RRsetChange>> changesByName = new TreeMap<>();
  private Bytes cursor = Bytes.EMPTY;
  private Bytes end = NameKey.UPPER_BOUND;
  private long readVersion;
  private long byteCount;
  private boolean hasUnlistedChange;
  private boolean isDeleted;

  UndoOverlay(ZoneHistory history, Zone zone, long baseVersion, long maxBytes) {
    this.history = history;
    this.zone = zone;
    this.baseVersion = baseVersion;
    this.maxBytes = maxBytes;
    readVersion = baseVersion;
  }

  /** Advances the cursor, and returns the end of the names that can be undone. */
  Bytes moveTo(Bytes newCursor) {
    cursor = newCursor;
    if (cursor.equals(end)) {
      end = NameKey.UPPER_BOUND;
      readVersion = baseVersion;
      hasUnlistedChange = false;
    }
    return end;
  }

  /**
   * Returns whether a change, such as a large import or the deletion, has replaced the generation.
   */
  boolean hasUnlistedChange() {
    return hasUnlistedChange;
  }

  /** Reads the history through {@code lastVersion}. */
  void readChanges(long lastVersion) throws SQLException {
    while (readVersion < lastVersion) {
      HistoryPage page = history.readPage(zone.id(), readVersion, lastVersion - readVersion);
      if (page.hasGap() || page.isUndone(readVersion) || page.getDomainVersion() < lastVersion) {
        throw new VersionLostException(zone, "its later changes have expired or were undone");
      }
      for (ZoneChange change : page.getChanges()) {
        if (change.version() <= lastVersion) {
          addChange(change);
        }
      }
      readVersion = Math.min(lastVersion, page.getEndVersion());
    }
  }

  private void addChange(ZoneChange change) {
    ChangeDetails details = change.details();
    if (details.kind() == HistoryKind.RESTORE || details.kind() == HistoryKind.ACCEPT_HISTORY) {
      throw new VersionLostException(zone, "the database was restored");
    }
    // A rollback to before the base version brings back a generation that no scan reads.
    boolean hidesLaterEdits =
        hasUnlistedChange || (details.rrsets() == null && details.restoredVersion() >= baseVersion);
    if (hidesLaterEdits
        && details.kind() == HistoryKind.ROLLBACK
        && (isDeleted || change.zoneId() == zone.id())) {
      // The replaced generation may be live again, and its edits could not be told from others.
      throw new VersionLostException(zone, "an import or its deletion was rolled back");
    }
    if (change.zoneId() != zone.id()) {
      return;
    }
    if (details.kind() == HistoryKind.DELETE_ZONE) {
      isDeleted = true;
      hasUnlistedChange = true;
      return;
    }
    List<RRsetChange> rrsets = details.rrsets();
    if (rrsets == null && !GENERATION_SWITCHES.contains(details.kind())) {
      throw new VersionLostException(zone, "an API node of another release has changed it");
    }
    hasUnlistedChange |= rrsets == null;
    if (rrsets != null && !hasUnlistedChange) {
      rrsets.forEach(this::addRRset);
    }
  }

  private void addRRset(RRsetChange change) {
    Bytes name = change.name().bytes();
    if (name.compareTo(cursor) < 0 || name.compareTo(end) >= 0) {
      return;
    }
    Map<Integer, RRsetChange> changes = changesByName.computeIfAbsent(name, _ -> new HashMap<>(2));
    if (changes.putIfAbsent(change.type(), change) == null) {
      byteCount += change.estimateBytes();
    }
    // The first name stays, so that the end is above the cursor.
    while (byteCount > maxBytes && changesByName.size() > 1) {
      end = changesByName.lastKey();
      removeName(end);
    }
  }

  private Map<Integer, RRsetChange> removeName(Bytes name) {
    Map<Integer, RRsetChange> changes = Objects.requireNonNull(changesByName.remove(name));
    changes.values().forEach(change -> byteCount -= change.estimateBytes());
    return changes;
  }

  /** Returns the names of the base version in the range of a page that starts at the cursor. */
  Page undoPage(Page page) {
    Bytes next = page.next().compareTo(end) < 0 ? page.next() : end;
    if (next.equals(page.next()) && changesByName.lowerKey(next) == null) {
      return page;
    }
    List<NameRecords> names = new ArrayList<>(page.names().size());
    for (NameRecords records : page.names()) {
      Bytes name = records.name().bytes();
      if (name.compareTo(next) >= 0) {
        break;
      }
      addRemovedNames(name, names);
      if (!changesByName.isEmpty() && changesByName.firstKey().equals(name)) {
        addUndoneName(name, records.rrsets(), names);
      } else {
        names.add(records);
      }
    }
    addRemovedNames(next, names);
    return new Page(names, next);
  }

  private void addRemovedNames(Bytes beforeName, List<NameRecords> output) {
    while (!changesByName.isEmpty() && changesByName.firstKey().compareTo(beforeName) < 0) {
      addUndoneName(changesByName.firstKey(), List.of(), output);
    }
  }

  private void addUndoneName(Bytes name, List<RRset> current, List<NameRecords> output) {
    Map<Integer, RRsetChange> changes = removeName(name);
    List<RRset> rrsets = new ArrayList<>(current);
    rrsets.removeIf(rrset -> changes.containsKey(rrset.type()));
    changes.values().stream()
        .map(RRsetChange::before)
        .filter(Objects::nonNull)
        .forEach(rrsets::add);
    if (!rrsets.isEmpty()) {
      output.add(new NameRecords(new NameKey(name), rrsets));
    }
  }
}
