package io.sablewire.core.build;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Zone;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.Mutation;
import io.sablewire.core.store.Sweep;
import java.util.List;
import java.util.function.Supplier;

/** Compares one short range of a swept zone in the database and in the store. */
public final class RangeScanner {
  private static final long MAX_RANGE_BYTES = 1 << 20;

  private final StoreReader store;
  private final int maxRows;

  /** The result of a scan. */
  public sealed interface Result {
    /** The differences in a first part of the range, which may be all of it. */
    record Scanned(SweepRange range) implements Result {}

    /** The database snapshot is older than the sweep's start version. */
    record Lagging() implements Result {}

    /** The sweep is closed or the zone is deleted. */
    record Obsolete() implements Result {}
  }

  public RangeScanner(StoreReader store, int maxRows) {
    this.store = store;
    this.maxRows = maxRows;
  }

  public Result scanRange(
      DnsName domain,
      long zoneId,
      KeyRange names,
      long minPosition,
      Supplier<? extends ZoneSnapshot> snapshots) {
    KeyRange keys = EdgeKeys.getNameRange(zoneId, names);
    StoreReader.Result stored =
        store.read(
            new StoreReader.Query(
                minPosition,
                List.of(domain),
                List.of(),
                List.of(new StoreReader.RangeQuery(keys, maxRows))));
    DomainState state = stored.states().getFirst();
    Sweep sweep = state.findSweep(zoneId).orElse(null);
    if (sweep == null) {
      return new Result.Obsolete();
    }
    StoreReader.Page storedPage = limitPageBytes(stored.pages().getFirst());
    KeyRange storedNames =
        new KeyRange(names.from(), EdgeKeys.decodeName(storedPage.next()).bytes());

    try (ZoneSnapshot snapshot = snapshots.get()) {
      ZoneSnapshot.DomainRow row = snapshot.readDomain(domain);
      if (row.version().number() < sweep.startVersion()) {
        return new Result.Lagging();
      }
      Zone zone = row.findZone(zoneId).orElse(null);
      if (zone == null) {
        return new Result.Obsolete();
      }
      ZoneSnapshot.Page page =
          snapshot
              .readRanges(
                  List.of(new ZoneSnapshot.RangeQuery(zone.generation(), storedNames, maxRows)),
                  MAX_RANGE_BYTES)
              .getFirst();
      Bytes endKey = EdgeKeys.getNameKey(zoneId, new NameKey(page.next()));
      int storedCount = storedPage.entries().size();
      while (storedCount > 0
          && storedPage.entries().get(storedCount - 1).key().compareTo(endKey) >= 0) {
        storedCount--;
      }
      List<KeyValue> oldEntries = storedPage.entries().subList(0, storedCount);
      List<Mutation> mutations =
          KeyDiff.computeMutations(KeyDiff.compileNames(zone, page.names()), oldEntries);
      KeyRange scannedNames = new KeyRange(names.from(), page.next());
      return new Result.Scanned(
          new SweepRange(
              zoneId,
              sweep.passId(),
              sweep.startVersion(),
              zone.generation(),
              row.version(),
              state.version().number(),
              state.isSplit(zoneId),
              scannedNames,
              mutations,
              KeyDiff.countRows(page.names()),
              RangeUndo.compute(scannedNames, oldEntries, mutations)));
    }
  }

  /** A queued range holds the values that it replaces. */
  private static StoreReader.Page limitPageBytes(StoreReader.Page page) {
    long sizeBytes = 0;
    for (int i = 0; i < page.entries().size(); i++) {
      KeyValue entry = page.entries().get(i);
      if (sizeBytes > MAX_RANGE_BYTES) {
        return new StoreReader.Page(page.entries().subList(0, i), entry.key());
      }
      sizeBytes += entry.value().length();
    }
    return page;
  }
}
