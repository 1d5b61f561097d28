package io.sablewire.api.write;

import static io.sablewire.runtime.Counters.registerCounter;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.core.model.Labels;
import io.sablewire.runtime.LatencyHistogram;
import io.sablewire.runtime.LatencyHistogram.Stage;
import org.jspecify.annotations.Nullable;

/**
 * The metrics of the write path. {@code queue}, {@code publish} and {@code total} are per write.
 */
final class WriteMetrics {
  final Stage queue;
  final Stage lock;
  final Stage read;
  final Stage validate;
  final Stage commit;
  final Stage publish;
  final Stage total;

  private final Counter writes;
  private final CounterDataPoint successes;
  private final Counter transactions;
  private final Counter changes;
  private final Counter skips;
  private final Counter retries;

  WriteMetrics(PrometheusRegistry registry) {
    LatencyHistogram stages =
        new LatencyHistogram(registry, "sablewire_write_stage_seconds", "Stages of a write");
    queue = stages.getStage("queue");
    lock = stages.getStage("lock");
    read = stages.getStage("read");
    validate = stages.getStage("validate");
    commit = stages.getStage("commit");
    publish = stages.getStage("publish");
    total = stages.getStage("total");
    writes =
        registerCounter(registry, "sablewire_write_requests_total", "Write requests", "outcome");
    successes = writes.labelValues("ok");
    transactions = registerCounter(registry, "sablewire_write_transactions_total", "Group commits");
    changes =
        registerCounter(registry, "sablewire_write_changes_total", "Changes in group commits");
    skips =
        registerCounter(
            registry, "sablewire_write_lock_skips_total", "Deferrals of a locked domain");
    retries =
        registerCounter(
            registry, "sablewire_write_retries_total", "Transactions that a fault aborted");
  }

  void recordOutcome(@Nullable Throwable error) {
    if (error == null) {
      successes.inc();
    } else {
      writes
          .labelValues(
              error instanceof WriteException failure
                  ? Labels.getLabel(failure.getReason())
                  : "refused_by_editor")
          .inc();
    }
  }

  void recordCommit(int changeCount) {
    transactions.inc();
    changes.inc(changeCount);
  }

  void recordSkips(int flowCount) {
    skips.inc(flowCount);
  }

  void recordRetry() {
    retries.inc();
  }
}
