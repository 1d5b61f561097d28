package io.sablewire.api.write;

import io.sablewire.api.write.WriteRequest.DeleteZone;
import io.sablewire.core.model.Change.Kind;
import io.sablewire.zonedb.write.WorkingSet;

/** Turns a zone into a tombstone, and ends its import. */
final class DeleteZoneOperation extends WriteOperation<DeleteZone> {
  DeleteZoneOperation(DeleteZone request) {
    super(request);
  }

  @Override
  WriteResult computeResult(WorkingSet rows) {
    ResultFactory results = new ResultFactory(rows);
    return results.createResult(results.getZone(request.target()).toTombstone(), Kind.DELETE_ZONE);
  }

  @Override
  void applyEffects(WorkingSet rows, WriteResult result) {
    rows.getImportJobs()
        .failZoneJob(request.target().zoneId(), 404, "The zone was deleted during the import");
  }
}
