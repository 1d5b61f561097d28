package io.sablewire.systemtests.harness;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.failover.agent.AgentConfig;
import io.sablewire.failover.agent.ShardStore;
import io.sablewire.failover.rules.ShardState;
import io.sablewire.failover.rules.ShardState.Standby;
import io.sablewire.failover.rules.StoredRecord;
import io.sablewire.launcher.node.AgentProgram;
import io.sablewire.launcher.node.Commands;
import io.sablewire.launcher.node.DatabaseDriver;
import io.sablewire.launcher.node.DatabaseUser;
import io.sablewire.launcher.node.Installation;
import io.sablewire.launcher.node.JsonFiles;
import io.sablewire.launcher.node.NodeProcess;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.function.Executable;

/** Observes and disturbs the three database nodes of a cluster with one shard. */
public record TestShard(TestCluster cluster) {
  public static final String QUORUM_SIZE_QUERY =
      "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'";

  public static final List<String> DATABASES = List.of("database-1", "database-2", "database-3");

  /** Uses the database that a server offers even while it refuses clients. */
  public String runSql(String node, String sql) throws Exception {
    String url = TestDatabases.formatUrl(cluster.readFile(), node);
    return TestDatabases.runSql(url.replace("/sablewire?", "/postgres?"), sql);
  }

  /** Ends the recovery of a stopped standby with a checkpoint, on the primary's timeline. */
  public void appendOwnWal(String standby) throws Exception {
    Path directory = cluster.getDataDirectory(standby);
    Files.delete(directory.resolve("standby.signal"));
    String postgres = Installation.findPostgresProgram("postgres");
    Commands.run(
        Commands.concatenate(
            DatabaseUser.prepareCommandPrefix(directory, List.of()),
            List.of(postgres, "--single", "-D", directory.toString(), "postgres")),
        "");
  }

  public String readWalFileName(String primary) throws Exception {
    return runSql(primary, "SELECT pg_walfile_name(pg_current_wal_lsn())");
  }

  /** Inverts a byte of the record that ends at {@code endLsn}, before its alignment padding. */
  public WalByte damageWal(String standby, String endLsn) throws Exception {
    WalByte original = readWalByte(standby, "'%s'::pg_lsn - 8".formatted(endLsn));
    try (RandomAccessFile file = openWalFile(standby, original.fileName())) {
      file.seek(original.offset());
      file.write(~original.value());
    }
    return original;
  }

  /** Needs a running primary, which evaluates {@code lsnExpression}. */
  public WalByte readWalByte(String node, String lsnExpression) throws Exception {
    String query = "SELECT file_name || ' ' || file_offset FROM pg_walfile_name_offset(%s)";
    String[] location = runSql(waitForPrimary(), query.formatted(lsnExpression)).split(" ", 2);
    int offset = Integer.parseInt(location[1]);
    try (RandomAccessFile file = openWalFile(node, location[0])) {
      file.seek(offset);
      return new WalByte(location[0], offset, file.readByte());
    }
  }

  /** Zeroes the WAL from {@code start} on, which leaves no trace of later records. */
  public void eraseWal(String node, WalByte start) throws Exception {
    for (String name : cluster.getDataDirectory(node).resolve("pg_wal").toFile().list()) {
      if (name.matches("\\p{XDigit}{24}") && name.compareTo(start.fileName()) >= 0) {
        try (RandomAccessFile file = openWalFile(node, name)) {
          long length = file.length();
          file.setLength(name.equals(start.fileName()) ? start.offset() : 0);
          file.setLength(length);
        }
      }
    }
  }

  private RandomAccessFile openWalFile(String node, String name) throws Exception {
    return new RandomAccessFile(
        cluster.getDataDirectory(node).resolve("pg_wal", name).toFile(), "rw");
  }

  /** A location in the WAL, and its undamaged value. */
  public record WalByte(String fileName, int offset, byte value) {}

  public List<Long> listSenderPids(String node) throws Exception {
    String query =
        "SELECT string_agg(pid::text, ' ') FROM pg_stat_replication WHERE state = 'streaming'";
    return Stream.of(runSql(node, query).split(" ", -1)).map(Long::valueOf).toList();
  }

