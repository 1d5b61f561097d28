package io.sablewire.core.queue;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import io.sablewire.core.build.BuildOutcome;
import io.sablewire.core.build.ZoneStep;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Failure;
import io.sablewire.core.store.ZoneState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges work by domain and tracks it until the edge store has applied it. Not thread-safe.
 *
 * <p>Work is queued, then running, then unconfirmed while its batch is in the edge log. A domain
 * has one running build at most; work that arrives meanwhile merges and runs afterward. Work leaves
 * the queue only with a store state that covers it, so {@link #findOldestOffsets} bounds what may
 * be committed.
 */
public final class WorkQueue {
  private static final int MAX_GROUP_DOMAINS = 256;
  private static final int MAX_GROUP_WEIGHT = 2048;
  private static final int MAX_FINISHED_HINTS = 32_768;
  private static final int ENTRY_BYTES = 800;

  /** A longer queue keeps no retry of a failed domain. The store still lists it as open work. */
  public static final int MAX_DOMAINS_FOR_RETRY = 50_000;

  /** Work without a newer event belongs to the backlog. */
  private static final long BACKLOG_AGE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final Duration IDLE_DELAY = Duration.ofMillis(250);
  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(15);

  private final BuildPlanner planner;
  private final LongSupplier nanoClock;
  private final Map<DnsName, QueueEntry> entries = new HashMap<>();
  // Batches that another batch's confirmation showed to be accepted, until their own arrives.
  private final Set<Long> acceptedBatchIds = new HashSet<>();
  private final Map<Lane, FairQueue<String, QueueEntry>> readyEntries = new EnumMap<>(Lane.class);
  private final LargeEditBudget largeEdits = new LargeEditBudget();
  private final PriorityQueue<QueueEntry> backoffEntries =
      new PriorityQueue<>(
          (a, b) -> Long.signum(requireNonNull(a.retryAtNanos) - requireNonNull(b.retryAtNanos)));
  // The oldest unfinished offset of each entry that has one, by partition.
  private final Map<Integer, SortedMultiset<Long>> oldestOffsets = new HashMap<>();
  // Hinted changes that the store covers and whose events have not arrived, oldest first.
  private final SequencedSet<HintedChange> finishedHints = new LinkedHashSet<>();
  private long sizeBytes;
  private long lastEventNanos;

  /** The unfinished work of one domain, outside any queue. */
  public static final class DetachedWork {
    private final DnsName domain;
    private final int partition;
    private final Work work;

    private DetachedWork(DnsName domain, int partition, Work work) {
      this.domain = domain;
      this.partition = partition;
      this.work = work;
    }

    public DnsName getDomain() {
      return domain;
    }
  }

  private record HintedChange(DnsName domain, DomainVersion version) {}

  public WorkQueue(BuildPlanner planner, LongSupplier nanoClock) {
    this.planner = planner;
    this.nanoClock = nanoClock;
    lastEventNanos = nanoClock.getAsLong() - IDLE_DELAY.toNanos();
    for (Lane lane : Lane.values()) {
      readyEntries.put(lane, new FairQueue<>());
    }
  }

  /** The first planning pass: classifies an event and merges it into its domain's entry. */
  public void addEvent(Change change, int partition, long offset) {
    addEvent(change, partition, offset, 0);
  }

  /** Adds an event that waited in the change log. It may arrive after newer ones. */
  public void addBacklogEvent(Change change, int partition, long offset) {
    addEvent(change, partition, offset, BACKLOG_AGE_NANOS + 1);
  }

  private void addEvent(Change change, int partition, long offset, long ageNanos) {
    lastEventNanos = nanoClock.getAsLong();
    if (finishedHints.remove(new HintedChange(change.domain(), change.version()))) {
      return;
    }
    QueueEntry entry = getEntry(change.domain(), partition);
    for (Work work : entry.listWork()) {
      if (work.hintedVersions.remove(change.version())) {
        work.firstOffset = Math.min(work.firstOffset, offset);
        updateEntry(entry);
        return;
      }
    }
    // The event may be the fix for a failing domain, so it shortens a long backoff.
    if (entry.retryAtNanos != null
        && entry.retryAtNanos - nanoClock.getAsLong() > Duration.ofSeconds(1).toNanos()) {
      delayEntry(entry, Duration.ofMillis(500));
    }
    Work work = Work.ofEvent(change, planner.classifyChange(change), offset, lastEventNanos);
    work.lastEventNanos -= ageNanos;
    addWork(entry, work);
  }

  /** Queues a committed change ahead of its event, which then starts no further build. */
  public void addHint(Change change, int partition) {
    QueueEntry entry = getEntry(change.domain(), partition);
    if (entry.listWork().stream().allMatch(work -> work.eventVersion < change.version().number())) {
      Work work =
          Work.ofEvent(
              change, planner.classifyChange(change), Long.MAX_VALUE, nanoClock.getAsLong());
      work.hintedVersions.add(change.version());
      addWork(entry, work);
    }
  }

  /** Queues a build for a failure that the store lists, unless the domain has an entry. */
  public void addOpenWork(DnsName domain, int partition) {
    if (!entries.containsKey(domain)) {
      addWork(getEntry(domain, partition), new Work(nanoClock.getAsLong()));
    }
  }

  /**
   * Queues a build that also recomputes {@code scopes}, by zone id. The caller bounds how many
   * results it waits for. A result is cancelled if the partition is removed.
   */
  public CompletableFuture<DomainState> addRepair(
      DnsName domain, int partition, Map<Long, BuildScope> scopes) {
    Work work = new Work(nanoClock.getAsLong());
    work.repairScopes.putAll(scopes);
    for (BuildScope scope : scopes.values()) {
      work.nameCount += scope.names().size();
      work.widestKind = work.widestKind.join(scope.kind());
      work.rebuildsRecords |= scope.kind() == ScopeKind.FULL;
    }
    CompletableFuture<DomainState> result = new CompletableFuture<>();
    work.results.add(result);
    addWork(getEntry(domain, partition), work);
    return result;
  }

  /** Queues a step, bounded as for {@link #addRepair}. The result shows whether it was taken. */
  public CompletableFuture<DomainState> addStep(DnsName domain, int partition, ZoneStep step) {
    Work work = new Work(nanoClock.getAsLong());
    CompletableFuture<DomainState> result = new CompletableFuture<>();
    work.steps.put(step.zoneId(), step);
    work.results.add(result);
    QueueEntry entry = getEntry(domain, partition);
    entry.scanFailure = null;
    addWork(entry, work);
    return result;
  }

  /** Flags the domain as failed until a scan delivers a step. Its edits are still built. */
  public void addScanFailure(DnsName domain, int partition, String reason) {
    QueueEntry entry = getEntry(domain, partition);
    entry.scanFailure = new Failure(reason, false);
    addWork(entry, new Work(nanoClock.getAsLong()));
  }

  private QueueEntry getEntry(DnsName domain, int partition) {
    return entries.computeIfAbsent(domain, _ -> new QueueEntry(domain, partition));
  }

  private void addWork(QueueEntry entry, Work work) {
    entry.append(work);
    updateEntry(entry);
  }

  /** Returns whether {@link #startBuilds} would return a task. */
  public boolean isReady(Lane lane) {
    while (computeRetryDelayNanos() == 0) {
      QueueEntry entry = backoffEntries.remove();
      entry.retryAtNanos = null;
      updateEntry(entry);
    }
    FairQueue<String, QueueEntry> ready = getReadyEntries(lane);
    if (lane == Lane.EDITS || lane == Lane.SETTINGS) {
      for (QueueEntry next = ready.peek();
          next != null && isBacklog(next.getQueuedWork());
          next = ready.peek()) {
        updateEntry(next);
      }
    }
    return ready.size() > 0;
  }

  private boolean isBacklog(Work work) {
    return nanoClock.getAsLong() - work.lastEventNanos > BACKLOG_AGE_NANOS;
  }

  private Lane selectLane(String account, Work work) {
    Lane lane = work.getLane();
    if (lane == Lane.BULK
        || (work.isLarge() && !largeEdits.hasCapacity(account, work.getWeight()))) {
      return Lane.BULK;
    }
    return lane != Lane.CREATIONS && isBacklog(work) ? Lane.BACKLOG : lane;
  }

  int countReadyDomains(Lane lane) {
    return getReadyEntries(lane).size();
  }

  /** Returns the time until the next backoff ends, or {@link Long#MAX_VALUE}. */
  long computeRetryDelayNanos() {
    QueueEntry entry = backoffEntries.peek();
    return entry == null
        ? Long.MAX_VALUE
        : Math.max(0, requireNonNull(entry.retryAtNanos) - nanoClock.getAsLong());
  }

  /** Returns whether an edit is likely to arrive soon, and to wait behind any bulk batch. */
  public boolean hasRecentEvents() {
    return nanoClock.getAsLong() - lastEventNanos < IDLE_DELAY.toNanos();
  }

  /** Starts a bounded group of builds from {@code lanes}, in order. An isolated build is alone. */
  public List<BuildTask> startBuilds(Lane... lanes) {
    List<BuildTask> tasks = new ArrayList<>();
    long weight = 0;
    for (Lane lane : lanes) {
      while (weight < MAX_GROUP_WEIGHT && tasks.size() < MAX_GROUP_DOMAINS && isReady(lane)) {
        QueueEntry entry = requireNonNull(getReadyEntries(lane).peek());
        if (entry.attempt.isIsolated() && !tasks.isEmpty()) {
          break;
        }
        Work work = entry.startWork();
        tasks.add(new BuildTask(entry, work));
        long taskWeight =
            Math.max(work.getWeight(), entry.attempt.isIsolated() ? MAX_GROUP_WEIGHT : 0);
        weight += taskWeight;
        getReadyEntries(lane).charge(entry.account, taskWeight);
        updateEntry(entry);
      }
    }
    return tasks;
  }

  /**
   * Records a build's outcome, and returns whether its batch must now be appended and confirmed.
   */
  public boolean completeBuild(BuildTask task, BuildOutcome outcome) {
    QueueEntry entry = task.entry;
    if (entry.getState() != QueueEntry.State.RUNNING) {
      retryBuild(task, Duration.ZERO);
      return false;
    }
    entry.endBuild();
    switch (outcome) {
      case BuildOutcome.Built built -> {
        // No event tells the size of a full build.
        if (!task.work.isTargeted && built.rowsRead() > task.work.getWeight()) {
          getReadyEntries(Lane.BULK)
              .charge(entry.account, built.rowsRead() - task.work.getWeight());
        }
        entry.builtVersion = built.batch().state().version().number();
        entry.unconfirmed.add(
            new QueueEntry.Unconfirmed(built.batch(), task.work, built.batch().hasPointerWrite()));
      }
      case BuildOutcome.Unchanged unchanged -> {
        if (entry.unconfirmed.isEmpty()) {
          finishWork(entry, task.work, unchanged.state());
        } else {
          entry.unconfirmed.getLast().work().merge(task.work);
        }
      }
      case BuildOutcome.Lagging _, BuildOutcome.NeedsIsolation _, BuildOutcome.Failed _ ->
          entry.prepend(task.work);
    }
    entry.attempt = entry.attempt.applyOutcome(outcome);
    if (outcome instanceof BuildOutcome.Failed) {
      delayEntry(entry, FIRST_RETRY_DELAY);
    }
    updateEntry(entry);
    return outcome instanceof BuildOutcome.Built;
  }

  /**
   * Queues a task again after a fault that is not the domain's, such as an unreachable database.
   */
  public void retryBuild(BuildTask task, Duration retryDelay) {
    QueueEntry entry = task.entry;
    if (entry.getState() == QueueEntry.State.REMOVED) {
      return;
    }
    entry.endBuild();
    entry.prepend(task.work);
    if (retryDelay.isPositive()) {
      delayEntry(entry, retryDelay);
    }
    updateEntry(entry);
  }

  /**
   * Resolves an appended batch, and returns whether it is known to be accepted. Otherwise its work
   * and that of its successors is built again, which is harmless if the batch was or will be
   * accepted.
   *
   * @param state the domain's state at or after the batch's log position; null if the append failed
   */
  public boolean confirmBatch(EdgeBatch batch, @Nullable DomainState state) {
    QueueEntry entry = entries.get(batch.domain());
    int index = entry == null ? -1 : entry.findUnconfirmed(batch.batchId());
    if (entry == null || index < 0) {
      return acceptedBatchIds.remove(batch.batchId())
          || (state != null && state.batchId() == batch.batchId());
    }
    int acceptedCount = state == null ? 0 : entry.findUnconfirmed(state.batchId()) + 1;
    for (int i = 0; i < acceptedCount; i++) {
      QueueEntry.Unconfirmed accepted = entry.unconfirmed.removeFirst();
      finishWork(entry, accepted.work(), accepted.batch().state());
      if (i != index) {
        acceptedBatchIds.add(accepted.batch().batchId());
      }
    }
    if (acceptedCount <= index) {
      entry.discardUnconfirmed();
    }
    updateEntry(entry);
    return acceptedCount > index;
  }

  /** Releases work that {@code state} covers, and queues what that state leaves open. */
  private void finishWork(QueueEntry entry, Work work, DomainState state) {
    work.results.forEach(result -> result.complete(state));
    for (DomainVersion hinted : work.hintedVersions) {
      if (state.failure() == null && state.version().number() >= hinted.number()) {
        finishedHints.add(new HintedChange(entry.domain, hinted));
      }
    }
    while (finishedHints.size() > MAX_FINISHED_HINTS) {
      finishedHints.removeFirst();
    }
    boolean isBlocked = state.failure() != null && !state.failure().equals(entry.scanFailure);
    if (isBlocked && entries.size() <= MAX_DOMAINS_FOR_RETRY) {
      Work followUp = new Work(nanoClock.getAsLong());
      followUp.repairScopes.putAll(work.repairScopes);
      entry.append(followUp);
    }
    if (isBlocked) {
      int failureCount = entry.attempt.failureCount() + 1;
      entry.attempt = entry.attempt.withFailureCount(failureCount);
      Duration backoff = FIRST_RETRY_DELAY.multipliedBy(1L << Math.min(failureCount, 10));
      delayEntry(entry, Collections.min(List.of(backoff, MAX_RETRY_DELAY)));
    } else {
      entry.attempt = entry.attempt.withFailureCount(0);
    }
    if (state.zones().stream().noneMatch(ZoneState::isDelayed)) {
      entry.scanFailure = null;
    }
  }

  private void delayEntry(QueueEntry entry, Duration retryDelay) {
    if (entry.retryAtNanos != null) {
      backoffEntries.remove(entry);
    }
    entry.retryAtNanos = nanoClock.getAsLong() + retryDelay.toNanos();
    backoffEntries.add(entry);
  }

  /** Restores the invariants of the ready sets, the entry map and the size after a change. */
  private void updateEntry(QueueEntry entry) {
    List<Work> remaining = entry.listWork();
    updateLane(entry);
    long entryBytes = 0;
    long oldestOffset = Long.MAX_VALUE;
    for (Work work : remaining) {
      oldestOffset = Math.min(oldestOffset, work.firstOffset);
      entryBytes += work.eventCount == 0 ? 0 : ENTRY_BYTES + work.sizeBytes;
    }
    if (oldestOffset != entry.accountedOffset) {
      SortedMultiset<Long> offsets =
          oldestOffsets.computeIfAbsent(entry.partition, _ -> TreeMultiset.create());
      offsets.remove(entry.accountedOffset);
      offsets.add(oldestOffset, oldestOffset == Long.MAX_VALUE ? 0 : 1);
      entry.accountedOffset = oldestOffset;
    }
    sizeBytes += entryBytes - entry.accountedBytes;
    entry.accountedBytes = entryBytes;
    if (remaining.isEmpty()
        && (entry.getState() == QueueEntry.State.REMOVED || entry.scanFailure == null)) {
      entries.remove(entry.domain, entry);
    }
  }

  private void updateLane(QueueEntry entry) {
    // A domain's own batches do not count against its next one: their number is bounded.
    largeEdits.removeWeight(entry.listedAccount, entry.accountedLargeWeight);
    entry.updateReadiness(work -> selectLane(entry.account, work));
    entry.accountedLargeWeight = entry.sumLargeTargetedWeight();
    largeEdits.addWeight(entry.account, entry.accountedLargeWeight);
    Lane lane = entry.getLane();
    if (lane != entry.listedLane || !entry.account.equals(entry.listedAccount)) {
      if (entry.listedLane != null) {
        getReadyEntries(entry.listedLane).remove(entry.listedAccount, entry);
      }
      if (lane != null) {
        getReadyEntries(lane).add(entry.account, entry);
      }
      entry.listedLane = lane;
      entry.listedAccount = entry.account;
    }
  }

  private FairQueue<String, QueueEntry> getReadyEntries(Lane lane) {
    return requireNonNull(readyEntries.get(lane));
  }

  /** Drops the work of all other partitions, which their owners repeat from committed offsets. */
  public void retainPartitions(Set<Integer> partitions) {
    for (DetachedWork detached : removeEntries(entry -> !partitions.contains(entry.partition))) {
      detached.work.results.forEach(result -> result.cancel(false));
    }
    finishedHints.clear();
  }

  /** Removes the unfinished work of some domains, for {@link #attachWork} of another queue. */
  public List<DetachedWork> detachWork(Predicate<DnsName> isMoved) {
    return removeEntries(entry -> isMoved.test(entry.domain));
  }

  /** Queues work again. The guard resolves a race with a batch that its former queue appended. */
  public void attachWork(DetachedWork detached) {
    addWork(getEntry(detached.domain, detached.partition), detached.work);
  }

  private List<DetachedWork> removeEntries(Predicate<QueueEntry> filter) {
    List<DetachedWork> removed = new ArrayList<>();
    for (QueueEntry entry : entries.values().stream().filter(filter).toList()) {
      Work merged = new Work(nanoClock.getAsLong());
      entry.listWork().forEach(merged::merge);
      removed.add(new DetachedWork(entry.domain, entry.partition, merged));
      entry.markRemoved();
      updateEntry(entry);
    }
    backoffEntries.removeIf(entry -> entry.getState() == QueueEntry.State.REMOVED);
    return removed;
  }

  /** Returns the offset of the oldest unfinished event of each partition that has one. */
  public Map<Integer, Long> findOldestOffsets() {
    Map<Integer, Long> offsets = new HashMap<>();
    oldestOffsets.forEach(
        (partition, sorted) -> {
          if (!sorted.isEmpty()) {
            offsets.put(partition, sorted.iterator().next());
          }
        });
    return offsets;
  }

  public int getDomainCount() {
    return entries.size();
  }

  /** Estimates the memory that events hold. The consumer pauses when it is too high. */
  public long getSizeBytes() {
    return sizeBytes;
  }
}
