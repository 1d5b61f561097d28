package io.sablewire.api.write;

import io.sablewire.api.write.WriteRequest.Rebuild;
import io.sablewire.core.model.Change.Kind;
import io.sablewire.zonedb.write.WorkingSet;

/** Appends a change that requests a full build. */
final class RebuildOperation extends WriteOperation<Rebuild> {
  RebuildOperation(Rebuild request) {
    super(request);
  }

  @Override
  WriteResult computeResult(WorkingSet rows) {
    ResultFactory results = new ResultFactory(rows);
    return results.createResult(results.getZone(request.target()), Kind.REBUILD);
  }
}
