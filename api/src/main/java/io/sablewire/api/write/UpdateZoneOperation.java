package io.sablewire.api.write;

import io.sablewire.api.write.WriteRequest.UpdateZone;
import io.sablewire.core.model.Change.Kind;
import io.sablewire.zonedb.write.LockRequest;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.ZoneRow;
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
  WriteResult computeResult(WorkingSet rows) {
    ResultFactory results = new ResultFactory(rows);
    ZoneRow row = results.getZone(request.target());
    return results.updateZone(
        row,
        request.status() == null ? Kind.UPDATE_SETTINGS : Kind.UPDATE_STATUS,
        Objects.requireNonNullElse(request.status(), row.zone().status()),
        request.settings());
  }
}
