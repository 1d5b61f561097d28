package io.sablewire.edge.replica;

import io.sablewire.store.proto.LogFormat.Batch;
import java.util.List;

/**
 * Batches that an ancestor accepted at {@code position}, which a lagging node applies before the
 * frames that precede them. For each domain they are all of its accepted batches there, or none.
 */
public record PriorityBatches(long position, List<Batch> batches) {}
