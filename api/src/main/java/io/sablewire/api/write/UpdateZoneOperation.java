package io.sablewire.api.write;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.api.write.WriteRequest.UpdateZone;
import io.sablewire.core.model.Change.Kind;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.write.LockRequest;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.WriteTransaction;
import io.sablewire.zonedb.write.ZoneRow;
import java.sql.SQLException;
import java.util.Objects;

/** Changes a zone's settings or status. */
final class UpdateZoneOperation extends WriteOperation<UpdateZone> {
  UpdateZoneOperation(UpdateZone request) {
    super(request);
  }

  @Override
  void addLocks(LockRequest locks) {
    if (request.status() != null) {
      locks.statusZoneIds().add(request.target().zoneId());
    }
  }

  @Override
  boolean needsOwnTransaction() {
    return followsAliasScan();
  }

  private boolean followsAliasScan() {
    return request.settings().has(AliasPolicy.SCANNED_VERSION_MEMBER);
  }

  @Override
  void readHistory(WorkingSet rows, Zone zone, WriteTransaction transaction) throws SQLException {
    long scannedVersion = request.settings().path(AliasPolicy.SCANNED_VERSION_MEMBER).asLong(-1);
    if (scannedVersion >= 0) {
      rows.getHistory().readRecentChanges(transaction, zone.id(), scannedVersion);
    }
  }

  @Override
  WriteResult computeResult(WorkingSet rows) {
    ResultFactory results = new ResultFactory(rows);
    ZoneRow row = results.getZone(request.target());
    ObjectNode patch = request.settings();
    WriteResult result =
        results.updateZone(
            row,
            request.status() == null ? Kind.UPDATE_SETTINGS : Kind.UPDATE_STATUS,
            Objects.requireNonNullElse(request.status(), row.zone().status()),
            followsAliasScan()
                ? patch.deepCopy().without(AliasPolicy.SCANNED_VERSION_MEMBER)
                : patch);
    if (followsAliasScan()) {
      AliasPolicy.checkChangesSinceScan(row.zone(), rows.getHistory().findRecentChanges());
    }
    return result;
  }
}
