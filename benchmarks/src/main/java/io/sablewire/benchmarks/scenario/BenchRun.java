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
import io.sablewire.benchmarks.load.QueryLoad;
import io.sablewire.benchmarks.load.SeedChecker;
import io.sablewire.benchmarks.load.Workload;
import io.sablewire.benchmarks.monitor.ClusterMonitor;
import io.sablewire.benchmarks.monitor.ProgressLog;
import io.sablewire.benchmarks.report.ClusterUsage;
import io.sablewire.benchmarks.report.EditCostTable;
import io.sablewire.benchmarks.report.EditTables;
import io.sablewire.benchmarks.report.MachineTables;
import io.sablewire.benchmarks.report.NodeSnapshot;
import io.sablewire.benchmarks.report.Report;
import io.sablewire.benchmarks.report.RewriteTables;
import io.sablewire.benchmarks.system.NodeProcesses;
import io.sablewire.benchmarks.system.SablewireTarget;
import io.sablewire.benchmarks.system.Target;
import io.sablewire.cli.demo.ClusterController.CommandResult;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The state of one run, and the steps that scenarios share. */
public final class BenchRun implements AutoCloseable {
  static final Duration SEEDING_TIMEOUT = Duration.ofMinutes(30);

  private static final int VERIFY_EXIT_STILL_CHANGING = 3;
  private static final Duration ABORT_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_VERIFY_ATTEMPTS = 3;

