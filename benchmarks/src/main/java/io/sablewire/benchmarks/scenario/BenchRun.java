package io.sablewire.benchmarks.scenario;

import com.google.errorprone.annotations.FormatMethod;
import io.sablewire.benchmarks.data.Dataset;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.benchmarks.load.ChangeStream;
import io.sablewire.benchmarks.load.Findings;
import io.sablewire.benchmarks.load.Findings.Kind;
import io.sablewire.benchmarks.load.LatencySeries;
import io.sablewire.benchmarks.load.LatencySeries.Summary;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.load.LoadDriver;
import io.sablewire.benchmarks.load.ProbeSettings;
import io.sablewire.benchmarks.load.SeedChecker;
import io.sablewire.benchmarks.load.Workload;
import io.sablewire.benchmarks.report.ClusterUsage;
import io.sablewire.benchmarks.report.NodeSnapshot;
import io.sablewire.benchmarks.report.Report;
import io.sablewire.benchmarks.system.NodeProcesses;
import io.sablewire.benchmarks.system.SablewireTarget;
import io.sablewire.benchmarks.system.Target;
import io.sablewire.cli.demo.ClusterController.CommandResult;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The state of one run, and the steps that scenarios share. */
public final class BenchRun implements AutoCloseable {
  static final Duration SEEDING_TIMEOUT = Duration.ofMinutes(30);

  private static final int VERIFY_EXIT_STILL_CHANGING = 3;
  private static final int MAX_VERIFY_ATTEMPTS = 3;

  final ScenarioOptions options;
  final Dataset dataset;
  final Target target;
  final Report report;
  final Findings findings;
  private final PrintWriter log;
  private final List<LoadDriver> drivers = new ArrayList<>();
  private final long createdNanos = System.nanoTime();
  private long measurementStartNanos;
  private double startCpuSeconds;
  private double startStealSeconds;
  private Map<String, NodeSnapshot> startSnapshots = Map.of();

  public BenchRun(
      ScenarioOptions options, Target target, Report report, Findings findings, PrintWriter log) {
    this.options = options;
    this.dataset = options.createDataset();
    this.target = target;
    this.report = report;
    this.findings = findings;
    this.log = log;
  }

  SablewireTarget getSablewire() {
    if (target instanceof SablewireTarget sablewire) {
      return sablewire;
    }
    throw new UsageException("This scenario needs --target sablewire");
  }

  @FormatMethod
  void logProgress(String format, Object... arguments) {
    log.printf(
        Locale.ROOT,
        "[%6.1f s] %s%n",
        Window.since(createdNanos).getSeconds(),
        format.formatted(arguments));
    log.flush();
  }

  void seedDataset() throws IOException, InterruptedException {
    logProgress("seeding %d zones", dataset.zoneCount());
    long startNanos = System.nanoTime();
    target.seedDataset();
    logProgress("waiting until the zones are served");
    waitUntilDatasetServed();
    report.addMetric("seeding_s", Window.since(startNanos).getSeconds());
  }

  void waitUntilDatasetServed() throws IOException {
    List<InetSocketAddress> nodes = target.getDnsAddresses();
    SeedChecker.waitUntilServed(
        dataset::getZone,
        dataset.zoneCount(),
        nodes.subList(0, nodes.size() - options.joiningNodeCount),
        SEEDING_TIMEOUT);
  }

  LoadDriver createDriver() throws IOException {
    ProbeSettings settings =
        new ProbeSettings(
            target.getDnsAddresses(),
            Duration.ofNanos(1000L * options.pollIntervalMicros),
            options.maxTimedRate,
            Duration.ofSeconds(options.visibilityTimeoutSeconds),
            target.isFreshData(),
            options.subtractsNetworkDelay,
            options.probePort);
    LoadDriver driver =
        new LoadDriver(
            target.openWriter(options.getRequestTimeout()),
            settings,
            findings,
            options.seed + drivers.size() + ((long) options.generator.index() << Integer.SIZE));
    drivers.add(driver);
    return driver;
  }

  /** Flips settings, or edits records where the protocol has no settings. */
  Workload createSettingsWorkload(Function<RandomGenerator, SeededZone> zoneSampler) {
    return target.supportsSettings()
        ? Workload.flipSettings(zoneSampler)
        : Workload.editRecords(zoneSampler);
  }

