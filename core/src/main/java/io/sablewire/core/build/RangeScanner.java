package io.sablewire.core.build;

import com.google.common.collect.Sets;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Zone;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.Sweep;
import io.sablewire.core.store.SweepBoundary;
import java.util.List;
import java.util.Set;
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
    StoreReader.Page storedPage = stored.pages().getFirst();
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
      List<KeyValue> newEntries = KeyDiff.compileNames(zone, page.names());
      return new Result.Scanned(
          new SweepRange(
              zoneId,
              sweep.passId(),
              sweep.startVersion(),
              zone.generation(),
              row.version(),
              state.version().number(),
              state.isSplit(zoneId),
              new KeyRange(names.from(), page.next()),
              KeyDiff.computeMutations(newEntries, oldEntries),
              KeyDiff.countRows(page.names()),
              selectNames(SweepBoundary.listNames(page.next()), oldEntries),
              selectNames(
                  Sets.union(
                      SweepBoundary.listNames(names.from()), SweepBoundary.listNames(page.next())),
                  newEntries)));
    }
  }

  /** Returns the {@code names} that have one of {@code entries} at or under them. */
  private static Set<NameKey> selectNames(Set<NameKey> names, List<KeyValue> entries) {
    return Set.copyOf(
        Sets.filter(
            names,
            name -> entries.stream().anyMatch(entry -> EdgeKeys.hasNameWithin(entry.key(), name))));
  }
}
