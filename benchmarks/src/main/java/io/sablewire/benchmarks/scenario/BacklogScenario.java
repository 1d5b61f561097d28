package io.sablewire.benchmarks.scenario;

import io.sablewire.benchmarks.load.ChangeStream;
import io.sablewire.benchmarks.load.LatencySeries.Summary;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.load.LoadDriver;
import io.sablewire.benchmarks.report.NodeSnapshot;
import io.sablewire.benchmarks.system.NodeProcesses;
import io.sablewire.cli.demo.ClusterController;
import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import io.sablewire.launcher.node.Commands;
import io.sablewire.launcher.node.Role;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Times new changes while restarted builders drain the changes of their outage. */
final class BacklogScenario {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /**
   * A lag is missing from the metrics while its partition moves, so one low reading is no proof.
   */
  private static final Duration SETTLE_TIME = Duration.ofSeconds(2);

  private BacklogScenario() {}

  static void runBacklog(BenchRun run) throws IOException, InterruptedException {
    ClusterController controller = run.getSablewire().getController();
    run.seedDataset();
    try (HeavyAccount account = new HeavyAccount(run, "backlog", 10 * run.dataset.zoneCount(), 1)) {
      LoadDriver driver = run.createDriver();
      List<ChangeStream> warmup = LoadScenarios.startSteadyStreams(run, driver);
      run.waitForWarmup();
      warmup.forEach(ChangeStream::stop);
      driver.drainStreams();
      List<NodeEntry> builders = controller.readClusterFile().findNodes(Role.BUILDER);
      for (NodeEntry builder : builders) {
        killNode(builder);
      }
      run.logProgress("saving changes without builders");
      List<CompletableFuture<String>> starts;
      try {
        HeavyAccount.Counts counts =
            account.sendWrites(
                FairnessScenario.createAddressWrite(1),
                1024,
                run.options.getRate(10_000),
                run.options.getDuration(60));
        run.report.addResult("backlog_changes", counts.savedCount());
      } finally {
        starts = builders.stream().map(node -> startNode(controller, node)).toList();
      }
      CompletableFuture.anyOf(starts.toArray(CompletableFuture<?>[]::new)).join();
      measureDrain(run, driver);
      starts.forEach(CompletableFuture::join);
      account.waitUntilInSync();
    }
  }

  private static void killNode(NodeEntry node) throws IOException, InterruptedException {
    List<Long> pids = NodeProcesses.listProcesses(node).stream().map(ProcessHandle::pid).toList();
    if (pids.isEmpty()) {
      throw new UsageException("Builder node=%s is not running on this machine", node.name());
    }
    Commands.sendSignal("KILL", pids);
  }

  private static CompletableFuture<String> startNode(ClusterController controller, NodeEntry node) {
    return CompletableFuture.supplyAsync(
        () -> controller.runLocal("start", node.name()), Thread::startVirtualThread);
  }

  /** The drain lasts until the builders lag by less than two seconds of the steady load. */
  private static void measureDrain(BenchRun run, LoadDriver driver) throws InterruptedException {
    long startNanos = System.nanoTime();
    List<ChangeStream> streams = LoadScenarios.startSteadyStreams(run, driver);
    run.startMeasurement();
    long endNanos = System.nanoTime();
    while (System.nanoTime() - endNanos < SETTLE_TIME.toNanos()) {
      if (Window.since(startNanos).getSeconds() > BenchRun.SEEDING_TIMEOUT.toSeconds()) {
        throw new IllegalStateException(
            "The backlog has not drained after timeout=" + BenchRun.SEEDING_TIMEOUT);
      }
      boolean isBehind = countLaggingEvents(run) > 2 * LoadScenarios.STEADY_RATE;
      Thread.sleep(POLL_INTERVAL);
      endNanos = isBehind ? System.nanoTime() : endNanos;
    }
    run.endMeasurement();
    Window drain = new Window(startNanos, endNanos);
    Summary summary = run.reportStreams(streams, drain);
    run.report.addResult("drain_s", drain.getSeconds());
    run.report.addResult("p50_ms", summary.p50Ms());
    run.report.addResult("p99_ms", summary.p99Ms());
  }

  private static double countLaggingEvents(BenchRun run) {
    return run.captureSnapshots().values().stream()
        .map(NodeSnapshot::samples)
        .flatMap(samples -> samples.entrySet().stream())
        .filter(sample -> sample.getKey().startsWith("sablewire_builder_partition_lag_events"))
        .mapToDouble(sample -> sample.getValue())
        .sum();
  }
}
