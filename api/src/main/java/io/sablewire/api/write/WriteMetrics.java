package io.sablewire.api.write;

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
    writes = defineCounter("requests", "Write requests").labelNames("outcome").register(registry);
    successes = writes.labelValues("ok");
    transactions = defineCounter("transactions", "Group commits").register(registry);
    changes = defineCounter("changes", "Changes in group commits").register(registry);
    skips = defineCounter("lock_skips", "Deferrals of a locked domain").register(registry);
    retries = defineCounter("retries", "Transactions that a fault aborted").register(registry);
  }

  private static Counter.Builder defineCounter(String name, String help) {
    return Counter.builder()
        .name("sablewire_write_" + name + "_total")
        .help(help)
        .withoutExemplars();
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
