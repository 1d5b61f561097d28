package io.sablewire.api.zonefile;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.zonedb.history.RRsetChange;
import java.sql.SQLException;
import java.util.List;

/**
 * Compares imported names with the live names of the same key range, both in key order. A kept edit
 * does not count as removed.
 */
final class RRsetCounter {
  private final PeekingIterator<NameRecords> liveNames;
  private final ZoneDifferences differences;

  /** The highest version of the snapshots that {@code liveNames} has read. */
  private long liveVersion;

  private long addedCount;
  private long changedCount;
  private long removedCount;
  private long unchangedCount;

  /** {@code checkpoint} runs for each page of {@code liveZone}, and may throw. */
  RRsetCounter(
      LiveZoneReader liveZone, KeyRange range, ZoneDifferences differences, Runnable checkpoint) {
    this.differences = differences;
    liveNames =
        Iterators.peekingIterator(
            liveZone.scanRange(
                range,
                version -> {
                  liveVersion = Math.max(liveVersion, version);
                  checkpoint.run();
                }));
  }

  void countName(NameRecords imported) throws SQLException {
    while (liveNames.hasNext()) {
      int order = requireNonNull(liveNames.peek()).name().compareTo(imported.name());
      if (order > 0) {
        break;
      }
      NameRecords live = requireNonNull(liveNames.next());
      countRRsets(live.name(), live.rrsets(), order == 0 ? imported.rrsets() : List.of());
      if (order == 0) {
        return;
      }
    }
    countRRsets(imported.name(), List.of(), imported.rrsets());
  }

  /** Both lists are in type order. */
  private void countRRsets(NameKey name, List<RRset> live, List<RRset> imported)
      throws SQLException {
    int liveIndex = 0;
    int importedIndex = 0;
    while (liveIndex < live.size() || importedIndex < imported.size()) {
      int type = Math.min(getType(live, liveIndex), getType(imported, importedIndex));
      RRset before = getType(live, liveIndex) == type ? live.get(liveIndex++) : null;
      RRset after = getType(imported, importedIndex) == type ? imported.get(importedIndex++) : null;
      if (after == null) {
        if (differences.isEdited(name, type, liveVersion)) {
          continue;
        }
        removedCount++;
      } else if (after.equals(before)) {
        unchangedCount++;
        continue;
      } else if (before == null) {
        addedCount++;
      } else {
        changedCount++;
      }
      if (!differences.isOverflowed() && !differences.isEdited(name, type, liveVersion)) {
        differences.addChange(new RRsetChange(name, type, before, after));
      }
    }
  }

  private static int getType(List<RRset> rrsets, int index) {
    return index < rrsets.size() ? rrsets.get(index).type() : Integer.MAX_VALUE;
  }

  /** Reads the remaining live names, and returns the counts. */
  RRsetCounts finishCounts() throws SQLException {
    while (liveNames.hasNext()) {
      NameRecords live = requireNonNull(liveNames.next());
      countRRsets(live.name(), live.rrsets(), List.of());
    }
    return new RRsetCounts(addedCount, changedCount, removedCount, unchangedCount);
  }
}
