package io.sablewire.edge.replica;

import com.google.common.collect.Multiset;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.DomainState;
import io.sablewire.store.proto.LogFormat.Batch;
import io.sablewire.store.proto.LogFormat.LogRecord;
import java.util.Collection;
import java.util.List;

/**
 * The outcome of one frame.
 *
 * @param states the new state of each domain with an accepted batch
 * @param newBuilds the scopes of the builds that the accepted batches began
 */
public record AppliedFrame(
    LogRecord record,
    Collection<DomainState> states,
    Multiset<ScopeKind> newBuilds,
    List<Batch> acceptedBatches,
    int rejectedCount,
    int malformedCount) {
  public int acceptedCount() {
    return acceptedBatches.size();
  }

  /** Returns the number of puts, deletes and range deletes of the accepted batches. */
  public long keyCount() {
    return acceptedBatches.stream().mapToLong(Batch::getWritesCount).sum();
  }
}
