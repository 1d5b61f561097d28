package io.sablewire.checker;

import io.sablewire.checker.analysis.Report;
import io.sablewire.checker.client.Clients;
import io.sablewire.checker.client.Cluster;
import io.sablewire.checker.faults.FailoverWatch;
import io.sablewire.checker.faults.FaultInjector;
import io.sablewire.checker.faults.FaultKind;
import io.sablewire.checker.faults.ImportStep;
import io.sablewire.checker.faults.LocalNodes;
import io.sablewire.checker.faults.PartitionMoves;
import io.sablewire.checker.history.History;
import io.sablewire.checker.workload.Workload;
import io.sablewire.checker.workload.WorkloadOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code sablewire check}. Exits with 1 if a promise was broken. */
@Command(
    name = "check",
    description =
        "Records clients under load and faults, and checks the record against each promise.")
public final class CheckCommand implements Callable<Integer> {
  private static final String TEST_NETWORK_COMMAND = "scripts/test-network.sh run sablewire check";

  @Spec CommandSpec spec;
  @Mixin WorkloadOptions workloadOptions;

  @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Duration of the load. Default: ${DEFAULT-VALUE}.")
  int durationSeconds = 300;

  @Option(
      names = "--min-faults",
      paramLabel = "N",
      description = "Continue beyond --seconds until N faults were injected. Default: 0.")
  int minFaultCount;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description =
          "Use the running cluster in D/cluster.json. Default: start a temporary one with TLS.")
  @Nullable Path clusterDirectory;

  @Option(
      names = "--faults",
      paramLabel = "KIND",
      split = ",",
      description =
          "Any of ${COMPLETION-CANDIDATES}. Some destroy a node's data."
              + " Default: all on a temporary cluster, none with --dir.")
  @Nullable List<FaultKind> faultKinds;

  @Option(names = "--no-faults", description = "Inject no fault, and expect no failover.")
  boolean isFaultFree;

  @Option(
      names = "--moves",
      description =
          "Move partitions between the shards throughout the run, beside any faults."
              + " Replaces the fault partition_move.")
  boolean isMovingPartitions;

  @Option(
      names = "--roles",
      paramLabel = "ROLE",
      split = ",",
      description = "The roles that get faults. Default: all.")
  List<String> roles = List.of("api", "builder", "edge", "log", "database", "coordinator");

  @Option(
      names = "--import-steps",
      paramLabel = "STEP",
      split = ",",
      description =
          "The steps that the import and image faults are aimed at: ${COMPLETION-CANDIDATES}."
              + " These faults need --giant-names of at least 23000. Default: all.")
  List<ImportStep> importSteps = List.of(ImportStep.values());

  @Option(
      names = "--fault-log",
      paramLabel = "FILE",
      description =
          "Another program injects the faults and lists them in FILE, as lines of"
              + " 'START END KIND' with times in seconds since the epoch.")
  @Nullable Path faultLog;

  @Option(
      names = "--stop-file",
      paramLabel = "FILE",
      description = "With --fault-log: end the load as soon as FILE exists.")
  @Nullable Path stopFile;

  @Option(
      names = "--history",
      paramLabel = "D",
      description = "Where to keep the history. Default: a temporary directory.")
  @Nullable Path historyDirectory;

  @Option(names = "--analyze", description = "Run nothing; check the existing --history.")
  boolean isAnalysisOnly;

  @Parameters(paramLabel = "FLAG", description = "After --: flags of 'local up'.")
  List<String> clusterFlags = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    validateOptions();
    Path workDirectory = Files.createTempDirectory("sablewire-check-");
    Path history = historyDirectory == null ? workDirectory.resolve("history") : historyDirectory;
    getOutput().printf("seed=%d, history=%s%n", seed, history);
    if (clusterDirectory != null) {
      recordHistory(new LocalNodes(clusterDirectory), history);
    } else if (!isAnalysisOnly) {
      recordOnTemporaryCluster(new LocalNodes(workDirectory.resolve("cluster")), history);
    }
    Report report = Report.checkHistory(history, faultLog);
    report.printSummary(getOutput());
    boolean isPassed = report.listBrokenPromises().isEmpty();
    if (isPassed || (historyDirectory != null && !Files.exists(workDirectory.resolve("cluster")))) {
      LocalNodes.deleteDirectory(workDirectory);
    } else {
      getOutput().println("The files of this run are kept in " + workDirectory);
    }
    return isPassed ? 0 : 1;
  }

  private void validateOptions() {
    String error = null;
    if (!workloadOptions.isValid()) {
      error = "--rate, --read-rate and --domains must be at least 1, --giant-names at least 40";
    } else if (isAnalysisOnly && (historyDirectory == null || clusterDirectory != null)) {
      error = "--analyze needs --history and excludes --dir";
    } else if (faultKinds != null && (isFaultFree || faultLog != null)) {
      error = "--faults excludes --no-faults and --fault-log";
    } else if (faultKinds != null && !faultKinds.stream().allMatch(FaultKind::isAvailable)) {
      error = "Partitions and blackholes need " + TEST_NETWORK_COMMAND;
    } else if (clusterDirectory != null
        && !Files.exists(clusterDirectory.resolve(Cluster.FILE_NAME))) {
      error = "--dir=" + clusterDirectory + " has no " + Cluster.FILE_NAME;
    }
    if (error != null) {
      throw new ParameterException(spec.commandLine(), error);
    }
  }

  private void recordOnTemporaryCluster(LocalNodes nodes, Path history) throws Exception {
    Thread shutdownHook = new Thread(() -> stopCluster(nodes));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      clusterFlags.removeIf("--tls"::equals);
      clusterFlags.addAll(0, List.of("up", "--tls"));
      nodes.runLocalCommand(clusterFlags.toArray(String[]::new));
      recordHistory(nodes, history);
    } finally {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
      stopCluster(nodes);
    }
  }

  private void recordHistory(LocalNodes nodes, Path directory) throws Exception {
    Cluster cluster = Cluster.readFile(nodes.directory());
    if (isMovingPartitions && cluster.databaseUrls().size() < 2) {
      throw new ParameterException(spec.commandLine(), "--moves needs at least 2 shards");
    }
    try (History history = new History(directory);
        Clients clients = Clients.connect(cluster, history)) {
      new Workload(clients, workloadOptions, seed)
          .runLoad(giant -> runWithMoves(nodes, clients, giant));
    }
  }

  private void runWithMoves(LocalNodes nodes, Clients clients, Workload.Giant giant)
      throws Exception {
    AtomicBoolean isStopping = new AtomicBoolean(!isMovingPartitions);
    PartitionMoves moves =
        new PartitionMoves(nodes, clients, new SplittableRandom(seed).split(), getOutput());
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> mover =
          executor.submit(
              () -> {
                moves.repeatMoves(isStopping::get);
                return true;
              });
      try {
        runScenario(nodes, clients, giant);
      } finally {
        isStopping.set(true);
      }
      mover.get();
    }
  }

  private void runScenario(LocalNodes nodes, Clients clients, Workload.Giant giant)
      throws Exception {
    getOutput().printf("%s load started%n", Instant.now());
    Duration duration = Duration.ofSeconds(durationSeconds);
    if (faultLog != null) {
      for (int second = 0;
          second < durationSeconds && (stopFile == null || !Files.exists(stopFile));
          second++) {
        Thread.sleep(Duration.ofSeconds(1));
      }
    } else if (faultKinds == null && (isFaultFree || clusterDirectory != null)) {
      new FailoverWatch(clients).watchLeaders(duration);
    } else {
      List<FaultKind> kinds =
          new ArrayList<>(faultKinds == null ? listAvailableFaults() : faultKinds);
      kinds.removeIf(kind -> isMovingPartitions && kind == FaultKind.PARTITION_MOVE);
      new FaultInjector(nodes, clients, giant, seed, getOutput())
          .injectFaults(
              kinds,
              roles,
              workloadOptions.usesImages() ? importSteps : List.of(),
              duration,
              minFaultCount);
    }
    getOutput().printf("%s load is ending%n", Instant.now());
  }

  private List<FaultKind> listAvailableFaults() {
    List<FaultKind> kinds = Stream.of(FaultKind.values()).filter(FaultKind::isAvailable).toList();
    if (kinds.size() < FaultKind.values().length) {
      getOutput().println("Skipping partitions and blackholes, which need " + TEST_NETWORK_COMMAND);
    }
    return kinds;
  }

  private static void stopCluster(LocalNodes nodes) {
    try {
      if (Files.exists(nodes.directory().resolve(Cluster.FILE_NAME))) {
        nodes.runLocalCommand("down");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }
}
