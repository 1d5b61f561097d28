package io.sablewire.api.zonefile;

import io.sablewire.api.write.WriteRequest;
import io.sablewire.core.model.DnsName;
import io.sablewire.zonedb.query.RollbackStore;
import java.sql.SQLException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The latest comparison of a sorted file with the zone that it replaces. */
final class ZoneComparison {
  private static final Logger LOG = LoggerFactory.getLogger(ZoneComparison.class);

  private final RangeLoader rangeLoader;
  private final SpillFile file;
  private final TransferSlots.Slot slot;
  private LiveZoneReader zone;
  private RangeLoader.Counts counts;

  ZoneComparison(
      RangeLoader rangeLoader,
      SpillFile file,
      TransferSlots.Slot slot,
      LiveZoneReader zone,
      RangeLoader.Counts counts) {
    this.slot = slot;
    this.rangeLoader = rangeLoader;
    this.file = file;
    this.zone = zone;
    this.counts = counts;
  }

  DnsName getDomain() {
    return zone.domain();
  }

  RangeLoader.Counts getCounts() {
    return counts;
  }

  /** Returns the condition under which the import is certainly no mass deletion. */
  WriteRequest.EditLimit getEditLimit() {
    return new WriteRequest.EditLimit(zone.minVersion(), counts.rrsets().getEditTolerance());
  }

  /** Lets another import run. A further comparison waits for its turn. */
  void releaseSlot() {
    slot.release();
  }

  void compareAgain() throws SQLException, InterruptedException {
    zone = LiveZoneReader.open(zone.database(), zone.domain(), zone.zoneId());
    counts = countRRsets(zone);
  }

  /**
   * Corrects the counts of the import that was saved as {@code version}, if other writes came
   * between, or if {@code isCopy}: a copy may have been compared with the original's result. Its
   * rollback point holds exactly what it replaced. Does not fail the saved import.
   */
  void compareWithReplaced(long version, boolean isCopy) throws InterruptedException {
    if (!isCopy && version <= zone.minVersion() + 1) {
      return;
    }
    try {
      Optional<RollbackStore.Point> point = findPoint(version);
      if (point.isPresent()) {
        RangeLoader.Counts exactCounts =
            countRRsets(
                new LiveZoneReader(
                    zone.database(),
                    zone.domain(),
                    zone.zoneId(),
                    version,
                    point.get().generation()));
        // The rows of a point change only after it is used or released.
        if (findPoint(version).equals(point)) {
          counts = exactCounts;
        }
      }
    } catch (SQLException | RuntimeException e) {
      LOG.warn(
          "Cannot recount the import of domain={} version={}: {}",
          zone.domain(),
          version,
          e.toString());
    }
  }

  private Optional<RollbackStore.Point> findPoint(long version) throws SQLException {
    return new RollbackStore(zone.database())
        .listPoints(zone.domain(), null).stream()
            .filter(point -> point.version() == version)
            .findAny();
  }

  private RangeLoader.Counts countRRsets(LiveZoneReader reader)
      throws SQLException, InterruptedException {
    slot.acquire();
    // A new report, because the import's own already has these warnings.
    return rangeLoader.loadRecords(
        zone.domain(), file, new ImportReport(zone.domain(), false), reader, null, _ -> {});
  }
}
