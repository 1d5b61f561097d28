package io.sablewire.systemtests.harness;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Suppliers;
import com.google.common.collect.ObjectArrays;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.cli.client.ApiResponse;
import io.sablewire.cli.client.ClientOptions;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.local.ClusterSize;
import io.sablewire.launcher.local.ClusterStatus;
import io.sablewire.launcher.local.LocalCluster;
import io.sablewire.launcher.node.NodeContext;
import io.sablewire.launcher.node.NodeProcess;
import io.sablewire.launcher.node.PrivateFiles;
import io.sablewire.runtime.Backoff;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import picocli.CommandLine;

/**
 * A local cluster in a temporary directory, on free ports. Node logs are kept in {@code
 * target/cluster-logs}. Tests on a shared cluster use their own domains and inject no faults.
 */
public final class TestCluster implements AutoCloseable {
  /** Long enough for any one step on a busy machine with two cores. */
  public static final Duration TIMEOUT = Duration.ofMinutes(3);

  private static final Supplier<TestCluster> SHARED_SMALL =
      Suppliers.memoize(() -> start("--small"));

  private static final AtomicInteger DOMAIN_COUNTER = new AtomicInteger();

  private static final Pattern BOUND_FILE = Pattern.compile("served position in file=([^\"]+)");

  static {
    // Otherwise an exception in any thread of one test fails the waits of all concurrent tests.
    Awaitility.doNotCatchUncaughtExceptionsByDefault();
  }

