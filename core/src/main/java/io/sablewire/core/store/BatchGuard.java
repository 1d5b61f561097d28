package io.sablewire.core.store;

/** The rule by which every edge node accepts or rejects a batch. */
public final class BatchGuard {
  private BatchGuard() {}

  /**
   * A batch is a diff, so it is valid only on the exact state that it was computed from. A version
   * comparison is not enough: after a, b, a, a diff against the first state is empty and would
   * leave b.
   */
  public static boolean accepts(DomainState current, EdgeBatch batch) {
    return accepts(current.batchId(), current.version().number(), batch);
  }

  public static boolean accepts(long currentBatchId, long currentVersion, EdgeBatch batch) {
    return batch.parentBatchId() == currentBatchId
        && batch.state().version().number() >= currentVersion;
  }
}
