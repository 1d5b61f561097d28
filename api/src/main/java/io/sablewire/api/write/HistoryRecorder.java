package io.sablewire.api.write;

import io.sablewire.core.build.ReadLimitException;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.history.ChangeCounts;
import io.sablewire.zonedb.history.ChangeDetails;
import io.sablewire.zonedb.history.ChangeDetails.DisplacedZone;
import io.sablewire.zonedb.history.ChangeDetails.StatusChange;
import io.sablewire.zonedb.history.HistoryKind;
import io.sablewire.zonedb.history.ImportDifferences;
import io.sablewire.zonedb.history.NetChanges;
import io.sablewire.zonedb.history.RRsetChange;
import io.sablewire.zonedb.write.NameAddress;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.WriteTransaction;
import io.sablewire.zonedb.write.ZoneRow;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Derives the history's details of a write from the working set, before that is modified. */
final class HistoryRecorder {
  /** The most concurrently edited RRsets that an import compares again under its lock. */
  private static final int MAX_RECOMPARED_RRSET_COUNT = 2048;

  private HistoryRecorder() {}

  static void readEditedNames(
      long generation, @Nullable NetChanges recent, WriteTransaction transaction)
      throws SQLException {
    if (recent != null && recent.getAll().size() <= MAX_RECOMPARED_RRSET_COUNT) {
      try {
        transaction.readNames(listAddresses(generation, recent.getAll()));
      } catch (ReadLimitException _) {
        // The history then has fewer details.
      }
    }
  }

  static List<NameAddress> listAddresses(long generation, Collection<RRsetChange> changes) {
    return changes.stream().map(change -> new NameAddress(generation, change.name())).toList();
  }

  static ChangeDetails describeChange(
      WriteOperation<?> operation, WriteResult result, WorkingSet rows) {
    HistoryKind kind = operation.getHistoryKind(result.change());
    if (result.row() == null) {
      return new ChangeDetails(kind, operation.request.guard().actor(), List.of());
    }
    Zone zone = result.zone();
    ZoneRow previousRow = rows.findZone(zone.id());
    Zone previous = previousRow == null ? null : previousRow.zone();
    ZoneStatus previousStatus = previous == null ? null : previous.status();
    boolean isReplaced = previous != null && previous.generation() != zone.generation();
    List<RRsetChange> rrsets =
        isReplaced ? operation.listReplacedRRsets(rows) : listEditedRRsets(result, rows);
    ChangeCounts counts =
        rrsets == null ? operation.countReplacedRRsets(rows, zone.generation()) : null;
    if (isReplaced && rrsets != null && !ImportDifferences.canList(rrsets)) {
      counts = ChangeCounts.countChanges(rrsets);
      rrsets = null;
    }
    return new ChangeDetails(
        kind,
        operation.request.guard().actor(),
        previous == null ? 0 : previous.serial(),
        zone.serial(),
        rrsets,
        counts,
        ChangeDetails.compareSettings(
            previous == null ? ZoneSettings.DEFAULTS : previous.settings(), zone.settings()),
        previousStatus == zone.status() ? null : new StatusChange(previousStatus, zone.status()),
        operation.getRestoredVersion(),
        previousStatus == zone.status() ? null : findDisplacedZone(zone, rows));
  }

  private static @Nullable DisplacedZone findDisplacedZone(Zone zone, WorkingSet rows) {
    for (ZoneRow row : rows.getLiveZones(zone.domain())) {
      Zone other = row.zone();
      if (zone.status().isOwner() && other.status().isOwner() && other.id() != zone.id()) {
        return new DisplacedZone(other.id(), other.status());
      }
    }
    return null;
  }

  private static List<RRsetChange> listEditedRRsets(WriteResult result, WorkingSet rows) {
    List<RRsetChange> changes = new ArrayList<>(result.records().size());
    for (NameRecords records : result.records()) {
      NameAddress address = new NameAddress(result.zone().generation(), records.name());
      RRsetChange.compareRRsets(
          records.name(), rows.getRRsets(address).values(), records.rrsets(), changes::add);
    }
    return changes;
  }
}
