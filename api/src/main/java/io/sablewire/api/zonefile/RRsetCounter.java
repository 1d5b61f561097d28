package io.sablewire.api.zonefile;

import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.NameList;
import io.sablewire.core.model.NameKey;
import io.sablewire.zonedb.history.RRsetChange;
import java.sql.SQLException;
import java.util.Iterator;

/**
 * Compares imported names with the live names of the same key range, both in key order. A kept edit
 * does not count as removed.
 */
final class RRsetCounter {
  /** In place of the index of a name, or the offset of an RRset, that one side lacks. */
  private static final int ABSENT = -1;

  private final Iterator<NameList> livePages;
  private final ZoneDifferences differences;
  private NameList live = new NameList(0, 0);
  private int liveIndex;

  /** The highest version of the snapshots that {@code livePages} has read. */
  private long liveVersion;

  private long addedCount;
  private long changedCount;
  private long removedCount;
  private long unchangedCount;

  /** {@code checkpoint} runs for each page of {@code liveZone}, and may throw. */
  RRsetCounter(
      LiveZoneReader liveZone, KeyRange range, ZoneDifferences differences, Runnable checkpoint) {
    this.differences = differences;
    livePages =
        liveZone.scanPages(
            range,
            version -> {
              liveVersion = Math.max(liveVersion, version);
              checkpoint.run();
            });
  }

  void countNames(NameList imported) throws SQLException {
    for (int index = 0; index < imported.getNameCount(); ) {
      int order = hasLiveName() ? live.compareKeys(liveIndex, imported, index) : 1;
      countRRsets(order <= 0 ? liveIndex++ : ABSENT, imported, order >= 0 ? index++ : ABSENT);
    }
  }

  /** Reads the remaining live names, and returns the counts. */
  RRsetCounts finishCounts() throws SQLException {
    NameList none = new NameList(0, 0);
    while (hasLiveName()) {
      countRRsets(liveIndex++, none, ABSENT);
    }
    return new RRsetCounts(addedCount, changedCount, removedCount, unchangedCount);
  }

  private boolean hasLiveName() {
    while (liveIndex == live.getNameCount() && livePages.hasNext()) {
      live = livePages.next();
      liveIndex = 0;
    }
    return liveIndex < live.getNameCount();
  }

  /** Compares the RRsets of one name, which has an index in at least one of the two lists. */
  private void countRRsets(int oldIndex, NameList imported, int newIndex) throws SQLException {
    int oldOffset = oldIndex == ABSENT ? 0 : live.getValueStart(oldIndex);
    int oldEnd = oldIndex == ABSENT ? 0 : live.getValueEnd(oldIndex);
    int newOffset = newIndex == ABSENT ? 0 : imported.getValueStart(newIndex);
    int newEnd = newIndex == ABSENT ? 0 : imported.getValueEnd(newIndex);
    while (oldOffset < oldEnd || newOffset < newEnd) {
      int oldType = oldOffset < oldEnd ? live.getType(oldOffset) : Integer.MAX_VALUE;
      int newType = newOffset < newEnd ? imported.getType(newOffset) : Integer.MAX_VALUE;
      int type = Math.min(oldType, newType);
      int before = oldType == type ? oldOffset : ABSENT;
      int after = newType == type ? newOffset : ABSENT;
      oldOffset = before == ABSENT ? oldOffset : live.getRRsetEnd(before);
      newOffset = after == ABSENT ? newOffset : imported.getRRsetEnd(after);
      if (after == ABSENT) {
        if (differences.isEdited(live.getName(oldIndex), type, liveVersion)) {
          continue;
        }
        removedCount++;
      } else if (before == ABSENT) {
        addedCount++;
      } else if (live.hasEqualRRset(before, imported, after)) {
        unchangedCount++;
        continue;
      } else {
        changedCount++;
      }
      if (!differences.isOverflowed()) {
        NameKey name = oldIndex == ABSENT ? imported.getName(newIndex) : live.getName(oldIndex);
        if (!differences.isEdited(name, type, liveVersion)) {
          differences.addChange(
              new RRsetChange(
                  name,
                  type,
                  before == ABSENT ? null : live.getRRset(before),
                  after == ABSENT ? null : imported.getRRset(after)));
        }
      }
    }
  }
}
