package io.sablewire.benchmarks.scenario;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.load.ChangeStream;
import io.sablewire.benchmarks.load.Findings.Kind;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.load.LoadDriver;
import io.sablewire.benchmarks.load.Workload;
import io.sablewire.benchmarks.system.NodeProcesses;
import io.sablewire.benchmarks.system.SablewireTarget;
import io.sablewire.cli.client.DnsProbe;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.cli.demo.ClusterController;
import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import io.sablewire.launcher.node.Role;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** Scenarios that fill an empty store or an empty edge node. */
final class RecoveryScenarios {
  private static final int COLD_EDIT_RATE = 50;

  private RecoveryScenarios() {}

  /** Creates the small zones and, with {@code --records}, the giant. Later runs reuse both. */
  static void runSeed(BenchRun run) throws IOException, InterruptedException {
    run.startMonitor(0);
    run.startMeasurement();
    run.seedDataset();
    if (run.options.recordCount != null) {
      LargeZone.load(run, LargeZone.defineGiant(run));
      run.endPhase("import");
    }
    run.endMeasurement();
  }

  /** Copies the data set into the database, times the backfill, and then runs the steady load. */
  static void runBackfill(BenchRun run) throws IOException, InterruptedException {
    SablewireTarget sablewire = run.getSablewire();
    run.logProgress("copying %d zones into the database", run.dataset.zoneCount());
    long startNanos = System.nanoTime();
    sablewire.copyDatasetToDatabase();
    run.report.addMetric("copy_s", Window.since(startNanos).getSeconds());
    run.report.addMetric(
        "record_count",
        run.dataset.streamZones().parallel().mapToLong(SeededZone::recordCount).sum());
    run.logProgress("filling the store");
    startNanos = System.nanoTime();
    sablewire.getAdminEndpoints().backfillStore();
    run.report.addResult("backfill_s", Window.since(startNanos).getSeconds());
    run.waitUntilDatasetServed();
    if (run.options.recordCount != null) {
      LargeZone.load(run, LargeZone.defineGiant(run));
    }
    // Zipf's law keeps most edits on cached zones; a uniform sample reaches those on disk.
    LoadDriver driver = run.createDriver();
    List<ChangeStream> streams = new ArrayList<>(LoadScenarios.startSteadyStreams(run, driver));
    streams.add(
        driver.startStream(
            "cold_edits",
            COLD_EDIT_RATE,
            Workload.editRecords(
                random -> run.dataset.getZone(random.nextInt(run.dataset.zoneCount())))));
    LoadScenarios.measureConstantLoad(run, streams);
  }

  /** Empties the last edge node's disk and times its first answer, which must be the newest. */
  static void runEdgeRestore(BenchRun run) throws IOException, InterruptedException {
    SablewireTarget sablewire = run.getSablewire();
    ClusterController controller = sablewire.getController();
    NodeEntry edge = controller.readClusterFile().findNodes(Role.EDGE).getLast();
    if (NodeProcesses.listProcesses(edge).isEmpty()) {
      throw new UsageException("Edge node=%s is not running on this machine", edge.name());
    }
    run.seedDataset();
    SeededZone giant = LargeZone.load(run, LargeZone.defineGiant(run)).zone();
    String name = "restored." + giant.name();
    String target = System.nanoTime() + ".example.";
    sablewire.applyEdits(giant, List.of(RRsetEdit.replace(name, "PTR", 60, target)));
    controller.runLocal("stop", edge.name());
    Path dataDirectory = Path.of(edge.dataDirectory());
    MoreFiles.deleteDirectoryContents(dataDirectory, RecursiveDeleteOption.ALLOW_INSECURE);

    long startNanos = run.startMeasurement();
    CompletableFuture<String> start =
        CompletableFuture.supplyAsync(
            () -> controller.runLocal("start", edge.name()), Thread::startVirtualThread);
    Message firstAnswer =
        new DnsProbe(Objects.requireNonNull(edge.dnsAddress()), Duration.ofMillis(100))
            .waitUntil(
                name,
                Type.PTR,
                response -> response.getRcode() != Rcode.SERVFAIL,
                BenchRun.SEEDING_TIMEOUT);
    double seconds = Window.since(startNanos).getSeconds();
    start.join();
    run.endMeasurement();
    if (!DnsProbe.getAnswerRdata(firstAnswer).equals(List.of(target))) {
      run.findings.add(
          Kind.REGRESSION,
          "node=%s answered before it had caught up: %s".formatted(edge.name(), firstAnswer));
    }
    double mebibytes =
        Streams.stream(MoreFiles.fileTraverser().breadthFirst(dataDirectory))
                .mapToLong(file -> file.toFile().length())
                .sum()
            / (double) (1 << 20);
    run.report.addResult("first_answer_s", seconds);
    run.report.addResult("data_mib", mebibytes);
    run.report.addResult("mib_per_s", mebibytes / seconds);
  }
}
