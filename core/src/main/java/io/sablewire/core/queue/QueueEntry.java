package io.sablewire.core.queue;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The queued, running and unconfirmed work of one domain. Its {@link State} changes as follows.
 *
 * <pre>
 * WAITING, READY      -> WAITING, READY   updateReadiness
 * READY               -> RUNNING          startWork
 * RUNNING             -> SUPERSEDED       discardUnconfirmed
 * RUNNING, SUPERSEDED -> WAITING          endBuild
 * any                 -> REMOVED          markRemoved
 * </pre>
 */
final class QueueEntry {
  private static final int MAX_UNCONFIRMED_BATCHES = 16;

  /**
   * A batch that merged more events than this marks a burst, in which waiting merges more. A domain
   * that gets this many during one append keeps waiting (journal/busy-domains.md).
   */
  private static final int MAX_EVENTS_BEFORE_PIPELINING = 64;

  /** So many events build while the previous batch of a burst is in the log, to keep up. */
  private static final int MIN_EVENTS_TO_OVERLAP_BURST = 256;

  final DnsName domain;
  final int partition;
  // The account of the last work that has one.
  String account = "";
  // Invariant: each batch's parent is the one before it.
  final List<Unconfirmed> unconfirmed = new ArrayList<>(2);
  private State state = State.WAITING;
  private @Nullable Work queued;
  // Set exactly in RUNNING and SUPERSEDED.
  private @Nullable Work running;
  // Set exactly in READY.
  private @Nullable Lane lane;
  // The version of the last build, unless it was rejected; 0 if unknown.
  long builtVersion;
  Attempt attempt = Attempt.FIRST;
  // Set while a backoff keeps the entry from READY. A confirmation can start one in any state.
  @Nullable Long retryAtNanos;
  // The ready set that contains this entry, which follows lane.
  @Nullable Lane listedLane;
  String listedAccount = "";
  @Nullable Failure scanFailure;
  // What the queue's totals hold for this entry.
  long accountedBytes;
  int accountedLargeWeight;
  long accountedOffset = Long.MAX_VALUE;

  enum State {
    /** No work is queued, or it waits for a confirmation or a backoff. */
    WAITING,
    /** In the ready set of its lane. */
    READY,
    RUNNING,
    /** The running build continues from batches that were discarded, so its outcome is void. */
    SUPERSEDED,
    /** No longer in the queue. A running build's outcome is ignored. */
    REMOVED
  }

  record Unconfirmed(EdgeBatch batch, Work work, boolean hasPointerWrite) {}

  QueueEntry(DnsName domain, int partition) {
    this.domain = domain;
    this.partition = partition;
  }

  void append(Work work) {
    account = work.account.isEmpty() ? account : work.account;
    if (queued == null) {
      queued = work;
    } else {
      queued.merge(work);
    }
  }

  void prepend(Work work) {
    if (queued != null) {
      work.merge(queued);
    }
    queued = work;
  }

  State getState() {
    return state;
  }

  @Nullable Lane getLane() {
    return lane;
  }

  /** Returns the work of an entry that is READY. */
  Work getQueuedWork() {
    return requireNonNull(queued);
  }

  /** Returns the weight of the large work that targeted workers have taken or will take. */
  int sumLargeTargetedWeight() {
    long weight = 0;
    for (Unconfirmed batch : unconfirmed) {
      weight += getLargeWeight(batch.work(), batch.work().isTargeted);
    }
    weight += running == null ? 0 : getLargeWeight(running, running.isTargeted);
    weight += queued == null ? 0 : getLargeWeight(queued, lane != null && lane != Lane.BULK);
    return (int) Math.min(weight, 1 << 16);
  }

  private static long getLargeWeight(Work work, boolean isTargeted) {
    return isTargeted && work.isLarge() ? work.getWeight() : 0;
  }

  /** Chooses between WAITING and READY, and the lane. It has no effect in other states. */
  void updateReadiness(Function<Work, Lane> laneSelector) {
    if (state != State.WAITING && state != State.READY) {
      return;
    }
    if (queued != null && retryAtNanos == null && (unconfirmed.isEmpty() || canPipeline(queued))) {
      state = State.READY;
      lane = attempt.isIsolated() ? Lane.BULK : laneSelector.apply(queued);
    } else {
      state = State.WAITING;
      lane = null;
    }
  }

  void endBuild() {
    checkState(running != null, "Cannot end a build of domain=%s in state=%s", domain, state);
    state = State.WAITING;
    running = null;
  }

  /** Queues the work of all unconfirmed batches again. */
  void discardUnconfirmed() {
    builtVersion = 0;
    while (!unconfirmed.isEmpty()) {
      prepend(unconfirmed.removeLast().work());
    }
    if (state == State.RUNNING) {
      state = State.SUPERSEDED;
    }
  }

  void markRemoved() {
    state = State.REMOVED;
    lane = null;
    queued = null;
    running = null;
    unconfirmed.clear();
  }

  private boolean canPipeline(Work work) {
    if (attempt.isIsolated()
        || work.widestKind.includes(ScopeKind.FULL)
        || unconfirmed.size() >= MAX_UNCONFIRMED_BATCHES
        || unconfirmed.getLast().hasPointerWrite()) {
      return false;
    }
    if (work.eventCount == 0) {
      return true;
    }
    return (unconfirmed.size() == 1 && work.eventCount >= MIN_EVENTS_TO_OVERLAP_BURST)
        || unconfirmed.stream()
            .allMatch(batch -> batch.work().eventCount <= MAX_EVENTS_BEFORE_PIPELINING);
  }

  /** Moves queued work to running. */
  Work startWork() {
    checkState(state == State.READY, "Cannot build domain=%s in state=%s", domain, state);
    Work work = requireNonNull(queued);
    work.isTargeted = lane != Lane.BULK;
    queued = null;
    state = State.RUNNING;
    lane = null;
    running = work;
    return work;
  }

  int findUnconfirmed(long batchId) {
    return Iterables.indexOf(unconfirmed, entry -> entry.batch().batchId() == batchId);
  }

  List<Work> listWork() {
    List<Work> all = new ArrayList<>(2);
    unconfirmed.forEach(batch -> all.add(batch.work()));
    if (running != null) {
      all.add(running);
    }
    if (queued != null) {
      all.add(queued);
    }
    return all;
  }
}