  /**
   * Stops some processes of a server, each within a system call. Elsewhere it may hold a spinlock,
   * which blocks the server's other processes until they panic.
   */
  public static void pauseServerProcesses(List<Long> pids) {
    for (long pid : pids) {
      await()
          .atMost(TIMEOUT)
          .pollDelay(Duration.ZERO)
          .pollInterval(Duration.ofMillis(10))
          .until(
              () -> {
                Commands.sendSignal("STOP", List.of(pid));
                if (isRunningUserCode(pid)) {
                  Commands.sendSignal("CONT", List.of(pid));
                  return false;
                }
                return true;
              });
    }
  }

  private static boolean isRunningUserCode(long pid) {
    try {
      String call = Files.readString(Path.of("/proc/" + pid + "/syscall"));
      return call.startsWith("-1") || call.startsWith("running");
    } catch (IOException e) {
      // The process has ended, or the host restricts ptrace.
      return false;
    }
  }

  public long findPid(String node, String backendType) throws Exception {
    return Long.parseLong(
        runSql(
            node, "SELECT pid FROM pg_stat_activity WHERE backend_type = '" + backendType + "'"));
  }

  public ShardState readState() throws Exception {
    return updateRecord(null).state();
  }

  /** Replaces the shard's record, as an agent that then fails would. */
  public ShardState updateState(UnaryOperator<ShardState> change) throws Exception {
    return updateRecord(record -> new StoredRecord(change.apply(record.state()), record.ancestry()))
        .state();
  }

  /** Replaces the record with its ancestry, or only reads it if {@code change} is null. */
  public StoredRecord updateRecord(UnaryOperator<StoredRecord> change) throws Exception {
    AgentConfig config = readAgentConfig();
    try (HttpClient client = AgentProgram.createStoreClient(config)) {
      ShardStore store = new ShardStore(client, config.storeUrls(), config.storeKey());
      await()
          .atMost(TIMEOUT)
          .pollDelay(Duration.ZERO)
          .ignoreException(IOException.class)
          .until(
              () -> {
                store.refreshState();
                StoredRecord next = change == null ? null : change.apply(store.getRecord());
                if (next != null && !next.equals(store.getRecord())) {
                  store.updateRecord(next);
                }
                return next == null || next.equals(store.getRecord());
              });
      return store.getRecord();
    }
  }

  private AgentConfig readAgentConfig() throws Exception {
    Path file = cluster.getContext(DATABASES.getFirst()).resolveFile(AgentProgram.CONFIG_FILE);
    return JsonFiles.read(file, AgentConfig.class);
  }

