package io.sablewire.edge.replica;

import com.google.common.collect.Collections2;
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
import io.sablewire.edge.replica.Verdict.Outcome;
import io.sablewire.store.format.FormatException;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.LogFormat.Batch;
import io.sablewire.store.proto.LogFormat.State;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Guards the batches that no verdict accepts, in log order, and adds the accepted ones to a write
 * batch. It must get all of a domain's batches at each of its positions, or none.
 */
final class BatchGroup {
  private static final Logger LOG = LoggerFactory.getLogger(BatchGroup.class);

  /** A batch in the frame that ends at {@code position}. */
  static final class Entry {
    final Batch message;
    final long position;
    final long domainHash;

    /** From the frame's verdict, or else null until the group has guarded the batch. */
    @Nullable Outcome outcome;

    Entry(Batch message, long position, @Nullable Outcome outcome) {
      this.message = message;
      this.position = position;
      this.outcome = outcome;
      domainHash = RecentBatches.hashDomain(message.getState().getDomain());
    }
  }

  /** The replica stores {@code message} as the log has it, whichever release wrote it. */
  private record PositionedState(DomainState state, State message, long position) {}

  /** {@code storedPosition} is 0 for a state that an earlier entry has not yet written. */
  private record CurrentState(DomainState state, long storedPosition) {
    /** Such a state could accept a rejected batch. */
    boolean isAheadOf(Entry entry) {
      return storedPosition >= entry.position;
    }
  }

  final List<Entry> entries = new ArrayList<>();
  final ReplicaWrites writes;
  final Multiset<ScopeKind> newBuilds = EnumMultiset.create(ScopeKind.class);
  long keyCount;
  int acceptedCount;
  int rejectedCount;
  int malformedCount;
  int stateReadCount;

  /** The highest position of a batch that this group did not accept; 0 if none. */
  long lastRejectionPosition;

  private final Map<DnsName, PositionedState> acceptedStates = new HashMap<>();
  private final List<List<Mutation>> batchMutations = new ArrayList<>();
  private final List<Mutation> cachedKeyMutations = new ArrayList<>();
  private final Replica replica;
  private final ReplicaSnapshot snapshot;
  private final Map<DnsName, DomainState> uncommittedStates;

  /** {@code uncommittedStates} are those between {@code snapshot} and the first entry. */
  BatchGroup(
      Replica replica,
      ReplicaSnapshot snapshot,
      Map<DnsName, DomainState> uncommittedStates,
      ReplicaWrites writes) {
    this.replica = replica;
    this.snapshot = snapshot;
    this.uncommittedStates = uncommittedStates;
    this.writes = writes;
  }

  void guardEntries() {
    for (Entry entry : entries) {
      try {
        if (tryAccept(entry)) {
          acceptedCount++;
          continue;
        }
      } catch (FormatException e) {
        entry.outcome = Outcome.REJECTED;
        if (malformedCount++ == 0) {
          LOG.warn("Skipping a batch at position={}: {}", entry.position, e.getMessage());
        }
      }
      lastRejectionPosition = entry.position;
    }
    acceptedStates.forEach(
        (domain, last) ->
            writes.addPut(
                ReplicaKeys.getStateKey(domain).array(),
                last.message().toBuilder().setPosition(last.position()).build().toByteArray()));
  }

  void copyAcceptedStates(Map<DnsName, DomainState> target) {
    acceptedStates.forEach((domain, last) -> target.put(domain, last.state()));
  }

  /** Must follow the previous commit, and precede the write of {@link #writes}. */
  void invalidateQueryCache() {
    ReplicaSnapshot current = replica.getWriterSnapshot();
    replica.pointerLoader.recordWrites(cachedKeyMutations);
    current.queryCache.recordWrites(
        current,
        batchMutations,
        cachedKeyMutations,
        Collections2.transform(acceptedStates.values(), PositionedState::state));
  }