  void waitForWarmup() throws InterruptedException {
    logProgress("warming up for %d s", options.warmupSeconds);
    Thread.sleep(Duration.ofSeconds(options.warmupSeconds));
  }

  /** Takes the nodes' initial counters and returns time zero of the timelines. */
  long startMeasurement() {
    startSnapshots = captureSnapshots();
    logProgress("measuring");
    startCpuSeconds = NodeProcesses.getCpuSeconds(ProcessHandle.current());
    startStealSeconds = NodeProcesses.getStealSeconds();
    measurementStartNanos = System.nanoTime();
    return measurementStartNanos;
  }

  /** Logs an event, marks it on the timelines and returns its time. */
  long markEvent(String name) {
    logProgress("%s", name);
    report.addEvent(name, Window.since(measurementStartNanos).getSeconds());
    return System.nanoTime();
  }

  /** Stops the load, waits for its changes and returns the window since time zero. */
  Window endMeasurement() {
    Window window = Window.since(measurementStartNanos);

    drivers.forEach(driver -> driver.getStreams().forEach(ChangeStream::stop));
    drivers.forEach(LoadDriver::drainStreams);
    double drainedSeconds = Window.since(measurementStartNanos).getSeconds();
    report.addMetric(
        "generator_cores",
        (NodeProcesses.getCpuSeconds(ProcessHandle.current()) - startCpuSeconds) / drainedSeconds);
    report.addMetric(
        "steal_cores", (NodeProcesses.getStealSeconds() - startStealSeconds) / drainedSeconds);
    ClusterUsage usage = new ClusterUsage(startSnapshots, captureSnapshots());
    usage.reportStages(report, log);
    usage.addToReport(report);
    for (LoadDriver driver : drivers) {
      driver
          .getStreams()
          .forEach(stream -> report.addTimeline(stream.getName(), stream.getVisibility(), window));
    }
    return window;
  }

  /** Reports each stream and their union, and returns the union's summary. */
  Summary reportStreams(List<ChangeStream> streams, Window window) {
    if (streams.size() > 1) {
      streams.forEach(
          stream -> report.addLatency(stream.getName(), stream.getVisibility(), window));
    }
    Summary summary =
        report.addLatency("all", mergeSeries(streams, ChangeStream::getVisibility), window);
    report.addLatency("(reply)", mergeSeries(streams, ChangeStream::getReplies), window);
    report.addLatency(
        "(generator delay)", mergeSeries(streams, ChangeStream::getSendDelays), window);
    return summary;
  }

  static LatencySeries mergeSeries(
      List<ChangeStream> streams, Function<ChangeStream, LatencySeries> selector) {
    return LatencySeries.merge(streams.stream().map(selector).toList());
  }

  Map<String, NodeSnapshot> captureSnapshots() {
    return target instanceof SablewireTarget sablewire
        ? NodeSnapshot.captureCluster(
            sablewire.getController().readClusterFile(), options.probePort)
        : Map.of();
  }

  /** Reads every written register back and compares the edge nodes with the database. */
  public void checkFinalState() {
    if (!drivers.isEmpty()) {
      logProgress("reading back");
      report.addMetric(
          "probe_queries", drivers.stream().mapToLong(LoadDriver::getQueryCount).sum());
      report.addMetric(
          "registers_read_back", drivers.stream().mapToLong(LoadDriver::readBackRegisters).sum());
      close();
    }
    if (options.skipsVerify
        || options.generator.index() > 0
        || !(target instanceof SablewireTarget sablewire)) {
      return;
    }
    logProgress("verifying");
    long startNanos = System.nanoTime();
    CommandResult result;
    int attemptCount = 0;
    do {
      result = sablewire.getController().runCommand("verify");
    } while (result.exitCode() == VERIFY_EXIT_STILL_CHANGING
        && ++attemptCount < MAX_VERIFY_ATTEMPTS);
    report.addMetric("verify_s", Window.since(startNanos).getSeconds());
    report.addMetric("verify_exit_code", result.exitCode());
    if (result.exitCode() != 0) {
      String message = result.output() + result.errors();
      logProgress("%s", message);
      findings.add(Kind.FAILED_CHECK, "verify: " + message);
    }
  }

  @Override
  public void close() {
    drivers.forEach(LoadDriver::close);
    drivers.clear();
  }
}