  /** Until then, an agent that restarts after an etcd member waits for both of its peers. */
  public void waitUntilEtcdStartTimesAreRecorded() throws Exception {
    AgentConfig config = readAgentConfig();
    try (HttpClient client = AgentProgram.createStoreClient(config)) {
      for (String url : config.storeUrls()) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url + "/metrics")).build();
        await()
            .atMost(TIMEOUT)
            .pollDelay(Duration.ZERO)
            .ignoreExceptions()
            .untilAsserted(
                () -> {
                  String metrics = client.send(request, BodyHandlers.ofString()).body();
                  String startTime = metrics.split("\nprocess_start_time_seconds ", 2)[1];
                  for (String node : DATABASES) {
                    assertThat(
                            Files.readAllLines(
                                cluster.getContext(node).resolveFile("etcd-start-times")))
                        .contains(url + " " + startTime.lines().findFirst().orElseThrow());
                  }
                });
      }
    }
  }

  /** Returns the record once {@code condition} holds. */
  public ShardState waitForState(Predicate<ShardState> condition) {
    return await().atMost(TIMEOUT).until(this::readState, condition);
  }

  public void waitUntilReplayed(String standby) throws Exception {
    String lsn = runSql(waitForPrimary(), "SELECT pg_current_wal_flush_lsn()");
    waitUntilTrue(standby, "SELECT pg_last_wal_replay_lsn() >= '" + lsn + "'");
  }

  /** Returns the primary once both other nodes are ready voters that have replayed its WAL. */
  public String waitForReplicatedPrimary() throws Exception {
    String primary = waitForPrimary();
    for (String standby : listOtherDatabases(primary)) {
      await().atMost(TIMEOUT).until(() -> cluster.isNodeReady(standby));
      waitUntilReplayed(standby);
    }
    waitForState(state -> state.standbys().values().stream().filter(Standby::isVoter).count() == 2);
    return primary;
  }

  public void waitUntilTrue(String node, String query) {
    await(query).atMost(TIMEOUT).ignoreExceptions().until(() -> runSql(node, query).equals("t"));
  }

  /**
   * Starts {@code nodes}, opens an election, and asserts that their reports lead to no promotion.
   */
  public ShardState assertNoPromotion(List<String> nodes) throws Exception {
    int timelineId = readState().lastTimelineId();
    for (String node : nodes) {
      cluster.startNodeWithoutWaiting(node);
    }
    updateState(
        state ->
            new ShardState(
                state.history(),
                state.lastTimelineId(),
                state.primary(),
                state.standbys(),
                true,
                Map.of(),
                state.offers()));
    waitForState(
        state ->
            state.reports().keySet().containsAll(nodes) || state.lastTimelineId() > timelineId);
    Thread.sleep(Duration.ofSeconds(2));
    ShardState state = readState();
    assertThat(state.lastTimelineId()).isEqualTo(timelineId);
    assertThat(listPrimaries()).isEmpty();
    return state;
  }

  /** Makes a standby refuse clients, and returns once {@code clients} have noticed. */
  public AutoCloseable hideFromClients(String standby, String... clients) throws Exception {
    Path file = cluster.getContext(standby).resolveFile("pg_hba.conf");
    String rules = Files.readString(file);
    Map<String, Integer> logLengths = new HashMap<>();
    for (String client : clients) {
      logLengths.put(client, cluster.readLog(client).length());
    }
    Files.writeString(file, "host sablewire all all reject\n" + rules);
    runSql(standby, "SELECT pg_reload_conf()");
    for (String client : clients) {
      await()
          .atMost(TIMEOUT)
          .until(
              () -> {
                runSql(
                    standby,
                    "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'sablewire'");
                return cluster.readLog(client).indexOf("pg_hba.conf", logLengths.get(client)) >= 0;
              });
    }
    return () -> {
      Files.writeString(file, rules);
      runSql(standby, "SELECT pg_reload_conf()");
    };
  }

  /** Suspends all processes of {@code node} until the result is closed. */
  public AutoCloseable freezeNode(String node) throws Exception {
    List<Long> pids = listPids(List.of(node));
    Commands.sendSignal("STOP", pids);
    return () -> Commands.sendSignal("CONT", pids);
  }

  /** Kills all processes of {@code nodes} at one instant, as a power loss would. */
  public void killNodes(List<String> nodes) throws Exception {
    Commands.sendSignal("STOP", listPids(nodes));
    Commands.sendSignal("KILL", listPids(nodes));
    for (String node : nodes) {
      cluster.killNode(node);
    }
  }

  public List<String> listOtherDatabases(String node) {
    return DATABASES.stream().filter(name -> !name.equals(node)).toList();
  }

  public long countLogLines(String pattern) throws Exception {
    long count = 0;
    for (String node : DATABASES) {
      count += cluster.readLog(node).lines().filter(Pattern.compile(pattern).asPredicate()).count();
    }
    return count;
  }

  public void runWhilePaused(List<String> nodes, Executable action) throws Throwable {
    try {
      for (String node : nodes) {
        cluster.pauseNode(node);
      }
      action.execute();
    } finally {
      for (String node : nodes) {
        cluster.resumeNode(node);
      }
    }
  }

  /** Returns the pids of all processes of the nodes that are running. */
  public List<Long> listPids(List<String> nodes) {
    return nodes.stream()
        .map(node -> new NodeProcess(cluster.getContext(node)))
        .filter(NodeProcess::isRunning)
        .flatMap(node -> node.findLastPid().flatMap(ProcessHandle::of).stream())
        .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
        .map(ProcessHandle::pid)
        .toList();
  }

  /** Returns the nodes that serve clients as a primary. */
  public List<String> listPrimaries() {
    return DATABASES.stream()
        .filter(name -> new DatabaseDriver(cluster.getContext(name)).isPrimary())
        .toList();
  }

  public String waitForPrimary() {
    return await()
        .atMost(TIMEOUT)
        .until(this::listPrimaries, primaries -> primaries.size() == 1)
        .getFirst();
  }
}
