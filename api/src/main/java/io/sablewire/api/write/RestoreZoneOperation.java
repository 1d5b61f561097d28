package io.sablewire.api.write;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.collect.Lists;
import io.sablewire.api.limits.QuotaCheck;
import io.sablewire.api.write.WriteRequest.CreateZone;
import io.sablewire.api.write.WriteRequest.RestoreZone;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.Change.Kind;
import io.sablewire.core.model.SecondarySettings;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.write.LockRequest;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.WriteTransaction;
import io.sablewire.zonedb.write.ZoneRow;
import java.sql.SQLException;
import java.util.List;

/** Creates the successor of a deleted zone from its rollback point. */
final class RestoreZoneOperation extends WriteOperation<RestoreZone> {
  RestoreZoneOperation(RestoreZone request) {
    super(request);
  }

  private RollbackTarget getTarget() {
    return new RollbackTarget(
        request.target().zoneId(), request.version(), request.skipsRecordIds());
  }

  @Override
  void addLocks(LockRequest locks) {
    getTarget().addLocks(locks);
    locks.domains().add(request.domain());
  }

  @Override
  void readHistory(WorkingSet rows, Zone zone, WriteTransaction transaction) throws SQLException {
    WorkingSet.RollbackPoint point = rows.findRollbackPoint(zone.id(), request.version());
    if (point != null) {
      rows.getHistory().readDeletedRRsets(transaction, point.generation());
    }
  }

  /**
   * Builders take a deletion as final, so the records get a new zone: a creation, an import and
   * perhaps an activation. Nothing can refuse the request once the creation is stored.
   */
  @Override
  WriteResult executeWrite(WorkingSet rows, QuotaCheck quotas) {
    ResultFactory results = new ResultFactory(rows);
    ZoneRow deleted = results.getDeletedZone(request.target());
    Zone zone = deleted.zone();
    WorkingSet.RollbackPoint point = getTarget().getPoint(rows);
    WriteResult creation =
        new CreateZoneOperation(
                new CreateZone(
                    zone.domain(),
                    deleted.account(),
                    ZoneStatus.PENDING,
                    zone.settings().toStoredJson()))
            .computeResult(rows);
    boolean becomesOwner =
        request.restoresStatus()
            && zone.status().isOwner()
            && Ownership.findHiddenOwner(rows, zone, deleted.account()) == null;

    // The deletion's own point has the records that the settings were valid with.
    AliasPolicy.checkRollback(
        deleted.withGeneration(point.generation(), point.rrsetCount()).zone(),
        request.isScannedForAlias() || request.version() == deleted.version());
    quotas.admitWrite(
        request,
        () ->
            rows.computeUsageChange(
                requireNonNull(creation.row())
                    .withGeneration(point.generation(), point.rrsetCount()),
                List.of()));
    getTarget().checkRecordIdCount(rows);
    if (request.skipsRecordIds()) {
      rows.skipRecordIds(creation.zone().id());
    }
    storeResult(rows, creation, 0);
    // The deleted zone's secondaries must take the restored one as newer.
    rows.putZone(requireNonNull(creation.row()).withSerial(zone.serial()));
    rows.attachRollbackPoint(point);
    rows.moveRecordIds(zone.id(), creation.zone().id());
    List<Change> precedingChanges = Lists.newArrayList(creation.change());
    ZoneRow created = requireNonNull(creation.row());
    // A deletion's point has the records of the last transfer, whose serial and expiry still apply.
    WriteResult result =
        request.version() == deleted.version() && SecondarySettings.isTransferred(zone.settings())
            ? results.updateZone(
                created.withGeneration(point.generation(), point.rrsetCount()),
                Kind.IMPORT,
                created.zone().status(),
                JsonNodeFactory.instance.objectNode())
            : RollbackTarget.createResult(rows, created, point);
    storeResult(rows, result, request.version());
    if (becomesOwner) {
      precedingChanges.add(result.change());
      result =
          results.createResult(
              requireNonNull(result.row()).withState(zone.status(), result.zone().settings()),
              Kind.UPDATE_STATUS);
      storeResult(rows, result, 0);
    }
    storeRequestId(rows, result.change());
    return new WriteResult(result.change(), result.row(), List.of(), precedingChanges);
  }

  @Override
  WriteResult computeResult(WorkingSet rows) {
    throw new IllegalArgumentException("RestoreZone has no dry run");
  }
}
