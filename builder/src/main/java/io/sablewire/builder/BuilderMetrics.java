package io.sablewire.builder;

import static io.sablewire.runtime.Counters.registerCounter;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.core.build.BuildOutcome;
import io.sablewire.core.plan.ScopeKind;
import io.sablewire.runtime.LatencyHistogram;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** The builder's Prometheus metrics. */
public final class BuilderMetrics {
  final Counter events;
  final Counter hints;
  final Counter batches;
  final Counter standbyBuilds;
  final Counter confirmationReads;
  final Counter laggingReads;
  final Counter unmatchedEvents;
  final Counter failures;
  final LatencyHistogram.Stage hintStage;
  final LatencyHistogram.Stage changeLogStage;
  final LatencyHistogram.Stage queueStage;
  final LatencyHistogram.Stage buildStage;
  final LatencyHistogram.Stage storeReadStage;
  final LatencyHistogram.Stage edgeLogStage;
  final LatencyHistogram.Stage confirmStage;
  private final PrometheusRegistry registry;
  private final Counter builds;
  private final Counter rowsRead;

  BuilderMetrics(PrometheusRegistry registry) {
    this.registry = registry;
    builds = createCounter("sablewire_builds_total", "Zone builds.", "scope");
    Arrays.stream(ScopeKind.values()).forEach(scope -> builds.initLabelValues(scope.toString()));
    rowsRead = createCounter("sablewire_build_rows_read_total", "RRsets that builds read.");
    events =
        createCounter("sablewire_builder_events_total", "Consumed change-log records.", "outcome");
    List.of("queued", "forwarded", "unreadable").forEach(events::initLabelValues);
    hints = createCounter("sablewire_builder_hints_total", "Hints received for owned domains.");
    batches = createCounter("sablewire_builder_batches_total", "Appended batches.", "outcome");
    List.of("accepted", "rejected", "unknown").forEach(batches::initLabelValues);
    standbyBuilds =
        createCounter("sablewire_builder_standby_builds_total", "Builds that preferred a standby.");
    confirmationReads =
        createCounter(
            "sablewire_builder_confirmation_reads_total",
            "Batches whose outcome was read from their domain's state.");
    laggingReads =
        createCounter(
            "sablewire_builder_lagging_reads_total",
            "Builds repeated on the primary because their snapshot may have been stale.");
    unmatchedEvents =
        createCounter(
            "sablewire_builder_unmatched_events_total",
            "Builds whose event named a version that the primary lacks.");
    failures =
        createCounter(
            "sablewire_builder_failures_total",
            "Build attempts that failed because of a domain's data.");
    LatencyHistogram stages =
        new LatencyHistogram(
            registry, "sablewire_builder_stage_seconds", "Time in each stage of a build.");
    hintStage = stages.getStage("hint");
    changeLogStage = stages.getStage("change_log");
    queueStage = stages.getStage("queue");
    buildStage = stages.getStage("build");
    storeReadStage = stages.getStage("store_read");
    edgeLogStage = stages.getStage("edge_log");
    confirmStage = stages.getStage("confirm");
  }

  public long getEventCount() {
    return events.collect().getDataPoints().stream()
        .mapToLong(point -> (long) point.getValue())
        .sum();
  }

  public Counter createCounter(String name, String help, String... labelNames) {
    return registerCounter(registry, name, help, labelNames);
  }

  public void registerGauge(
      String name,
      String help,
      Consumer<GaugeWithCallback.Callback> callback,
      String... labelNames) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .labelNames(labelNames)
        .callback(callback)
        .register(registry);
  }

  /** Counts a build before its batch is appended, so that the count is never behind the edge. */
  void recordBuild(BuildOutcome.Built built) {
    rowsRead.inc(built.rowsRead());
    built.batch().builds().forEach(record -> builds.labelValues(record.scope().toString()).inc());
  }
}
