package io.sablewire.edge.replica;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.BatchGuard;
import io.sablewire.core.store.BuildRecord;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Mutation;
import io.sablewire.store.format.FormatException;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.LogFormat.Batch;
import io.sablewire.store.proto.LogFormat.State;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Guards batches of one log position, and adds the accepted ones to a write batch. It must get all
 * of a domain's batches at that position, or none.
 */
final class BatchGroup {
  private static final Logger LOG = LoggerFactory.getLogger(BatchGroup.class);

  final WriteBatchEncoder writes;
  final Map<DnsName, DomainState> acceptedStates = new HashMap<>();
  final List<Batch> acceptedBatches = new ArrayList<>();
  final Multiset<ScopeKind> newBuilds = EnumMultiset.create(ScopeKind.class);
  int rejectedCount;
  int malformedCount;

  private final List<List<Mutation>> batchMutations = new ArrayList<>();
  private final List<Mutation> cachedKeyMutations = new ArrayList<>();
  private final Replica replica;
  private final ReplicaSnapshot snapshot;
  private final Map<DnsName, DomainState> uncommittedStates;
  private final long position;

  /** {@code uncommittedStates} are those between {@code snapshot} and {@code position}. */
  BatchGroup(
      Replica replica,
      ReplicaSnapshot snapshot,
      Map<DnsName, DomainState> uncommittedStates,
      long position,
      WriteBatchEncoder writes) {
    this.replica = replica;
    this.snapshot = snapshot;
    this.uncommittedStates = uncommittedStates;
    this.position = position;
    this.writes = writes;
  }

  void addBatches(List<Batch> messages) {
    for (Batch message : messages) {
      try {
        addBatch(message);
      } catch (FormatException e) {
        if (malformedCount++ == 0) {
          LOG.warn("Skipping a batch at position={}: {}", position, e.getMessage());
        }
      }
    }
  }

  /** Must follow the previous commit, and precede the write of {@link #writes}. */
  void invalidateQueryCache() {
    ReplicaSnapshot current = replica.getWriterSnapshot();
    current.queryCache.recordWrites(
        current, batchMutations, cachedKeyMutations, acceptedStates.keySet());
  }

  private void addBatch(Batch message) {
    EdgeBatch batch = StoreCodec.decodeBatch(message);
    DnsName domain = batch.domain();
    DomainState current = acceptedStates.getOrDefault(domain, uncommittedStates.get(domain));
    if (current == null) {
      State stored = snapshot.readState(domain);
      if (stored.getPosition() >= position) {
        // The domain is ahead of the cursor. Its newer state could accept a rejected batch.
        return;
      }
      current = StoreCodec.decodeState(stored);
    }
    if (!BatchGuard.accepts(current, batch)) {
      rejectedCount++;
      return;
    }
    for (Mutation mutation : batch.mutations()) {
      if (QueryCache.isAffectedBy(mutation)) {
        cachedKeyMutations.add(mutation);
      }
      switch (mutation) {
        case Mutation.Put put -> writes.addPut(put.key().array(), put.value().array());
        case Mutation.Delete delete -> writes.addDelete(delete.key().array());
        case Mutation.DeleteRange(KeyRange range) ->
            writes.addDeleteRange(range.from().array(), range.to().array());
      }
    }
    DomainState state = batch.state();
    writes.addPut(
        ReplicaKeys.getStateKey(domain).array(),
        StoreCodec.encodeState(state).toBuilder().setPosition(position).build().toByteArray());
    if (state.hasOpenWork() && !current.hasOpenWork()) {
      writes.addPut(ReplicaKeys.getOpenWorkKey(domain).array(), new byte[0]);
    } else if (current.hasOpenWork() && !state.hasOpenWork()) {
      writes.addDelete(ReplicaKeys.getOpenWorkKey(domain).array());
    }
    for (BuildRecord build : batch.builds()) {
      if (build.sequence() == state.sequence()) {
        newBuilds.add(build.scope());
      }
      writes.addPut(
          replica.builds.getID(),
          ReplicaKeys.getBuildKey(build.zoneId(), build.sequence()),
          StoreCodec.encodeBuild(build).toByteArray());
    }
    acceptedStates.put(domain, state);
    acceptedBatches.add(message);
    batchMutations.add(batch.mutations());
  }
}