  private boolean tryAccept(Entry entry) {
    EdgeBatch batch = StoreCodec.decodeBatch(entry.message);
    Outcome outcome =
        switch (entry.outcome) {
          case null -> guardBatch(batch, entry);
          case REJECTED -> recheckRejection(batch, entry);
          case ACCEPTED, ACCEPTED_AFTER_OPEN_WORK, UNKNOWN -> entry.outcome;
        };
    entry.outcome = outcome;
    if (outcome == Outcome.REJECTED || outcome == Outcome.UNKNOWN) {
      rejectedCount += outcome == Outcome.REJECTED ? 1 : 0;
      return false;
    }
    acceptedStates.put(
        batch.domain(),
        new PositionedState(batch.state(), entry.message.getState(), entry.position));
    addWrites(batch, outcome == Outcome.ACCEPTED_AFTER_OPEN_WORK, entry.message.getBuiltAtMillis());
    return true;
  }

  /**
   * A root with a wrong state of the domain rejects all of its batches. Rejections are rare, so
   * each costs a read. Children still get the root's verdict.
   */
  private Outcome recheckRejection(EdgeBatch batch, Entry entry) {
    CurrentState current = readCurrentState(batch.domain());
    if (isFromPreviousLog(batch)
        || current.isAheadOf(entry)
        || !BatchGuard.accepts(current.state(), batch)) {
      return Outcome.REJECTED;
    }
    return current.state().hasOpenWork() ? Outcome.ACCEPTED_AFTER_OPEN_WORK : Outcome.ACCEPTED;
  }

  /** Without a parent, the guard would accept such a batch. */
  private boolean isFromPreviousLog(EdgeBatch batch) {
    long initialSequence = snapshot.header.log().initialSequence();
    return initialSequence > 0 && batch.state().sequence() <= initialSequence;
  }

  private Outcome guardBatch(EdgeBatch batch, Entry entry) {
    if (isFromPreviousLog(batch)) {
      return Outcome.REJECTED;
    }
    RecentBatches recent = replica.recentBatches;
    boolean hadOpenWork = false;
    if (!recent.provesAcceptance(entry.domainHash, batch, entry.position)) {
      CurrentState current = readCurrentState(batch.domain());
      if (current.isAheadOf(entry)) {
        recent.recordState(entry.domainHash, current.state(), current.storedPosition());
        return Outcome.UNKNOWN;
      }
      if (!BatchGuard.accepts(current.state(), batch)) {
        return Outcome.REJECTED;
      }
      hadOpenWork = current.state().hasOpenWork();
    }
    recent.recordState(entry.domainHash, batch.state(), entry.position);
    return hadOpenWork ? Outcome.ACCEPTED_AFTER_OPEN_WORK : Outcome.ACCEPTED;
  }

  private CurrentState readCurrentState(DnsName domain) {
    PositionedState accepted = acceptedStates.get(domain);
    DomainState unwritten = accepted != null ? accepted.state() : uncommittedStates.get(domain);
    if (unwritten != null) {
      return new CurrentState(unwritten, 0);
    }
    stateReadCount++;
    State stored = snapshot.readState(domain);
    return new CurrentState(StoreCodec.decodeState(stored), stored.getPosition());
  }

  private void addWrites(EdgeBatch batch, boolean hadOpenWork, long builtAtMillis) {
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
    keyCount += batch.mutations().size();
    batchMutations.add(batch.mutations());
    DomainState state = batch.state();
    if (state.hasOpenWork() && !hadOpenWork) {
      writes.addPut(ReplicaKeys.getOpenWorkKey(batch.domain()).array(), new byte[0]);
    } else if (hadOpenWork && !state.hasOpenWork()) {
      writes.addDelete(ReplicaKeys.getOpenWorkKey(batch.domain()).array());
    }
    for (BuildRecord build : batch.builds()) {
      newBuilds.add(build.scope());
      if (replica.settings.keepsBuildHistory) {
        writes.addPut(
            replica.builds,
            ReplicaKeys.getBuildKey(build.zoneId(), build.sequence()),
            StoreCodec.encodeBuild(build)
                .setBuiltAtMillis(builtAtMillis)
                .setAppliedAtMillis(System.currentTimeMillis())
                .build()
                .toByteArray());
      }
    }
  }
}
