package io.sablewire.core.queue;

import io.sablewire.core.model.Charge;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Mutation;

/**
 * The unit of cost in admission, in build groups and in the edge log: a weight of 1 is one key or
 * 256 bytes of values. See journal/fairness.md.
 */
public final class Weights {
  static final int BYTES_PER_UNIT = 256;

  private Weights() {}

  /** Returns the weight that a change is expected to have, which is at least 1. */
  public static int weighCharge(Charge charge) {
    return Math.max(1, charge.nameCount()) + charge.valueBytes() / BYTES_PER_UNIT;
  }

  public static int weighBatch(EdgeBatch batch) {
    int weight = 0;
    for (Mutation mutation : batch.mutations()) {
      weight += 1 + (int) (mutation.getSizeBytes() / BYTES_PER_UNIT);
    }
    return weight;
  }
}
