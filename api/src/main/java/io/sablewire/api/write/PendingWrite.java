package io.sablewire.api.write;

import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.AcceptHistory;
import io.sablewire.api.write.WriteRequest.CreateZone;
import io.sablewire.api.write.WriteRequest.DryRun;
import io.sablewire.api.write.WriteRequest.EditNames;
import io.sablewire.api.write.WriteRequest.PatchRRsets;
import io.sablewire.api.write.WriteRequest.RRsetPatch;
import io.sablewire.api.write.WriteRequest.ZoneWrite;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A request between admission and its reply. The queue hands it to one thread at a time. */
final class PendingWrite {
  /** The account of an operator's writes. No real account has an empty name. */
  private static final String OPERATOR = "";

  /** The memory that a request holds besides its data, its HTTP exchange included. */
  private static final int REQUEST_OVERHEAD_BYTES = 2048;

  private static final int NAME_OVERHEAD_BYTES = 256;

  /** The writes of one account to one zone id or domain name. They execute in order. */
  record Flow(String account, Object target) {
    static Flow of(WriteRequest request) {
      return switch (request) {
        case ZoneWrite write ->
            new Flow(
                Objects.requireNonNullElse(write.target().account(), OPERATOR),
                write.target().zoneId());
        case CreateZone create -> new Flow(create.account(), create.domain());
        case AcceptHistory accept -> new Flow(OPERATOR, accept.domain());
      };
    }
  }

  /** An amount of work: one event for each name or, if there is none, for the request. */
  record Cost(long eventCount, long byteCount) {
    static final Cost ZERO = new Cost(0, 0);

    Cost add(Cost other) {
      return new Cost(eventCount + other.eventCount, byteCount + other.byteCount);
    }

    Cost subtract(Cost other) {
      return new Cost(eventCount - other.eventCount, byteCount - other.byteCount);
    }

    boolean fitsWithin(Cost limit) {
      return eventCount <= limit.eventCount && byteCount <= limit.byteCount;
    }
  }

  final WriteRequest request;
  final Flow flow;
  final Cost cost;
  final long submitNanos = System.nanoTime();
  final long arrivalNanos;
  final CompletableFuture<WriteResult> future = new CompletableFuture<>();

  /** The result in a transaction whose COMMIT got no reply, until a later one has checked it. */
  @Nullable WriteResult uncertainResult;

  /** Whether the request needs a transaction of its own. */
  boolean isIsolated;

  /** Whether an attempt found the domain locked. */
  boolean isBlocked;

  PendingWrite(WriteRequest request) {
    this(request, System.nanoTime());
  }

  PendingWrite(WriteRequest request, long arrivalNanos) {
    this.request = request;
    this.arrivalNanos = arrivalNanos;
    flow = Flow.of(request);
    long nameCount = RequestExecutor.getNames(request).size();
    cost =
        new Cost(
            Math.max(1, nameCount),
            REQUEST_OVERHEAD_BYTES + nameCount * NAME_OVERHEAD_BYTES + countDataBytes(request));
    // A batch reads names before it executes requests, so a generation switch cannot share one.
    isIsolated = request instanceof WriteRequest.SwitchGeneration;
  }

  private static long countDataBytes(WriteRequest request) {
    long byteCount = 0;
    if (request instanceof PatchRRsets patches) {
      for (RRsetPatch patch : patches.patches()) {
        byteCount += patch.rrset() == null ? 0 : patch.rrset().encodedRdata().length();
      }
    } else if (request instanceof EditNames edit) {
      byteCount = edit.requestBytes();
    } else if (request instanceof DryRun dryRun) {
      byteCount = countDataBytes(dryRun.request());
    }
    return byteCount;
  }

  /** Fails the request, with {@code OUTCOME_UNKNOWN} if an earlier attempt may have committed. */
  void fail(Reason reason, String message, @Nullable Throwable cause) {
    future.completeExceptionally(
        uncertainResult == null
            ? new WriteException(reason, message + "; nothing changed", cause)
            : new WriteException(
                Reason.OUTCOME_UNKNOWN, message + "; the write may have taken effect", cause));
  }
}
