package io.sablewire.systemtests.harness;

import static com.google.common.base.Preconditions.checkState;
import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static org.awaitility.Awaitility.await;

import io.sablewire.launcher.node.Commands;
import io.sablewire.launcher.node.DatabaseDriver;
import io.sablewire.launcher.node.DatabaseUser;
import io.sablewire.launcher.node.Installation;
import io.sablewire.launcher.node.NodeContext;
import io.sablewire.launcher.node.TlsClients;
import java.io.RandomAccessFile;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.function.Executable;

/** Observes and disturbs the three database nodes of a cluster with one shard. */
public record TestShard(TestCluster cluster) {
  public static final String QUORUM_SIZE_QUERY =
      "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'";

  public static final List<String> DATABASES = List.of("database-1", "database-2", "database-3");

  public String runSql(String node, String sql) throws Exception {
    return TestDatabases.runSql(TestDatabases.formatUrl(cluster.readFile(), node), sql);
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

  public boolean isIntact(String node, WalByte expected) throws Exception {
    try (RandomAccessFile file = openWalFile(node, expected.fileName())) {
      file.seek(expected.offset());
      return file.readByte() == expected.value();
    }
  }

  /** Kills the primary when the WAL that its only standby has received ends at a page boundary. */
  public void killPrimaryAtPageBoundary(String primary, String standby) throws Throwable {
    String senderRow = " FROM pg_stat_replication WHERE application_name = '" + standby + "'";
    List<Long> senderPids = List.of(Long.valueOf(runSql(primary, "SELECT pid" + senderRow)));
    // Only the switch's own WAL may be sent, so the clients that write must not run.
    runWhilePaused(
        List.of("api-1", "builder-1"),
        () -> {
          await()
              .atMost(TIMEOUT)
              .pollInSameThread()
              .until(
                  () -> {
                    Commands.sendSignal("CONT", senderPids);
                    String lsn = runSql(primary, "SELECT pg_switch_wal()");
                    waitUntilTrue(standby, "SELECT pg_last_wal_receive_lsn() >= '" + lsn + "'");
                    Commands.sendSignal("STOP", senderPids);
                    String condition = "flush_lsn = sent_lsn AND (sent_lsn - '0/0') % 8192 = 0";
                    return runSql(primary, "SELECT " + condition + senderRow).equals("t");
                  });
          Commands.sendSignal("KILL", listPids(List.of(primary)));
        });
    cluster.killNode(primary);
  }

  public List<Long> listSenderPids(String node) throws Exception {
    String query =
        "SELECT string_agg(pid::text, ' ') FROM pg_stat_replication WHERE state = 'streaming'";
    return Stream.of(runSql(node, query).split(" ", -1)).map(Long::valueOf).toList();
  }

  public long findPid(String node, String backendType) throws Exception {
    return Long.parseLong(
        runSql(
            node, "SELECT pid FROM pg_stat_activity WHERE backend_type = '" + backendType + "'"));
  }

  /** Reserves the id after the primary's timeline, as a candidate that then fails would. */
  public int reserveTimeline() throws Exception {
    int timeline = Integer.parseInt(readWalFileName(waitForPrimary()), 0, 8, 16) + 1;
    NodeContext etcd = cluster.getContext("coordinator-1");
    URI uri =
        URI.create(
            "%s/v2/keys/service/shard-0/last-timeline?value=%d"
                .formatted(etcd.layout().formatUrl(etcd.node(), "client"), timeline));
    try (HttpClient http =
        TlsClients.createHttpClientBuilder(
                etcd.resolveFile(NodeContext.COORDINATOR_PREFIX + NodeContext.AUTHORITY_FILE),
                etcd.resolveFile(NodeContext.COORDINATOR_PREFIX + NodeContext.IDENTITY_FILE))
            .build()) {
      int status =
          http.send(
                  HttpRequest.newBuilder(uri).PUT(BodyPublishers.noBody()).build(),
                  BodyHandlers.discarding())
              .statusCode();
      checkState(status == 200, "PUT uri=%s returned status=%s", uri, status);
    }
    return timeline;
  }

  public void waitUntilReplayed(String standby) throws Exception {
    String lsn = runSql(waitForPrimary(), "SELECT pg_current_wal_flush_lsn()");
    waitUntilTrue(standby, "SELECT pg_last_wal_replay_lsn() >= '" + lsn + "'");
  }

  /** A former primary is ready before its rewind, which restarts it. */
  public String waitForReplicatedPrimary() throws Exception {
    String primary = waitForPrimary();
    for (String standby : listOtherDatabases(primary)) {
      waitUntilReplayed(standby);
    }
    // A rewound standby reconnects once more, under the name that counts for commits.
    waitUntilTrue(primary, "SELECT (" + QUORUM_SIZE_QUERY + ") = 2");
    return primary;
  }

  public void waitUntilTrue(String node, String query) {
    await(query).atMost(TIMEOUT).ignoreExceptions().until(() -> runSql(node, query).equals("t"));
  }

  public Path writeMarker(String node, String name, String position) throws Exception {
    return Files.writeString(cluster.getContext(node).resolveFile(name), position);
  }

  public void startUntilPromotionIsRefused(List<String> nodes) throws Exception {
    long refusalCount = countLogLines("promotion refused");
    for (String node : nodes) {
      cluster.startNodeWithoutWaiting(node);
    }
    await().atMost(TIMEOUT).until(() -> countLogLines("promotion refused") > refusalCount);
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

  /**
   * Returns after two further cycles in which each standby found {@code leader} holding the lock.
   */
  public void waitUntilLeaderIsFollowed(String leader) throws Exception {
    for (String standby : listOtherDatabases(leader)) {
      String pattern =
          Pattern.quote("(" + standby + "), a secondary, and following a leader (" + leader + ")");
      long cycleCount = countLogLines(pattern);
      await().atMost(TIMEOUT).until(() -> countLogLines(pattern) >= cycleCount + 2);
    }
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

  /** Returns the pids of the processes that name a node's directory, and of their children. */
  public List<Long> listPids(List<String> nodes) {
    List<String> directories =
        nodes.stream().map(node -> cluster.getContext(node).getDirectory() + "/").toList();
    return ProcessHandle.allProcesses()
        .filter(
            process ->
                directories.stream().anyMatch(process.info().commandLine().orElse("")::contains))
        .flatMap(process -> Stream.concat(Stream.of(process), process.children()))
        .map(ProcessHandle::pid)
        .distinct()
        .toList();
  }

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
