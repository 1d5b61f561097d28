package io.sablewire.builder.sweep;

import io.sablewire.core.build.RangeScanner;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Zone;
import io.sablewire.runtime.LatencyHistogram;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.snapshot.SnapshotSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;

/** The reads of sweeps: on standbys where possible, in a bounded pool. Thread-safe. */
final class SweepReader {
  private final ZoneDatabase database;
  private final SnapshotSource snapshots;
  private final RangeScanner scanner;
  private final ExecutorService pool;
  private final LatencyHistogram.Stage scanStage;

  SweepReader(
      ZoneDatabase database,
      SnapshotSource snapshots,
      StoreReader store,
      ExecutorService pool,
      int maxRangeRows,
      LatencyHistogram.Stage scanStage) {
    this.database = database;
    this.snapshots = snapshots;
    // The slack keeps a range whole when it has a few more keys than the split estimated.
    this.scanner = new RangeScanner(store, maxRangeRows + maxRangeRows / 4);
    this.pool = pool;
    this.scanStage = scanStage;
  }

  /** Returns the zone's generation on the primary, or nothing if the zone is deleted. */
  Optional<Long> findGeneration(DnsName domain, long zoneId) {
    try (ZoneSnapshot snapshot = snapshots.openOnPrimary(database.getShard(domain))) {
      return snapshot.readDomain(domain).findZone(zoneId).map(Zone::generation);
    }
  }

  /**
   * Cuts up to {@code count} ranges of {@code rangeRows} from the start of {@code names}. Any cut
   * is correct; even ones are fast.
   */
  List<KeyRange> splitRange(
      DnsName domain,
      long generation,
      KeyRange names,
      int count,
      int rangeRows,
      boolean readsPrimary) {
    List<KeyRange> ranges = new ArrayList<>();
    try (ZoneSnapshot snapshot = openSnapshot(domain, readsPrimary)) {
      for (Bytes from = names.from();
          ranges.size() < count && names.contains(from);
          from = ranges.getLast().to()) {
        ranges.add(
            new KeyRange(
                from,
                snapshot.findSplitKey(generation, new KeyRange(from, names.to()), rangeRows)));
      }
    }
    return ranges;
  }

  Future<RangeScanner.Result> startScan(
      DnsName domain, long zoneId, KeyRange names, long minPosition, boolean readsPrimary) {
    return pool.submit(
        () -> {
          long startNanos = System.nanoTime();
          RangeScanner.Result result =
              scanner.scanRange(
                  domain, zoneId, names, minPosition, () -> openSnapshot(domain, readsPrimary));
          scanStage.recordSince(startNanos);
          return result;
        });
  }

  private ZoneSnapshot openSnapshot(DnsName domain, boolean readsPrimary) {
    Shard shard = database.getShard(domain);
    return readsPrimary ? snapshots.openOnPrimary(shard) : snapshots.openPreferringStandby(shard);
  }
}
