package io.sablewire.builder;

import com.google.common.base.Stopwatch;
import io.sablewire.core.build.BatchBuilder;
import io.sablewire.core.build.BuildMode;
import io.sablewire.core.build.BuildOutcome;
import io.sablewire.core.build.BuildRequest;
import io.sablewire.core.queue.BuildTask;
import io.sablewire.core.queue.GroupSelector;
import io.sablewire.core.queue.Weights;
import io.sablewire.core.queue.WorkQueue;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.runtime.Backoff;
import io.sablewire.runtime.Node;
import io.sablewire.store.StoreUnavailableException;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.snapshot.SnapshotSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes groups of domains from one shard's queue, builds them and appends their batches. */
final class BuildWorker implements Node.Task {
  private static final Logger LOG = LoggerFactory.getLogger(BuildWorker.class);

  private static final Duration LARGE_BUILD_RETRY_DELAY = Duration.ofMillis(50);

  private static final Duration MAX_HEALTHY_READ_TIME = Duration.ofSeconds(1);

  /** What the workers of one pool share. */
  record Pool(
      boolean isBulk,
      BatchBuilder builder,
      MonotonicStore store,
      SnapshotSource snapshots,
      BatchAppender appender,
      BulkWindow bulkWindow,
      Semaphore largeBuildPermits,
      BulkPacer pacer,
      StallDetector stalls,
      BuilderMetrics metrics) {}

  private final Pool pool;
  private final Shard shard;
  private final ShardQueue queue;
  private final StandbyPolicy standbys;
  private final Backoff backoff = new Backoff(Duration.ofMillis(10), Duration.ofMillis(200));

  BuildWorker(Pool pool, Shard shard, ShardQueue queue, StandbyPolicy standbys) {
    this.standbys = standbys;
    this.pool = pool;
    this.shard = shard;
    this.queue = queue;
  }

  @Override
  public void run() throws InterruptedException {
    while (true) {
      GroupSelector.Group group = queue.takeGroup(pool.isBulk());
      BuildTask first = group.tasks().getFirst();
      boolean isLarge = first.getRequest().mode() == BuildMode.LARGE;
      if (isLarge && !pool.largeBuildPermits().tryAcquire()) {
        queue.run(locked -> locked.retryBuild(first, LARGE_BUILD_RETRY_DELAY));
        continue;
      }
      try (WorkerSnapshot snapshot = new WorkerSnapshot()) {
        runBuilds(group.tasks(), standbys.readsStandby(group, shard.hasFartherStandby()), snapshot);
      } finally {
        if (isLarge) {
          pool.largeBuildPermits().release();
        }
      }
    }
  }

