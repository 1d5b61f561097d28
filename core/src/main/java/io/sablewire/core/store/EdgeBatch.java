package io.sablewire.core.store;

import io.sablewire.core.model.DnsName;
import java.util.List;

/** An atomic write to one domain. It applies only on top of the batch {@code parentBatchId}. */
public record EdgeBatch(
    long parentBatchId, DomainState state, List<Mutation> mutations, List<BuildRecord> builds) {
  public EdgeBatch {
    mutations = List.copyOf(mutations);
    builds = List.copyOf(builds);
  }

  public DnsName domain() {
    return state.domain();
  }

  public long batchId() {
    return state.batchId();
  }
}
