package io.sablewire.edge.replication;

import static io.sablewire.runtime.Counters.registerCounter;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.edge.replica.AppliedCommit;
import io.sablewire.runtime.LatencyHistogram;
import java.util.function.DoubleSupplier;

/** The metrics of replication and apply. */
public final class EdgeMetrics {
  final Counter parentConnections;
  final Counter backupFrames;
  final Counter installedCheckpoints;
  final Counter quarantines;
  final Counter digests;
  final Counter digestMismatches;
  final Counter batches;
  final LatencyHistogram.Stage fetchTime;

  private final PrometheusRegistry registry;
  private final Counter keysWritten;
  private final Counter stateReads;
  private final LatencyHistogram.Stage applyTime;

  public EdgeMetrics(PrometheusRegistry registry) {
    this.registry = registry;
    keysWritten = addCounter("keys_written", "Puts, deletes and range deletes of edge keys.");
    batches =
        addCounter("batches", "Batches by outcome: accepted, rejected, malformed.", "outcome");
    stateReads = addCounter("state_reads", "States that the guard had to read from RocksDB.");
    parentConnections = addCounter("parent_connections", "Subscriptions to a parent.");
    backupFrames = addCounter("backup_frames", "Frames read from others while the parent stalled.");
    installedCheckpoints = addCounter("checkpoints_installed", "Checkpoints installed from peers.");
    quarantines = addCounter("quarantines", "Replicas discarded as corrupt or divergent.");
    digests = addCounter("digests", "Key ranges hashed for comparison with other nodes.");
    digestMismatches = addCounter("digest_mismatches", "Digest rounds in which nodes disagreed.");
    LatencyHistogram stages =
        new LatencyHistogram(registry, "sablewire_edge_stage_seconds", "Time per edge-log frame.");
    fetchTime = stages.getStage("fetch");
    applyTime = stages.getStage("apply");
  }

  private Counter addCounter(String name, String help, String... labelNames) {
    return registerCounter(registry, "sablewire_edge_" + name + "_total", help, labelNames);
  }

  public void addGauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name("sablewire_edge_" + name)
        .help(help)
        .callback(callback -> callback.call(value.getAsDouble()))
        .register(registry);
  }

  void recordCommit(AppliedCommit applied, long startNanos) {
    applyTime.recordSince(startNanos);
    stateReads.inc(applied.stateReadCount());
    keysWritten.inc(applied.keyCount());
    batches.labelValues("accepted").inc(applied.acceptedCount());
    batches.labelValues("rejected").inc(applied.rejectedCount());
    batches.labelValues("malformed").inc(applied.malformedCount());
  }
}
