package io.sablewire.api.write;

import io.sablewire.api.overload.Cost;
import io.sablewire.api.overload.Flow;
import io.sablewire.api.write.WriteException.Reason;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A request between admission and its reply. The queue hands it to one thread at a time. */
final class PendingWrite {
  /** A write that takes this long runs alone in its next attempt. */
  static final long SLOW_WRITE_NANOS = Duration.ofMillis(250).toNanos();

  /** The memory that a request holds besides its data, its HTTP exchange included. */
  private static final int REQUEST_OVERHEAD_BYTES = 2048;

  private static final int NAME_OVERHEAD_BYTES = 256;
  private static final String NOTHING_CHANGED = "; nothing changed";
  private static final String ATTEMPT_NOT_SAVED = "; this attempt was not saved";

  final WriteRequest request;
  final WriteOperation<?> operation;
  final Flow flow;
  final Cost cost;
  final long submitNanos = System.nanoTime();
  final long arrivalNanos;
  final CompletableFuture<WriteResult> future = new CompletableFuture<>();

  /** The result in a transaction whose COMMIT got no reply, until a later one has checked it. */
  @Nullable WriteResult uncertainResult;

  /** Whether the request needs a transaction of its own. */
  boolean isIsolated;

  /** Whether the request needs the extended idle timeout. */
  boolean isSlow;

  /** Whether an attempt found the domain locked. */
  boolean isBlocked;

  /** Whether attempts lock the ancestors. A status change first checks that there is no owner. */
  boolean locksAncestors;

  /** Whether the next attempt waits for the exclusive owner lock, which the last did not get. */
  boolean awaitsOwnerLock;

  PendingWrite(WriteRequest request) {
    this.request = request;
    operation = WriteOperation.create(request);
    arrivalNanos = request.guard().resolveArrivalNanos();
    flow = request.getFlow();
    locksAncestors =
        request.isUnconfirmedActivation() && !(request instanceof WriteRequest.UpdateZone);
    long nameCount = operation.listNames().size();
    cost =
        new Cost(
            Math.max(1, nameCount),
            REQUEST_OVERHEAD_BYTES + nameCount * NAME_OVERHEAD_BYTES + operation.countDataBytes());
    isIsolated = operation.needsOwnTransaction();
  }

  void markSlow() {
    isSlow = true;
    isIsolated = true;
  }

  /** Fails the request, with {@code OUTCOME_UNKNOWN} if an earlier attempt may have committed. */
  void fail(Reason reason, String message, @Nullable Throwable cause) {
    String outcome =
        request.guard().requestId() == null && !operation.isSignedUpdate()
            ? NOTHING_CHANGED
            : ATTEMPT_NOT_SAVED;
    future.completeExceptionally(
        uncertainResult == null
            ? new WriteException(reason, message + outcome, cause)
            : new WriteException(
                Reason.OUTCOME_UNKNOWN, message + "; the write may have taken effect", cause));
  }

  /** Fails a request whose idempotency key, if any, was found unused under the domain lock. */
  void refuse(Reason reason, String message) {
    future.completeExceptionally(
        new WriteException(
            reason, message + (operation.isSignedUpdate() ? ATTEMPT_NOT_SAVED : NOTHING_CHANGED)));
  }
}
