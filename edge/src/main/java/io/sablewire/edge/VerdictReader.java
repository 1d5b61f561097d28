package io.sablewire.edge;

import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.NotServingException;
import io.sablewire.edge.replica.ReplicaSnapshot;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.proto.StoreRpc.AppendReply;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Tells whether the guard accepted all batches of an append. It did if the replica rejected none
 * between the append's arrival and its position. Thread-safe.
 */
record VerdictReader(EdgeStore store) {
  /** Below the time after which a builder probes other roots. */
  private static final Duration APPLY_TIMEOUT = Timeouts.scaleMillis(200);

  /**
   * Passes {@code reply} to {@code consumer} once its position is applied, or without a verdict
   * after a timeout.
   *
   * @param before the replica's position before the append began
   */
  void addVerdict(
      AppendReply.Builder reply, AppliedPosition before, Consumer<AppendReply> consumer) {
    long startNanos = System.nanoTime();
    Runnable sendReply =
        () ->
            consumer.accept(
                reply
                    .setIsAccepted(isAccepted(before, reply.getPosition()))
                    .setLogId(before.getLogId())
                    .setApplyMicros(
                        (int) TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos))
                    .build());
    if (store.isReady() && store.getCursor().position() < reply.getPosition()) {
      var _ = store.awaitPosition(reply.getPosition(), APPLY_TIMEOUT).thenRun(sendReply);
    } else {
      sendReply.run();
    }
  }

  private boolean isAccepted(AppliedPosition before, long position) {
    try (ReplicaSnapshot snapshot = store.openSnapshot()) {
      return snapshot.getLogId() == before.getLogId()
          && isRangeAccepted(
              snapshot.getLastRejectionPosition(),
              snapshot.getCursor().position(),
              before.getPosition(),
              position);
    } catch (NotServingException _) {
      return false;
    }
  }

  /** An append at or below {@code positionBefore} went to a log that has lost applied records. */
  static boolean isRangeAccepted(
      long lastRejectionPosition, long appliedPosition, long positionBefore, long appendPosition) {
    return lastRejectionPosition <= positionBefore
        && positionBefore < appendPosition
        && appendPosition <= appliedPosition;
  }
}