  final ScenarioOptions options;
  final Dataset dataset;
  final Target target;
  final Report report;
  final Findings findings;
  private final PrintWriter log;
  private final List<LoadDriver> drivers = new CopyOnWriteArrayList<>();
  private final List<Map.Entry<String, Window>> endedPhases = new CopyOnWriteArrayList<>();
  private final long createdNanos = System.nanoTime();
  private volatile long measurementStartNanos;
  // Whether a measurement has started whose tables are not in the report yet.
  private final AtomicBoolean isMeasuring = new AtomicBoolean();
  private volatile @Nullable ClusterMonitor monitor;
  private volatile @Nullable ProgressLog progressLog;
  private volatile @Nullable TimedRewrite reportedRewrite;
  private volatile @Nullable Window endedWindow;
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
    if (target instanceof SablewireTarget sablewire) {
      try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
        var _ =
            timer.scheduleAtFixedRate(
                () -> logProgress("zones in the database: %d", sablewire.countSeededZones()),
                15,
                15,
                TimeUnit.SECONDS);
        sablewire.seedDataset(
            () -> {
              timer.shutdown();
              endPhase("copy and fill");
            });
      }
    } else {
      target.seedDataset();
    }
    endPhase("fill");
    logProgress("waiting until the zones are served");
    waitUntilDatasetServed();
    report.addMetric("seeding_s", Window.since(startNanos).getSeconds());
  }

  /** During a measurement, gives the time since the previous phase its own rows in the tables. */
  void endPhase(String name) {
    if (isMeasuring.get()) {
      Window phase =
          Window.since(
              endedPhases.isEmpty()
                  ? measurementStartNanos
                  : endedPhases.getLast().getValue().endNanos());
      endedPhases.add(Map.entry("%s, %.0f s".formatted(name, phase.getSeconds()), phase));
      markEvent("ended: " + name);
    }
  }

  void waitUntilDatasetServed() throws IOException {
    List<InetSocketAddress> nodes = target.getDnsAddresses();
    SeedChecker.waitUntilServed(
        dataset::getZone,
        dataset.zoneCount(),
        nodes.subList(0, nodes.size() - options.joiningNodeCount),
        SEEDING_TIMEOUT);
  }

  /** Starts the sampling, the echo and the query load, unless they run or the target is a peer. */
  void startMonitor(int queryRate) throws IOException {
    if (queryRate < 0 || queryRate > QueryLoad.MAX_RATE) {
      throw new UsageException("--query-rate must be from 0 to %d", QueryLoad.MAX_RATE);
    }
    if (monitor == null && target instanceof SablewireTarget sablewire) {
      ClusterMonitor started = new ClusterMonitor(sablewire, options.probePort, dataset, queryRate);
      monitor = started;
      progressLog = new ProgressLog(started, drivers, line -> logProgress("%s", line));
    }
  }

  /** {@code rewrite} must start with the measurement. */
  void setReportedRewrite(TimedRewrite rewrite) {
    reportedRewrite = rewrite;
  }

  LoadDriver createDriver() throws IOException {
    startMonitor(options.getQueryRate(/* isHeadline= */ false));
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
    isMeasuring.set(true);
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
    endedWindow = window;
    drivers.forEach(driver -> driver.getStreams().forEach(ChangeStream::stop));
    drivers.forEach(LoadDriver::drainStreams);
    double drainedSeconds = Window.since(measurementStartNanos).getSeconds();
    report.addMetric(
        "generator_cores",
        (NodeProcesses.getCpuSeconds(ProcessHandle.current()) - startCpuSeconds) / drainedSeconds);
    report.addMetric(
        "steal_cores", (NodeProcesses.getStealSeconds() - startStealSeconds) / drainedSeconds);
    reportMeasurement(window);
    return window;
  }

  public boolean hasMeasurement() {
    return isMeasuring.get() || endedWindow != null;
  }

  /** Reports what has been measured so far, in a run that was stopped or has failed. */
  public void abortMeasurement() {
    report.markPartial();
    if (!isMeasuring.get()) {
      return;
    }
    Window window = Objects.requireNonNullElse(endedWindow, Window.since(measurementStartNanos));
    drivers.forEach(driver -> driver.getStreams().forEach(ChangeStream::stop));
    drivers.forEach(driver -> driver.abortStreams(ABORT_TIMEOUT));
    report.addMetric(
        "changes_without_reply", drivers.stream().mapToInt(LoadDriver::getOutstandingCount).sum());
    reportMeasurement(window);
  }

  private synchronized void reportMeasurement(Window window) {
    if (!isMeasuring.getAndSet(false)) {
      return;
    }
    ClusterUsage usage = new ClusterUsage(startSnapshots, captureSnapshots());
    stopMonitor();
    ClusterMonitor stopped = monitor;
    if (stopped != null) {
      reportTables(stopped, window);
    }
    usage.reportStages(report);
    usage.addToReport(report);
    for (LoadDriver driver : drivers) {
      driver
          .getStreams()
          .forEach(stream -> report.addTimeline(stream.getName(), stream.getVisibility(), window));
    }
  }

  private void reportTables(ClusterMonitor stopped, Window window) {
    List<ChangeStream> streams =
        drivers.stream().flatMap(driver -> driver.getStreams().stream()).toList();
    new EditTables(stopped, streams, window).addTo(report, options.subtractsNetworkDelay);
    Map<String, Window> phases = new LinkedHashMap<>(Map.of("whole window", window));
    endedPhases.forEach(phase -> phases.put(phase.getKey(), phase.getValue()));
    Window steadyPeriod = window;
    TimedRewrite rewrite = reportedRewrite;
    if (rewrite != null) {
      RewriteTables tables = new RewriteTables(stopped, rewrite.getTimeline(), window);
      tables.addTo(report);
      phases.putAll(tables.listSampledPhases());
      steadyPeriod = tables.getReferencePeriod();
    }
    if (!streams.isEmpty()) {
      new EditCostTable(stopped, steadyPeriod).addTo(report);
    }
    new MachineTables(stopped, phases).addTo(report);
  }

  private void stopMonitor() {
    Optional.ofNullable(progressLog).ifPresent(ProgressLog::close);
    Optional.ofNullable(monitor).ifPresent(ClusterMonitor::close);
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
    stopMonitor();
    drivers.forEach(LoadDriver::close);
    drivers.clear();
  }
}
