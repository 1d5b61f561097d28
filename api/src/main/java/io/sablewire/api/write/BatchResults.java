package io.sablewire.api.write;

import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteRequest.DryRun;
import io.sablewire.changelog.ChangePublisher;
import io.sablewire.core.model.Change;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The outcomes of a transaction's writes, which are reported only after its commit. */
final class BatchResults {
  private final Map<PendingWrite, WriteResult> saved = new LinkedHashMap<>();
  private final List<Runnable> unsavedReplies = new ArrayList<>();

  void executeWrite(PendingWrite write, RequestExecutor executor) {
    try {
      WriteResult result =
          write.uncertainResult != null
              ? write.uncertainResult
              : executor.executeRequest(write.request);
      if (write.request instanceof DryRun) {
        unsavedReplies.add(() -> write.future.complete(result));
      } else {
        saved.put(write, result);
      }
    } catch (RuntimeException e) {
      unsavedReplies.add(() -> write.future.completeExceptionally(e));
    }
  }

  /** Call it before the COMMIT, which may take effect without a reply. */
  void markUncertain() {
    saved.forEach((write, result) -> write.uncertainResult = result);
  }

  int getSavedCount() {
    return saved.size();
  }

  /** Publishes the committed changes, and answers each write when the change log has its event. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback completes the write's future.
  void publishResults(ChangePublisher publisher, WriteMetrics metrics) {
    long commitNanos = System.nanoTime();
    List<Change> changes = new ArrayList<>(saved.size());
    for (WriteResult result : saved.values()) {
      changes.addAll(result.precedingChanges());
      changes.add(result.createEvent());
    }
    List<CompletableFuture<Void>> acknowledgements = publisher.publishChanges(changes);
    int index = 0;
    for (Map.Entry<PendingWrite, WriteResult> entry : saved.entrySet()) {
      PendingWrite write = entry.getKey();
      WriteResult result = entry.getValue();
      // A build of the last change includes the preceding ones.
      index += result.precedingChanges().size();
      acknowledgements
          .get(index++)
          .whenComplete(
              (_, error) -> {
                metrics.publish.recordSince(commitNanos);
                if (error == null) {
                  write.future.complete(result);
                } else {
                  write.fail(Reason.OUTCOME_UNKNOWN, "The change log is unavailable", error);
                }
              });
    }
    // Only now: a refusal may depend on an earlier write of this transaction.
    unsavedReplies.forEach(Runnable::run);
  }
}
