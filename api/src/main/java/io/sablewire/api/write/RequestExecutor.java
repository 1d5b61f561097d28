package io.sablewire.api.write;

import static java.util.Objects.requireNonNull;

import io.sablewire.api.limits.QuotaCheck;
import io.sablewire.api.limits.QuotaTracker;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.DryRun;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.zonedb.query.TokenScope;
import io.sablewire.zonedb.write.RequestId;
import io.sablewire.zonedb.write.WorkingSet;
import io.sablewire.zonedb.write.WorkingSet.SavedRequest;
import io.sablewire.zonedb.write.ZoneRow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies the requests of one transaction to its working set, each at most once. Does no I/O. */
final class RequestExecutor {
  private final WorkingSet rows;
  private final QuotaCheck quotas;
  private final OvertakeDetector.@Nullable Check overtakes;

  /** Creates an executor for requests of the operator, to which no quota applies. */
  RequestExecutor(WorkingSet rows) {
    this(rows, new QuotaCheck(new QuotaTracker(), 0), null);
  }

  RequestExecutor(WorkingSet rows, QuotaCheck quotas, OvertakeDetector.@Nullable Check overtakes) {
    this.overtakes = overtakes;
    this.quotas = quotas;
    this.rows = rows;
  }

  /** Returns the saved request with the id of {@code request}, whose reply no check may prevent. */
  static @Nullable SavedRequest findOriginal(WriteRequest request, WorkingSet rows) {
    RequestId requestId = request.guard().requestId();
    return requestId == null || request instanceof DryRun
        ? null
        : rows.findSavedRequest(requestId.id());
  }

  /** Executes a request whose domain is locked and whose names are read, unless it is a copy. */
  WriteResult executeRequest(WriteRequest request) {
    WriteOperation<?> operation = WriteOperation.create(request);
    SavedRequest saved = findOriginal(request, rows);
    if (saved != null) {
      return replayResult(operation, requireNonNull(request.guard().requestId()), saved);
    }
    TokenScope scope = request.guard().credential().getScope();
    if (scope.limitsRRsets()) {
      operation.checkScope(scope);
    }
    if (overtakes != null) {
      overtakes.checkRequest(request, rows);
    }
    try {
      WriteResult result = operation.executeWrite(rows, quotas);
      if (overtakes != null && !(request instanceof DryRun)) {
        overtakes.recordResult(result);
      }
      return result;
    } catch (InvalidInputException e) {
      throw new WriteException(Reason.INVALID, String.valueOf(e.getMessage()), e);
    }
  }

  /** Returns the original change with the zone's current row. */
  private WriteResult replayResult(
      WriteOperation<?> operation, RequestId requestId, SavedRequest saved) {
    Change change = saved.change();
    if (!requestId.matchesFingerprint(saved.fingerprint())) {
      throw new WriteException(
          Reason.INVALID,
          "The Idempotency-Key belongs to a different request, which was saved as version %d"
              .formatted(change.version().number()));
    }
    ZoneRow row = requireNonNull(rows.findZone(change.zoneId()));
    operation.discardCopy(rows, change);
    return new WriteResult(change, row.withVersion(change.version().number()), List.of());
  }
}
