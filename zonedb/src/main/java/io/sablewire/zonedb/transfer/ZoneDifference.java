package io.sablewire.zonedb.transfer;

import io.sablewire.core.model.Serials;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.history.ChangeDetails;
import io.sablewire.zonedb.history.HistoryKind;
import io.sablewire.zonedb.history.HistoryPage;
import io.sablewire.zonedb.history.NetChanges;
import io.sablewire.zonedb.history.RRsetChange;
import io.sablewire.zonedb.history.ZoneChange;
import io.sablewire.zonedb.history.ZoneHistory;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * How a zone differs from what it was at an earlier serial.
 *
 * @param earlierZone the zone with the settings and the serial that it had then
 * @param rrsets in canonical order
 */
public record ZoneDifference(Zone earlierZone, List<RRsetChange> rrsets) {
  private static final long MAX_BYTES = 16 << 20;

  /** Bounds the time of a search, which also passes the changes of the domain's other zones. */
  private static final long MAX_VERSION_COUNT = 250_000;

  private static final long MAX_WINDOW_VERSIONS = 4096;

  /**
   * Walks the history back from {@code zone}, whose last change is {@code zoneVersion}. The result
   * is empty if the history does not list every change since {@code serial}, if the zone never had
   * that serial, if another zone may have had it too, or if the changes are too large.
   */
  public static Optional<ZoneDifference> readSince(
      ZoneHistory history, Zone zone, long zoneVersion, long serial) throws SQLException {
    // It gets the inverse of each change, newest first.
    NetChanges undoChanges = new NetChanges();
    Zone earlier = zone;
    long version = zoneVersion;
    long windowSize = Math.min(Serials.wrapNumber(zone.serial() - serial), MAX_WINDOW_VERSIONS);
    while (earlier.serial() != serial) {
      List<ZoneChange> window =
          readWindow(history, zone, Math.max(0, version - windowSize), version);
      if (window.isEmpty() || zoneVersion - version > MAX_VERSION_COUNT) {
        return Optional.empty();
      }
      for (ZoneChange change : window.reversed()) {
        ChangeDetails details = change.details();
        if (change.version() != version--
            || details.kind() == HistoryKind.RESTORE
            || details.kind() == HistoryKind.ACCEPT_HISTORY) {
          return Optional.empty();
        }
        if (change.zoneId() != zone.id()) {
          continue;
        }
        List<RRsetChange> rrsets = details.rrsets();
        if (rrsets == null
            || details.serial() != earlier.serial()
            || details.kind() == HistoryKind.CREATE_ZONE
            || isActivation(details)) {
          return Optional.empty();
        }
        undoChanges.addChanges(rrsets.stream().map(RRsetChange::invert).toList());
        earlier =
            earlier
                .withState(earlier.status(), details.undoSettings(earlier.settings()))
                .withSerial(details.previousSerial());
        if (undoChanges.estimateBytes() > MAX_BYTES || Serials.isNewer(serial, earlier.serial())) {
          return Optional.empty();
        }
        if (earlier.serial() == serial) {
          break;
        }
      }
      windowSize = Math.min(2 * windowSize, MAX_WINDOW_VERSIONS);
    }
    return Optional.of(
        new ZoneDifference(
            earlier, undoChanges.listDifferences().stream().map(RRsetChange::invert).toList()));
  }

  /** Until then the domain's former owner was served, and each zone counts its own serials. */
  private static boolean isActivation(ChangeDetails details) {
    ChangeDetails.StatusChange status = details.status();
    return status != null
        && status.after().isOwner()
        && (status.before() == null || !status.before().isOwner());
  }

  /** Returns the retained changes in a range of versions, or its last ones if they are large. */
  private static List<ZoneChange> readWindow(
      ZoneHistory history, Zone zone, long afterVersion, long lastVersion) throws SQLException {
    List<ZoneChange> changes = new ArrayList<>();
    for (long version = afterVersion; version < lastVersion; ) {
      HistoryPage page = history.readPage(zone.id(), version, lastVersion - version);
      changes.clear();
      page.getChanges().stream()
          .filter(change -> change.version() <= lastVersion)
          .forEach(changes::add);
      if (page.isLast() || page.getEndVersion() >= lastVersion) {
        break;
      }
      // Skips half of the rest, so that large changes are not read once for each window.
      version = (page.getEndVersion() + lastVersion) / 2;
    }
    return changes;
  }
}