  private final PortRange ports;
  private final LocalCluster cluster;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  private TestCluster() throws IOException {
    ports = PortRange.reserve();
    Path directory = Files.createTempDirectory("sablewire-cluster-");
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    cluster = new LocalCluster(directory);
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Returns the shared cluster with one node of each role. Do not close it. */
  public static TestCluster getSharedSmall() {
    return SHARED_SMALL.get();
  }

  /** Starts a private cluster with the flags of {@code local up}, such as --small --builders=2. */
  public static TestCluster start(String... flags) {
    TestCluster testCluster = create();
    try {
      testCluster.startAll(flags);
      return testCluster;
    } catch (Exception e) {
      testCluster.close();
      throw new IllegalStateException("Cannot start the cluster", e);
    }
  }

  /** Reserves a directory and ports, and starts nothing. */
  public static TestCluster create() {
    try {
      return new TestCluster();
    } catch (IOException e) {
      throw new IllegalStateException("Cannot create the cluster directory", e);
    }
  }

  /** Returns a domain name, without the trailing dot, that no other test uses. */
  public static String createDomainName() {
    return "zone-" + DOMAIN_COUNTER.incrementAndGet() + ".test";
  }

  /** Starts all nodes that are not running, as {@code local up} does. */
  public void startAll(String... flags) throws Exception {
    ClusterSize size =
        CommandLine.populateCommand(
            new ClusterSize(), ObjectArrays.concat(flags, "--base-port=" + getBasePort()));
    int portCount = size.createLayout().nodes().stream().mapToInt(n -> n.ports().size()).sum();
    checkArgument(portCount <= ports.getPortCount(), "portCount=%s is too large", portCount);
    cluster.startAll(size);
  }

  public void stopAll() throws Exception {
    cluster.stopAll();
  }

  public void killAll() throws Exception {
    cluster.openNodes().killAll();
  }

  public int getBasePort() {
    return ports.getBasePort();
  }

  public Path getDirectory() {
    return cluster.getDirectory();
  }

  /** Reads cluster.json, whose pids change when nodes restart. */
  public ClusterFile readFile() {
    return ClusterFile.read(getDirectory());
  }

  public ApiClient createApiClient() {
    return ApiClient.forCluster(readFile(), readFile().apiUrls(), ClientOptions.DEFAULT);
  }

  /** Returns the values of the samples whose name and labels start with {@code prefix}. */
  public List<Double> listSamples(String prefix, String nodeName) {
    return sendAdminRequest(nodeName, ApiRequest.get("/metrics"))
        .body()
        .lines()
        .filter(line -> line.startsWith(prefix))
        .map(line -> Double.valueOf(line.substring(line.lastIndexOf(' ') + 1)))
        .toList();
  }

  /** Returns the sum of the matching samples on the nodes. */
  public long readMetric(String prefix, String... nodeNames) {
    return Stream.of(nodeNames)
        .flatMap(name -> listSamples(prefix, name).stream())
        .mapToLong(Double::longValue)
        .sum();
  }

  /** Sends {@code request} once, with the operator token. */
  public ApiResponse sendAdminRequest(String nodeName, ApiRequest request) {
    ClusterFile file = readFile();
    try (ApiClient admin =
        new ApiClient(
            List.of(file.findNode(nodeName).adminUrl()),
            file.operatorToken(),
            ClientOptions.DEFAULT
                .withTimeouts(TIMEOUT, Duration.ZERO)
                .withCaFile(file.tlsCa() == null ? null : Path.of(file.tlsCa())))) {
      return admin.send(request).join();
    }
  }

  public ClusterStatus probeStatus(long zoneId) throws Exception {
    return ClusterStatus.probe(cluster, zoneId);
  }

  /** Runs {@code bin/sablewire ARGUMENTS --dir D}. */
  public CommandResult runSablewire(String... arguments) throws IOException, InterruptedException {
    return CommandResult.runSablewire(ObjectArrays.concat(arguments, "--dir=" + getDirectory()));
  }

  /** Runs {@code verify} until no zone is changing, and asserts that no key differs. */
  public void assertVerified(String... flags) {
    CommandResult result =
        await()
            .atMost(TIMEOUT)
            .pollDelay(Duration.ZERO)
            .until(
                () -> runSablewire(ObjectArrays.concat("verify", flags)), r -> r.exitCode() != 3);
    assertThat(result.exitCode()).as("verify: %s", result).isZero();
  }

  /** Starts a node and waits until it is ready. */
  public void startNode(String name) throws Exception {
    NodeProcess process = cluster.openNode(name);
    checkState(
        cluster.startNode(name) || process.waitUntilReady(TIMEOUT),
        "node=%s is not ready. %s",
        name,
        process.describeLog());
  }

  /** Starts a node that may be unable to become ready. */
  public void startNodeWithoutWaiting(String name) throws Exception {
    cluster.launchNode(name);
  }

  public boolean isNodeReady(String name) throws InterruptedException {
    return cluster.openNode(name).isReady();
  }

  public void stopNode(String name) throws Exception {
    cluster.openNode(name).stop();
  }

  public void killNode(String name) throws IOException, InterruptedException {
    NodeProcess process = cluster.openNode(name);
    process.sendSignal("KILL");
    checkState(process.waitUntilStopped(TIMEOUT), "node=%s survived SIGKILL", name);
  }

  /**
   * Suspends only the node's main process. On a database node that is the failover agent, without
   * which PostgreSQL keeps running. To freeze the whole node, signal {@link TestShard#listPids}.
   */
  public void pauseNode(String name) throws IOException, InterruptedException {
    cluster.openNode(name).sendSignal("STOP");
  }

  public void resumeNode(String name) throws IOException, InterruptedException {
    cluster.openNode(name).sendSignal("CONT");
  }

  public NodeContext getContext(String name) {
    return cluster.openNode(name).context();
  }

  public Path getDataDirectory(String name) {
    return getContext(name).getDataDirectory();
  }

  /** Deletes the data of a node that is not running. */
  public void emptyDataDirectory(String name) throws IOException, InterruptedException {
    cluster.openNode(name).waitForFreePorts();
    // A postmaster that outlives its agent deletes postmaster.pid after it has closed its port.
    new Backoff(Duration.ofMillis(50), Duration.ofSeconds(1))
        .runWithRetries(
            TIMEOUT,
            FileSystemException.class::isInstance,
            () -> {
              PrivateFiles.deleteRecursively(getDataDirectory(name));
              return true;
            });
    Files.createDirectory(getDataDirectory(name));
  }

  /** Deletes what an edge node that is not running has in the machine's memory, like a reboot. */
  public void clearEdgeMemory(String name) throws IOException {
    checkState(
        deleteBoundFiles(getContext(name).getLogFile()),
        "The log of node=%s names no bound file",
        name);
  }

  /** Returns whether {@code logFile} names any. */
  private static boolean deleteBoundFiles(Path logFile) throws IOException {
    Matcher matcher = BOUND_FILE.matcher(Files.readString(logFile, StandardCharsets.ISO_8859_1));
    boolean isFound = false;
    while (matcher.find()) {
      Files.deleteIfExists(Path.of(matcher.group(1)));
      isFound = true;
    }
    return isFound;
  }

  /** Moves {@code source} into the place of the data of a node that is not running. */
  public void replaceDataDirectory(String name, Path source)
      throws IOException, InterruptedException {
    emptyDataDirectory(name);
    Files.move(source, getDataDirectory(name), StandardCopyOption.REPLACE_EXISTING);
  }

  /** Copies a running database node with pg_basebackup, and returns the copy's directory. */
  public Path backUpDatabase(String name) throws IOException, InterruptedException {
    Path backup = Files.createTempDirectory(getDirectory(), "backup-");
    String url = TestDatabases.formatUrl(readFile(), name);
    TestDatabases.runProgram(
            "pg_basebackup", url, "--checkpoint=fast", "--no-sync", "--pgdata=" + backup)
        .requireOutput();
    return backup;
  }

  /** Copies the data directory of a node that is stopped or paused, and returns the copy. */
  public Path copyDataDirectory(String name) throws IOException, InterruptedException {
    Path copy = Files.createTempDirectory(getDirectory(), "copy-").resolve(name);
    CommandResult.runProgram(
            List.of("cp", "-a", getDataDirectory(name).toString(), copy.toString()), "")
        .requireOutput();
    return copy;
  }

  public String readLog(String name) throws IOException {
    return Files.readString(getContext(name).getLogFile());
  }

  /** Kills all nodes and deletes their data. */
  @Override
  public void close() {
    if (isClosed.getAndSet(true)) {
      return;
    }
    try (ports) {
      if (Files.exists(getDirectory().resolve("logs"))) {
        killAll();
        try (var logFiles =
            Files.newDirectoryStream(getDirectory().resolve("logs"), "edge-*.log")) {
          for (Path logFile : logFiles) {
            deleteBoundFiles(logFile);
          }
        }
        Path logArchive = Files.createDirectories(Path.of("target", "cluster-logs"));
        CommandResult.runProgram(
                List.of(
                    "cp",
                    "-r",
                    getDirectory() + "/logs",
                    logArchive + "/" + getDirectory().getFileName()),
                "")
            .requireOutput();
      }
      PrivateFiles.deleteRecursively(getDirectory());
    } catch (Exception e) {
      throw new IllegalStateException("Cannot remove the cluster in " + getDirectory(), e);
    }
  }
}
