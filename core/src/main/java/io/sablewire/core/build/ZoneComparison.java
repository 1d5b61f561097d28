package io.sablewire.core.build;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Ints;
import io.sablewire.core.compile.Compiler;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneTraits;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Mutation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merge-joins the pages of a zone's rows with those of its stored keys. It keeps only differences.
 */
final class ZoneComparison {
  private final Zone zone;
  private final int maxRows;
  private final KeyRange zoneKeys;
  private final List<Mutation> mutations = new ArrayList<>();
  // The entries of each side that the other side has not reached.
  private final List<KeyValue> expected = new ArrayList<>();
  private final List<KeyValue> stored = new ArrayList<>();
  private Bytes nextName = Bytes.EMPTY;
  private Bytes nextStoredKey;
  private @Nullable Bytes storedMetadata;
  private ZoneTraits traits = ZoneTraits.NONE;
  private long rowCount;
  private long storedKeyCount;
  private long readBytes;
  private long mutationBytes;

  ZoneComparison(ZoneBuild build, int maxRows) {
    this.zone = build.getZone();
    this.maxRows = maxRows;
    zoneKeys = EdgeKeys.getZoneRange(zone.id());
    // A backfill would otherwise cost the root one seek for each zone. An image is dropped whole.
    nextStoredKey =
        build.isFirstBuildOfDomain() || build.hasStoredImage() ? zoneKeys.to() : zoneKeys.from();
  }

  boolean needsRows() {
    return !nextName.equals(NameKey.UPPER_BOUND)
        && getNextExpectedKey().compareTo(nextStoredKey) <= 0;
  }

  boolean hasUnreadKeys() {
    return zoneKeys.contains(nextStoredKey);
  }

  ZoneSnapshot.RangeQuery createRowQuery() {
    return new ZoneSnapshot.RangeQuery(
        zone.generation(),
        new KeyRange(nextName, NameKey.UPPER_BOUND),
        Ints.saturatedCast(maxRows - rowCount + 1));
  }

  StoreReader.RangeQuery createStoreQuery() {
    return new StoreReader.RangeQuery(
        new KeyRange(nextStoredKey, zoneKeys.to()),
        Ints.saturatedCast(getMaxStoredKeys() - storedKeyCount + 1));
  }

  /** The store also holds the metadata key and the apex. */
  private long getMaxStoredKeys() {
    return maxRows + 2L;
  }

  void addRows(ZoneSnapshot.Page page) {
    List<NameRecords> names = page.names();
    rowCount += KeyDiff.countRows(names);
    if (isOversized() || page.next().equals(nextName)) {
      return;
    }
    if (nextName.equals(Bytes.EMPTY) && (names.isEmpty() || !names.getFirst().name().isApex())) {
      expected.addAll(
          KeyDiff.compileNames(zone, List.of(new NameRecords(NameKey.APEX, List.of()))));
    }
    for (NameRecords records : names) {
      traits = traits.include(records);
      readBytes += records.getRdataBytes();
    }
    expected.addAll(KeyDiff.compileNames(zone, names));
    nextName = page.next();
    diffCommonRange();
  }

  void addStoredKeys(StoreReader.Page page) {
    storedKeyCount += page.entries().size();
    for (KeyValue entry : page.entries()) {
      readBytes += entry.value().length();
      if (EdgeKeys.isMetadataKey(entry.key())) {
        storedMetadata = entry.value();
      } else {
        stored.add(entry);
      }
    }
    nextStoredKey = page.next();
    diffCommonRange();
  }

  /** Deletes the unread stored keys as one range, if more than the limit have been read. */
  void deleteExcessKeys() {
    if (storedKeyCount > getMaxStoredKeys()) {
      storedKeyCount = 0;
      if (hasUnreadKeys()) {
        mutations.add(new Mutation.DeleteRange(new KeyRange(nextStoredKey, zoneKeys.to())));
        nextStoredKey = zoneKeys.to();
      }
      diffCommonRange();
    }
  }

  private Bytes getNextExpectedKey() {
    if (nextName.equals(Bytes.EMPTY)) {
      return zoneKeys.from();
    }
    return nextName.equals(NameKey.UPPER_BOUND)
        ? zoneKeys.to()
        : EdgeKeys.getNameKey(zone.id(), new NameKey(nextName));
  }

  private void diffCommonRange() {
    Bytes end = Comparators.min(getNextExpectedKey(), nextStoredKey);
    List<Mutation> added =
        KeyDiff.computeMutations(
            removeEntriesBelow(expected, end), removeEntriesBelow(stored, end));
    if (isComplete()) {
      KeyDiff.addDifference(
          EdgeKeys.getMetadataKey(zone.id()),
          Compiler.compileMetadata(zone, traits),
          storedMetadata,
          added);
    }
    mutationBytes += EdgeBatch.estimateSizeBytes(added);
    mutations.addAll(added);
  }

  private static List<KeyValue> removeEntriesBelow(List<KeyValue> entries, Bytes end) {
    List<KeyValue> removed =
        entries.stream().takeWhile(entry -> entry.key().compareTo(end) < 0).toList();
    entries.subList(0, removed.size()).clear();
    return removed;
  }

  boolean isOversized() {
    return rowCount > maxRows || storedKeyCount > getMaxStoredKeys();
  }

  boolean isComplete() {
    return nextName.equals(NameKey.UPPER_BOUND) && !hasUnreadKeys() && !isOversized();
  }

  List<Mutation> getMutations() {
    return mutations;
  }

  long getMutationBytes() {
    return mutationBytes;
  }

  long getRowCount() {
    return rowCount;
  }

  long getReadBytes() {
    return readBytes;
  }
}
