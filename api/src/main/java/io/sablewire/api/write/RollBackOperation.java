package io.sablewire.api.write;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.api.write.WriteRequest.RollBack;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.history.ChangeCounts;
import io.sablewire.zonedb.history.NetChanges;
import io.sablewire.zonedb.history.RRsetChange;
import io.sablewire.zonedb.write.HistoryRows;
import io.sablewire.zonedb.write.LockRequest;
import io.sablewire.zonedb.write.NameAddress;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.WriteTransaction;
import io.sablewire.zonedb.write.ZoneRow;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Makes a rollback point the zone's live generation. */
final class RollBackOperation extends WriteOperation<RollBack> {
  RollBackOperation(RollBack request) {
    super(request);
  }

  private RollbackTarget getTarget() {
    return new RollbackTarget(
        request.target().zoneId(), request.version(), request.skipsRecordIds());
  }

  @Override
  void addLocks(LockRequest locks) {
    getTarget().addLocks(locks);
    locks.jobs().add(JobCommit.createQuery(request.target().zoneId(), request.job()));
  }

  @Override
  void readHistory(WorkingSet rows, Zone zone, WriteTransaction transaction) throws SQLException {
    WorkingSet.RollbackPoint point = rows.findRollbackPoint(zone.id(), request.version());
    if (point == null) {
      return;
    }
    HistoryRows history = rows.getHistory();
    history.readRecentChanges(transaction, zone.id(), request.version() - 1);
    if (history.findRecentChanges() == null) {
      history.compareGenerations(transaction, point.generation(), zone.generation());
    }
    HistoryRows.CountedChanges counted = history.findCountedChanges();
    if (history.findRecentChanges() == null && counted != null) {
      HistoryRecorder.readEditedNames(point.generation(), counted.laterChanges(), transaction);
    }
  }

  @Override
  WriteResult computeResult(WorkingSet rows) {
    ZoneRow row = new ResultFactory(rows).getZone(request.target());
    WorkingSet.RollbackPoint point = getTarget().getPoint(rows);
    ObjectNode patch =
        PresignedPolicy.resolveUndoPatch(
            row.zone().settings(), RollbackTarget.parseUndoPatch(point));
    WriteResult result = RollbackTarget.createResult(rows, row, point, patch);
    JobCommit.checkJob(rows, request.target().zoneId(), request.job());
    getTarget().checkRecordIdCount(rows);
    AliasPolicy.checkRollback(result.zone(), request.isScannedForAlias());
    return result;
  }

  @Override
  void applyEffects(WorkingSet rows, WriteResult result) {
    JobCommit.endJob(rows, request.job(), result.change(), null);
    rows.attachRollbackPoint(getTarget().getPoint(rows));
    if (request.skipsRecordIds()) {
      rows.skipRecordIds(request.target().zoneId());
    }
  }

  @Override
  long getUndoneVersion() {
    return request.version();
  }

  @Override
  long getRestoredVersion() {
    return request.version() - 1;
  }

  /** Inverts the counts of the undone change, corrected for the RRsets that were edited since. */
  @Override
  @Nullable ChangeCounts countReplacedRRsets(WorkingSet rows, long newGeneration) {
    HistoryRows.CountedChanges undone = rows.getHistory().findCountedChanges();
    if (undone == null) {
      return null;
    }
    NetChanges counted = new NetChanges();
    NetChanges actual = new NetChanges();
    for (RRsetChange edit : undone.laterChanges().getAll()) {
      NameAddress address = new NameAddress(newGeneration, edit.name());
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
}
