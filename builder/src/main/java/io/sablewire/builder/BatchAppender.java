package io.sablewire.builder;

import com.google.common.collect.Lists;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.runtime.Node;
import io.sablewire.store.EdgeLogWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends built batches to the edge log and reports their outcomes to the queue. Thread-safe. */
final class BatchAppender {
  private static final Logger LOG = LoggerFactory.getLogger(BatchAppender.class);
  private static final int MAX_UNCONFIRMED_BYTES = 32 << 20;
  private static final int MUTATION_OVERHEAD_BYTES = 100;

  private final EdgeLogWriter log;
  private final StateReadCombiner store;
  private final StallDetector stalls;
  private final BuilderMetrics metrics;
  private final Consumer<DomainState> stateListener;
  private final Semaphore unconfirmedBytes = new Semaphore(MAX_UNCONFIRMED_BYTES);

  /** {@code stateListener} receives each confirmed state and must not block. */
  BatchAppender(
      EdgeLogWriter log,
      MonotonicStore store,
      StallDetector stalls,
      BuilderMetrics metrics,
      Consumer<DomainState> stateListener) {
    this.log = log;
    this.store = new StateReadCombiner(store::readStates);
    this.stalls = stalls;
    this.metrics = metrics;
    this.stateListener = stateListener;
  }

  /** Returns without waiting for the outcome, unless too many bytes are unconfirmed. */
  @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles both outcomes.
  void appendBatches(ShardQueue shard, List<EdgeBatch> batches) throws InterruptedException {
    long sizeBytes =
        batches.stream()
            .flatMap(batch -> batch.mutations().stream())
            .mapToLong(mutation -> mutation.getSizeBytes() + MUTATION_OVERHEAD_BYTES)
            .sum();
    int permits = (int) Math.min(sizeBytes, MAX_UNCONFIRMED_BYTES);
    unconfirmedBytes.acquire(permits);
    stalls.recordAppendStart();
    long startNanos = System.nanoTime();
    // BatchBuilder emits only batches that the log accepts, so a refusal is a bug and must
    // propagate.
    log.append(batches)
        .thenCompose(
            position -> {
              long appendedNanos = metrics.edgeLogStage.recordSince(startNanos);
              return store
                  .readStates(position, Lists.transform(batches, EdgeBatch::domain))
                  .whenComplete((_, _) -> metrics.confirmStage.recordSince(appendedNanos));
            })
        .handle(
            (states, error) -> {
              unconfirmedBytes.release(permits);
              stalls.recordAppendEnd(error == null);
              if (error == null) {
                confirmBatches(shard, batches, states);
              } else {
                LOG.warn(
                    "The outcome of {} batches is unknown; building them again: {}",
                    batches.size(),
                    error.toString());
                metrics.batches.labelValues("unknown").inc(batches.size());
                shard.run(queue -> batches.forEach(batch -> queue.confirmBatch(batch, null)));
              }
              return true;
            })
        .exceptionally(
            error -> {
              Node.halt("Cannot record the outcome of a batch", error);
              return false;
            });
  }

  private void confirmBatches(ShardQueue shard, List<EdgeBatch> batches, List<DomainState> states) {
    List<EdgeBatch> rejected = new ArrayList<>();
    shard.run(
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
