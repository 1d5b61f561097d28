package io.sablewire.builder;

import io.sablewire.core.store.EdgeBatch;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps a pipelined batch behind its parent, which another worker may still be encoding. A batch
 * that overtook its parent would be rejected and built again. Thread-safe.
 */
final class AppendOrder {
  private final Set<Long> unappendedBatchIds = new HashSet<>();

  /** Must be called before a build on top of {@code batches} can start. */
  synchronized void addBatches(List<EdgeBatch> batches) {
    batches.forEach(batch -> unappendedBatchIds.add(batch.batchId()));
  }

  /** Parents were added earlier than their children, so waits cannot form a cycle. */
  synchronized void awaitParents(List<EdgeBatch> batches) throws InterruptedException {
    while (batches.stream().anyMatch(batch -> unappendedBatchIds.contains(batch.parentBatchId()))) {
      wait();
    }
  }

  synchronized void removeBatches(List<EdgeBatch> batches) {
    batches.forEach(batch -> unappendedBatchIds.remove(batch.batchId()));
    notifyAll();
  }
}
