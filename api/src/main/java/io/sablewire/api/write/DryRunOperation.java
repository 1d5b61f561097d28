package io.sablewire.api.write;

import io.sablewire.api.limits.QuotaCheck;
import io.sablewire.api.write.WriteRequest.DryRun;
import io.sablewire.core.model.DnsName;
import io.sablewire.zonedb.query.TokenScope;
import io.sablewire.zonedb.write.WorkingSet;
import java.util.Collection;

/** Validates another request, and stores nothing. */
final class DryRunOperation extends WriteOperation<DryRun> {
  private final WriteOperation<?> operation;

  DryRunOperation(DryRun request) {
    super(request);
    operation = create(request.request());
  }

  @Override
  Collection<DnsName> listNames() {
    return operation.listNames();
  }

  @Override
  long countDataBytes() {
    return operation.countDataBytes();
  }

  @Override
  void checkScope(TokenScope scope) {
    operation.checkScope(scope);
  }

  @Override
  WriteResult executeWrite(WorkingSet rows, QuotaCheck quotas) {
    return validateWrite(rows, quotas);
  }

  @Override
  WriteResult computeResult(WorkingSet rows) {
    return operation.computeResult(rows);
  }
}