  private void runBuilds(List<BuildTask> tasks, boolean readsStandby, WorkerSnapshot snapshot)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    for (BuildTask task : tasks) {
      task.getQueuedNanos()
          .ifPresent(
              queuedNanos -> pool.metrics().queueStage.recordNanos(startNanos - queuedNanos));
    }
    List<BuildOutcome> outcomes;
    try {
      outcomes = buildDomains(tasks, readsStandby, snapshot);
      if (readsStandby) {
        standbys.recordOutcomes(outcomes, startNanos);
        pool.metrics().standbyBuilds.inc(tasks.size());
      }
      pool.metrics().buildStage.recordSince(startNanos);
      pool.stalls().recordBuild(shard);
      backoff.reset();
    } catch (RuntimeException e) {
      if (readsStandby) {
        standbys.suspendReads();
      }
      if (TransientErrors.isTransient(e)) {
        LOG.warn("Cannot build {} domains; retrying: {}", tasks.size(), e.toString());
        boolean hasSlowDomain = e instanceof StoreUnavailableException && isStoreHealthy();
        queue.run(locked -> RetryPolicy.retryBuilds(locked, tasks, hasSlowDomain));
        backoff.sleep();
        return;
      }
      // Building each domain alone finds the one that causes the error.
      outcomes =
          Collections.nCopies(
              tasks.size(),
              tasks.size() == 1 ? new BuildOutcome.Failed(e) : new BuildOutcome.NeedsIsolation());
    }
    if (pool.isBulk()) {
      snapshot.close();
      completeBulkBuilds(tasks, outcomes);
    } else {
      completeBuilds(tasks, outcomes, BulkWindow.NO_RELEASE);
    }
  }

  private boolean isStoreHealthy() {
    Stopwatch stopwatch = Stopwatch.createStarted();
    try {
      var _ = pool.store().readStates(pool.store().getPosition(), List.of());
      return stopwatch.elapsed().compareTo(MAX_HEALTHY_READ_TIME) < 0;
    } catch (StoreUnavailableException e) {
      return false;
    }
  }

  /**
   * Appends the smallest batches first, in steps. A task that waits for the window still counts as
   * running, so no targeted worker waits for its batch as a parent.
   */
  private void completeBulkBuilds(List<BuildTask> tasks, List<BuildOutcome> outcomes)
      throws InterruptedException {
    List<Integer> indexes =
        IntStream.range(0, tasks.size())
            .boxed()
            .sorted(Comparator.comparingInt(index -> countKeys(outcomes.get(index))))
            .toList();
    for (int start = 0, end = 0; start < indexes.size(); start = end) {
      int keyCount = 0;
      do {
        keyCount += countKeys(outcomes.get(indexes.get(end++)));
      } while (end < indexes.size()
          && keyCount + countKeys(outcomes.get(indexes.get(end))) <= BulkWindow.STEP_KEYS);
      List<Integer> step = indexes.subList(start, end);
      if (keyCount > BulkWindow.MAX_EXEMPT_KEY_COUNT) {
        pool.pacer().acquireKeys(keyCount);
      }
      completeBuilds(
          step.stream().map(tasks::get).toList(),
          step.stream().map(outcomes::get).toList(),
          pool.bulkWindow().acquireKeys(keyCount, queue.call(WorkQueue::hasRecentEvents)));
    }
  }

  /** A large value counts as several keys. */
  private static int countKeys(BuildOutcome outcome) {
    return outcome instanceof BuildOutcome.Built built ? Weights.weighBatch(built.batch()) : 0;
  }

  private List<BuildOutcome> buildDomains(
      List<BuildTask> tasks, boolean readsStandby, WorkerSnapshot snapshot) {
    // A failing domain is always alone in its group.
    String failure = tasks.getFirst().getFailureToRecord();
    if (failure != null) {
      return List.of(
          pool.builder()
              .flagFailure(
                  tasks.getFirst().getRequest().domain(), failure, pool.store().getPosition()));
    }
    return pool.builder()
        .buildDomains(
            tasks.stream().map(BuildTask::getRequest).toList(),
            pool.store().getPosition(),
            () ->
                snapshot.openSnapshot(
                    () ->
                        readsStandby
                            ? pool.snapshots().openPreferringStandby(shard)
                            : pool.snapshots().openUnconfirmed(shard)));
  }

  private void completeBuilds(
      List<BuildTask> tasks, List<BuildOutcome> outcomes, Consumer<Duration> onResolved)
      throws InterruptedException {
    List<EdgeBatch> batches = new ArrayList<>();
    queue.run(
        locked -> {
          for (int i = 0; i < tasks.size(); i++) {
            if (locked.completeBuild(tasks.get(i), outcomes.get(i))
                && outcomes.get(i) instanceof BuildOutcome.Built built) {
              batches.add(built.batch());
            }
          }
          queue.appendOrder.addBatches(batches);
        });
    for (int i = 0; i < tasks.size(); i++) {
      reportOutcome(tasks.get(i).getRequest(), outcomes.get(i));
    }
    if (!batches.isEmpty()) {
      queue.appendOrder.awaitParents(batches);
      pool.appender().appendBatches(queue, batches, onResolved);
      queue.appendOrder.removeBatches(batches);
    } else {
      onResolved.accept(Duration.ZERO);
    }
  }

  private void reportOutcome(BuildRequest request, BuildOutcome outcome) {
    switch (outcome) {
      case BuildOutcome.Built built -> {
        pool.metrics().recordBuild(built);
        DomainState state = built.batch().state();
        if (state.failure() != null && built.batch().builds().isEmpty()) {
          LOG.atError()
              .addKeyValue("domain", state.domain())
              .addKeyValue("version", state.version().number())
              .log("Flagging the domain as failed: {}", state.failure().reason());
        }
        countUnmatchedEvent(request, state);
      }
      case BuildOutcome.Unchanged unchanged -> countUnmatchedEvent(request, unchanged.state());
      case BuildOutcome.Lagging _ -> pool.metrics().laggingReads.inc();
      case BuildOutcome.NeedsIsolation _ -> {}
      case BuildOutcome.Failed failed -> {
        pool.metrics().failures.inc();
        LOG.atWarn()
            .addKeyValue("domain", request.domain())
            .addKeyValue("version", request.eventVersion())
            .setCause(failed.cause())
            .log("Cannot build the domain");
      }
    }
  }

  /** Such an event is finished: if its change commits later, the outbox publishes it again. */
  private void countUnmatchedEvent(BuildRequest request, DomainState state) {
    if (state.failure() == null && state.version().number() < request.eventVersion()) {
      pool.metrics().unmatchedEvents.inc();
    }
  }
}
