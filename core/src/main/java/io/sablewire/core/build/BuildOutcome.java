package io.sablewire.core.build;

import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;

/** The result of building one domain. */
public sealed interface BuildOutcome {
  /** A batch to append to the edge log. */
  record Built(EdgeBatch batch, long rowsRead) implements BuildOutcome {}

  /** There is nothing to write on top of {@code state}. */
  record Unchanged(DomainState state) implements BuildOutcome {}

  /** The snapshot may be behind the store or the events. Read the store, and then the primary. */
  record Lagging() implements BuildOutcome {}

  /** The build needs the next {@link BuildMode}, or a store that holds all earlier batches. */
  record NeedsIsolation() implements BuildOutcome {}

  /** The domain's data cannot be read or compiled. */
  record Failed(RuntimeException cause) implements BuildOutcome {}
}
