package io.sablewire.builder;

import com.google.common.collect.Lists;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.runtime.Node;
import io.sablewire.store.AppendVerdict;
import io.sablewire.store.RemoteLogWriter;
import io.sablewire.store.StoreUnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends built batches to the edge log. Its thread reports their outcomes to the queues, and reads
 * the domains' states only for appends that the root has not reported as accepted. Thread-safe.
 */
final class BatchAppender implements Node.Task {
  private static final Logger LOG = LoggerFactory.getLogger(BatchAppender.class);
  private static final int MAX_UNCONFIRMED_BYTES = 32 << 20;
  private static final int MUTATION_OVERHEAD_BYTES = 100;
  private static final int MAX_DOMAINS_PER_READ = 2048;

  private final RemoteLogWriter log;
  private final MonotonicStore store;
  private final StallDetector stalls;
  private final BuilderMetrics metrics;
  private final Consumer<DomainState> stateListener;
  private final Semaphore unconfirmedBytes = new Semaphore(MAX_UNCONFIRMED_BYTES);
  // unconfirmedBytes bounds it.
  private final BlockingQueue<Append> appends = new LinkedBlockingQueue<>();

  /**
   * The batches of one group, which the log has committed unless {@code error} is set.
   *
   * @param endNanos when the root had the log's acknowledgement, apart from the reply's way back
   */
  private record Append(
      ShardQueue shard,
      List<EdgeBatch> batches,
      int permits,
      Consumer<Duration> onResolved,
      AppendVerdict verdict,
      long endNanos,
      @Nullable Throwable error) {}

  /** {@code stateListener} receives each confirmed state and must not block. */
  BatchAppender(
      RemoteLogWriter log,
      MonotonicStore store,
      StallDetector stalls,
      BuilderMetrics metrics,
      Consumer<DomainState> stateListener) {
    this.log = log;
    this.store = store;
    this.stalls = stalls;
    this.metrics = metrics;
    this.stateListener = stateListener;
  }

  /**
   * Returns without waiting for the outcome, unless too many bytes are unconfirmed.
   *
   * @param onResolved receives the time that the confirmation took, or zero if it failed
   */
  void appendBatches(ShardQueue shard, List<EdgeBatch> batches, Consumer<Duration> onResolved)
      throws InterruptedException {
    long sizeBytes = 0;
    for (EdgeBatch batch : batches) {
      sizeBytes +=
          batch.estimateSizeBytes() + MUTATION_OVERHEAD_BYTES * (long) batch.mutations().size();
    }
    int permits = (int) Math.min(sizeBytes, MAX_UNCONFIRMED_BYTES);
    unconfirmedBytes.acquire(permits);
    stalls.recordAppendStart();
    long startNanos = System.nanoTime();
    // BatchBuilder emits only batches that the log accepts, so an exception here is a bug.
    var _ =
        log.appendForVerdict(batches)
            .whenComplete(
                (result, error) -> {
                  AppendVerdict verdict = error == null ? result : AppendVerdict.UNKNOWN;
                  long applyNanos = verdict.applyTime().toNanos();
                  long endNanos =
                      metrics.edgeLogStage.recordSince(startNanos + applyNanos) - applyNanos;
                  appends.add(
                      new Append(shard, batches, permits, onResolved, verdict, endNanos, error));
                });
  }

  @Override
  public void run() throws InterruptedException {
    while (true) {
      List<Append> finished = Lists.newArrayList(appends.take());
      appends.drainTo(finished);
      List<Append> combined = new ArrayList<>();
      int domainCount = 0;
      for (Append append : finished) {
        if (append.error() != null) {
          reportUnknownOutcome(append, append.error());
          continue;
        }
        if (append.verdict().isAccepted()) {
          confirmBatches(append, Lists.transform(append.batches(), EdgeBatch::state));
          continue;
        }
        combined.add(append);
        domainCount += append.batches().size();
        if (domainCount >= MAX_DOMAINS_PER_READ) {
          readOutcomes(combined);
          combined.clear();
          domainCount = 0;
        }
      }
      if (!combined.isEmpty()) {
        readOutcomes(combined);
      }
    }
  }

  private void readOutcomes(List<Append> combined) {
    List<DomainState> states;
    try {
      states = findStates(combined);
    } catch (StoreUnavailableException e) {
      combined.forEach(append -> reportUnknownOutcome(append, e));
      return;
    }
    int index = 0;
    for (Append append : combined) {
      int start = index;
      index += append.batches().size();
      confirmBatches(append, states.subList(start, index));
    }
  }

  /** Returns a state for each batch that shows whether it was accepted. */
  private List<DomainState> findStates(List<Append> combined) {
    long position =
        combined.stream().mapToLong(append -> append.verdict().position()).max().orElseThrow();
    List<EdgeBatch> batches =
        combined.stream().flatMap(append -> append.batches().stream()).toList();
    metrics.confirmationReads.inc(batches.size());
    return store.readStates(position, Lists.transform(batches, EdgeBatch::domain));
  }

  private void reportUnknownOutcome(Append append, Throwable error) {
    List<EdgeBatch> batches = append.batches();
    unconfirmedBytes.release(append.permits());
    append.onResolved().accept(Duration.ZERO);
    stalls.recordAppendEnd(false);
    LOG.warn(
        "The outcome of {} batches is unknown; building them again: {}",
        batches.size(),
        error.toString());
    metrics.batches.labelValues("unknown").inc(batches.size());
    append.shard().run(queue -> batches.forEach(batch -> queue.confirmBatch(batch, null)));
  }

  private void confirmBatches(Append append, List<DomainState> states) {
    List<EdgeBatch> batches = append.batches();
    unconfirmedBytes.release(append.permits());
    append.onResolved().accept(Duration.ofNanos(System.nanoTime() - append.endNanos()));
    stalls.recordAppendEnd(true);
    metrics.confirmStage.recordSince(append.endNanos());
    List<EdgeBatch> rejected = new ArrayList<>();
    append
        .shard()
        .run(
            queue -> {
              for (int i = 0; i < batches.size(); i++) {
                if (!queue.confirmBatch(batches.get(i), states.get(i))) {
                  rejected.add(batches.get(i));
                }
              }
            });
    metrics.batches.labelValues("accepted").inc(batches.size() - rejected.size());
    metrics.batches.labelValues("rejected").inc(rejected.size());
    for (EdgeBatch batch : rejected) {
      LOG.atInfo()
          .addKeyValue("domain", batch.domain())
          .addKeyValue("version", batch.state().version().number())
          .log("Another batch replaced the parent of this one; building again");
    }
    states.forEach(stateListener);
  }
}
