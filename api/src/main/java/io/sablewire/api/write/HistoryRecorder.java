package io.sablewire.api.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.sablewire.api.write.WriteRequest.AcceptHistory;
import io.sablewire.api.write.WriteRequest.RestoreZone;
import io.sablewire.api.write.WriteRequest.Revert;
import io.sablewire.api.write.WriteRequest.RollBack;
import io.sablewire.api.write.WriteRequest.SwitchGeneration;
import io.sablewire.api.write.WriteRequest.ZoneWrite;
import io.sablewire.core.build.ReadLimitException;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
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
import io.sablewire.zonedb.write.HistoryRows;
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

  /**
   * Reads what has changed since a revert or an import was prepared, or what a rollback undoes.
   * Each such request has a transaction of its own.
   */
  static void readRecentChanges(WriteRequest request, WorkingSet rows, WriteTransaction transaction)
      throws SQLException {
    ZoneRow row =
        request instanceof ZoneWrite write ? rows.findZone(write.target().zoneId()) : null;
    if (row == null) {
      return;
    }
    HistoryRows history = rows.getHistory();
    long zoneId = row.zone().id();
    switch (request) {
      case Revert revert -> {
        history.readRecentChanges(transaction, zoneId, revert.comparedVersion());
        NetChanges recent = history.findRecentChanges();
        if (recent != null) {
          transaction.readNames(listAddresses(row.zone().generation(), recent.getAll()));
        }
      }
      case RollBack rollback -> readUndoneChanges(rollback, row.zone(), rows, transaction);
      case RestoreZone restore -> {
        WorkingSet.RollbackPoint point = rows.findRollbackPoint(zoneId, restore.version());
        if (point != null) {
          history.readDeletedRRsets(transaction, point.generation());
        }
      }
      case SwitchGeneration switching -> {
        ImportDifferences differences = switching.differences();
        if (switching.job() == null
            && differences != null
            && differences.rrsets() != null
            && rows.isImporting(switching.generation(), zoneId)) {
          history.readRecentChanges(transaction, zoneId, differences.comparedVersion());
          readEditedNames(switching.generation(), history.findRecentChanges(), transaction);
        }
      }
      default -> {}
    }
  }

  private static void readUndoneChanges(
      RollBack rollback, Zone zone, WorkingSet rows, WriteTransaction transaction)
      throws SQLException {
    WorkingSet.RollbackPoint point = rows.findRollbackPoint(zone.id(), rollback.version());
    if (point == null) {
      return;
    }
    HistoryRows history = rows.getHistory();
    history.readRecentChanges(transaction, zone.id(), rollback.version() - 1);
    if (history.findRecentChanges() == null) {
      history.compareGenerations(transaction, point.generation(), zone.generation());
    }
    HistoryRows.CountedChanges counted = history.findCountedChanges();
    if (history.findRecentChanges() == null && counted != null) {
      readEditedNames(point.generation(), counted.laterChanges(), transaction);
    }
  }

  private static void readEditedNames(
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

  private static List<NameAddress> listAddresses(long generation, Collection<RRsetChange> changes) {
    return changes.stream().map(change -> new NameAddress(generation, change.name())).toList();
  }

  static ChangeDetails describeChange(WriteRequest request, WriteResult result, WorkingSet rows) {
    HistoryKind kind = getKind(request, result.change());
    if (result.row() == null) {
      return new ChangeDetails(kind, request.guard().actor(), List.of());
    }
    Zone zone = result.zone();
    ZoneRow previousRow = rows.findZone(zone.id());
    Zone previous = previousRow == null ? null : previousRow.zone();
    ZoneStatus previousStatus = previous == null ? null : previous.status();
    boolean isReplaced = previous != null && previous.generation() != zone.generation();
    List<RRsetChange> rrsets =
        isReplaced ? listReplacedRRsets(request, rows) : listEditedRRsets(result, rows);
    ChangeCounts counts = rrsets == null ? findCounts(request, zone, rows) : null;
    if (isReplaced && rrsets != null && !ImportDifferences.canList(rrsets)) {
      counts = ChangeCounts.countChanges(rrsets);
      rrsets = null;
    }
    return new ChangeDetails(
        kind,
        request.guard().actor(),
        previous == null ? 0 : previous.serial(),
        zone.serial(),
        rrsets,
        counts,
        ChangeDetails.compareSettings(
            previous == null ? ZoneSettings.DEFAULTS : previous.settings(), zone.settings()),
        previousStatus == zone.status() ? null : new StatusChange(previousStatus, zone.status()),
        getRestoredVersion(request),
        previousStatus == zone.status() ? null : findDisplacedZone(zone, rows));
  }

  private static HistoryKind getKind(WriteRequest request, Change change) {
    return switch (change.kind()) {
      case CREATE_ZONE -> HistoryKind.CREATE_ZONE;
      case EDIT_RECORDS ->
          request instanceof Revert ? HistoryKind.REVERT : HistoryKind.EDIT_RECORDS;
      case UPDATE_SETTINGS -> HistoryKind.UPDATE_SETTINGS;
      case UPDATE_STATUS -> HistoryKind.UPDATE_STATUS;
      case IMPORT -> {
        if (request instanceof RollBack || request instanceof RestoreZone) {
          yield HistoryKind.ROLLBACK;
        }
        yield getRestoredVersion(request) == 0 ? HistoryKind.IMPORT : HistoryKind.REVERT;
      }
      case REBUILD ->
          request instanceof AcceptHistory ? HistoryKind.ACCEPT_HISTORY : HistoryKind.REBUILD;
      case DELETE_ZONE -> HistoryKind.DELETE_ZONE;
      case UNKNOWN -> throw new IllegalArgumentException("No write makes change=" + change);
    };
  }

  private static long getRestoredVersion(WriteRequest request) {
    return switch (request) {
      case Revert revert -> revert.version();
      case RollBack rollback -> rollback.version() - 1;
      case SwitchGeneration switching when switching.differences() != null ->
          switching.differences().revertedVersion();
      default -> 0;
    };
  }

  private static @Nullable ChangeCounts findCounts(
      WriteRequest request, Zone zone, WorkingSet rows) {
    if (request instanceof RollBack) {
      return countRollback(zone.generation(), rows);
    }
    return request instanceof SwitchGeneration switching && switching.differences() != null
        ? switching.differences().counts()
        : null;
  }

  /** Inverts the counts of the undone change, corrected for the RRsets that were edited since. */
  private static @Nullable ChangeCounts countRollback(long pointGeneration, WorkingSet rows) {
    HistoryRows.CountedChanges undone = rows.getHistory().findCountedChanges();
    if (undone == null) {
      return null;
    }
    NetChanges counted = new NetChanges();
    NetChanges actual = new NetChanges();
    for (RRsetChange edit : undone.laterChanges().getAll()) {
      NameAddress address = new NameAddress(pointGeneration, edit.name());
      if (!rows.hasName(address)) {
        return null;
      }
      RRset restored = rows.getRRsets(address).get(edit.type());
      counted.replaceChange(new RRsetChange(edit.name(), edit.type(), edit.before(), restored));
      actual.replaceChange(new RRsetChange(edit.name(), edit.type(), edit.after(), restored));
    }
    ChangeCounts obsolete = ChangeCounts.countChanges(counted.listDifferences());
    ChangeCounts current = ChangeCounts.countChanges(actual.listDifferences());
    return new ChangeCounts(
        undone.counts().removed() - obsolete.added() + current.added(),
        undone.counts().changed() - obsolete.changed() + current.changed(),
        undone.counts().added() - obsolete.removed() + current.removed());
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

  /** Returns the differences between the live generation and its replacement, if they are known. */
  private static @Nullable List<RRsetChange> listReplacedRRsets(
      WriteRequest request, WorkingSet rows) {
    if (request instanceof SwitchGeneration switching && switching.job() != null) {
      // The job's last round has left out the kept edits.
      return switching.differences() == null ? null : switching.differences().rrsets();
    }
    NetChanges recent = rows.getHistory().findRecentChanges();
    if (recent == null) {
      return null;
    }
    if (!(request instanceof SwitchGeneration switching)) {
      return Lists.transform(recent.listDifferences(), RRsetChange::invert);
    }
    NetChanges differences = new NetChanges();
    differences.addChanges(requireNonNull(requireNonNull(switching.differences()).rrsets()));
    for (RRsetChange edit : recent.getAll()) {
      NameAddress address = new NameAddress(switching.generation(), edit.name());
      if (!rows.hasName(address)) {
        return null;
      }
      differences.replaceChange(
          new RRsetChange(
              edit.name(), edit.type(), edit.after(), rows.getRRsets(address).get(edit.type())));
    }
    return differences.listDifferences();
  }
}
