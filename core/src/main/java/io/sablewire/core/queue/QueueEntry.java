package io.sablewire.core.queue;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Failure;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The queued, running and unconfirmed work of one domain. */
final class QueueEntry {
  private static final int MAX_UNCONFIRMED_BATCHES = 16;

  /** A batch that merged more events than this marks a burst, in which waiting merges more. */
  private static final int MAX_EVENTS_BEFORE_PIPELINING = 8;

  private final SweepWindow sweepWindow;
  final DnsName domain;
  final int partition;
  // Invariant: each batch's parent is the one before it.
  final List<Unconfirmed> unconfirmed = new ArrayList<>(2);
  @Nullable Work queued;
  @Nullable Work running;
  // The ready set that contains this entry, if any.
  @Nullable Lane lane;
  @Nullable Failure sweepFailure;
  // Why the last builds failed, until that is recorded in the store.
  @Nullable String unrecordedFailure;
  long retryAtNanos;
  boolean isDelayed;
  int failureCount;
  // Increases when the unconfirmed batches are discarded, which makes a build on top of them void.
  int rejectionCount;
  long accountedBytes;
  long accountedOffset = Long.MAX_VALUE;
  boolean needsIsolation;
  boolean needsPrimary;
  boolean hasSkippedRanges;
  boolean isRemoved;

  record Unconfirmed(EdgeBatch batch, Work work) {}

  QueueEntry(DnsName domain, int partition, SweepWindow sweepWindow) {
    this.sweepWindow = sweepWindow;
    this.domain = domain;
    this.partition = partition;
  }

  void append(Work work) {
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

  /** Returns the lane in which the entry can start now, or null. */
  @Nullable Lane chooseLane() {
    if (queued == null
        || running != null
        || isDelayed
        || (!unconfirmed.isEmpty() && !canPipeline(queued))) {
      return null;
    }
    return needsIsolation ? Lane.BULK : queued.getLane();
  }

  private boolean canPipeline(Work work) {
    if (needsIsolation
        || work.widestKind.includes(ScopeKind.FULL)
        || unconfirmed.size() >= MAX_UNCONFIRMED_BATCHES) {
      return false;
    }
    if (work.eventCount == 0) {
      return canAddSweepBatch();
    }
    return unconfirmed.stream()
        .allMatch(batch -> batch.work().eventCount <= MAX_EVENTS_BEFORE_PIPELINING);
  }

  boolean limitsPipelining(Work work) {
    return work.eventCount > MAX_EVENTS_BEFORE_PIPELINING
        || !work.ranges.isEmpty()
        || unconfirmed.size() >= MAX_UNCONFIRMED_BATCHES / 2;
  }

  private boolean canAddSweepBatch() {
    return unconfirmed.stream().filter(batch -> !batch.work().ranges.isEmpty()).count()
        < sweepWindow.getMaxBatches();
  }

  /** Moves queued work to running. Edits go ahead of a sweep's ranges, but not twice in a row. */
  Work startWork(int stepKeys) {
    Work work = requireNonNull(queued);
    boolean takesRanges = canAddSweepBatch() && (work.eventCount == 0 || hasSkippedRanges);
    queued = work.splitRanges(takesRanges ? stepKeys : 0);
    hasSkippedRanges = !takesRanges && queued != null && canAddSweepBatch();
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
