package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.cli.launch.Commands;
import io.sablewire.cli.launch.DatabaseDriver;
import io.sablewire.cli.launch.DatabaseUser;
import io.sablewire.cli.launch.Installation;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestDatabases;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fails replicated servers under load. After each test, every saved edit must be served. */
class ServerFailoverTest {
  private static final List<String> DATABASES = List.of("database-1", "database-2", "database-3");

  @AutoClose private static TestCluster cluster;
  @AutoClose private EditLoad load;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start("--small", "--standbys=2", "--brokers=3");
  }

  @BeforeEach
  void startLoad() {
    load = new EditLoad(cluster.readFile());
  }

  @AfterEach
  void checkSavedEdits() throws Exception {
    cluster.startAll();
    load.waitForMoreSavedEdits();
    load.assertSavedEditsVisible();
  }

  @AfterAll
  static void verifyEdgeKeys() {
    cluster.assertVerified();
  }

  @Test
  void promotesStandbyAndCopiesEmptiedPrimaryBack() throws Exception {
    String oldPrimary = waitForPrimary();

    cluster.killNode(oldPrimary);
    load.waitForMoreSavedEdits();
    cluster.emptyDataDirectory(oldPrimary);
    cluster.startNode(oldPrimary);

    assertThat(waitForPrimary()).isNotEqualTo(oldPrimary);
  }

  @Test
  void restartsNodeWhosePostgresOutlivedPatroniAndGuard() throws Exception {
    String oldPrimary = waitForPrimary();
    String guardScript = cluster.getContext(oldPrimary).resolveFile("postgres_guard.py").toString();
    long patroniPid = cluster.readFile().findNode(oldPrimary).pid();
    ProcessHandle.allProcesses()
        .filter(process -> process.pid() != patroniPid)
        .filter(process -> process.info().commandLine().orElse("").contains(guardScript))
        .forEach(ProcessHandle::destroyForcibly);
    cluster.killNode(oldPrimary);
    await().atMost(TIMEOUT).until(() -> listPrimaries().size() == 2);

    cluster.startNode(oldPrimary);

    assertThat(waitForPrimary()).isNotEqualTo(oldPrimary);
  }

  @Test
  void restartsServerWhoseBackendOutlivedThePostmaster() throws Exception {
    String standby = listOtherDatabases(waitForPrimary()).getFirst();
    Path pidFile = cluster.getDataDirectory(standby).resolve("postmaster.pid");
    ProcessHandle postmaster =
        ProcessHandle.of(Long.parseLong(Files.readAllLines(pidFile).getFirst())).orElseThrow();
    ProcessHandle backend =
        postmaster.children().min(comparingLong(ProcessHandle::pid)).orElseThrow();
    Commands.sendSignal("STOP", List.of(backend.pid()));
    postmaster.destroyForcibly();

    await()
        .atMost(TIMEOUT)
        .until(() -> cluster.readLog(standby).contains("killing pid=" + backend.pid()));
    await().atMost(TIMEOUT).until(() -> cluster.isNodeReady(standby));
  }

  @Test
  void replacesFrozenPrimaryWhichThenRejoins() throws Exception {
    String oldPrimary = waitForPrimary();

    cluster.pauseNode(oldPrimary);
    await().atMost(TIMEOUT).until(() -> !waitForPrimary().equals(oldPrimary));
    load.waitForMoreSavedEdits();
    cluster.resumeNode(oldPrimary);
    cluster.startNode(oldPrimary);

    assertThat(waitForPrimary()).isNotEqualTo(oldPrimary);
  }

  @Test
  void refusesPromotionWhileOnlyNodesWithoutSavedEditsRun() throws Exception {
    String primary = waitForPrimary();
    List<String> standbys = listOtherDatabases(primary);
    String lagging = standbys.getFirst();
    String rolledBack = standbys.getLast();
    cluster.stopNode(lagging);
    Path oldDisk = cluster.backUpDatabase(rolledBack);
    load.waitForMoreSavedEdits();

    // Those edits are now on the primary alone.
    cluster.killNode(primary);
    cluster.killNode(rolledBack);
    cluster.replaceDataDirectory(rolledBack, oldDisk);
    startUntilPromotionIsRefused(standbys);

    assertThat(listPrimaries()).isEmpty();
  }

  /** Crash recovery outside standby mode would append WAL that the other nodes do not have. */
  @Test
  void replaysWithoutCopyWhenPrimaryReturnsWithOldDiskBeforeElection() throws Exception {
    String oldPrimary = waitForPrimary();
    Path oldDisk = cluster.backUpDatabase(oldPrimary);
    Path staleFile = Files.createFile(oldDisk.resolve("stale")).getFileName();
    load.waitForMoreSavedEdits();
    for (String node : DATABASES) {
      cluster.killNode(node);
    }
    cluster.replaceDataDirectory(oldPrimary, oldDisk);
    cluster.startNodeWithoutWaiting(oldPrimary);
    waitUntilTrue(oldPrimary, "SELECT pg_is_in_recovery()");

    cluster.startAll();

    waitUntilReplayed(oldPrimary);
    assertThat(Files.deleteIfExists(cluster.getDataDirectory(oldPrimary).resolve(staleFile)))
        .isTrue();
  }

  @Test
  void electsNewerTimelineOverFormerPrimaryWithHigherLsn() throws Exception {
    String diverged = waitForPrimary();
    List<String> standbys = listOtherDatabases(diverged);
    for (String standby : standbys) {
      cluster.killNode(standby);
    }
    TestDatabases.runSql(
        TestDatabases.formatUrl(cluster.readFile(), diverged),
        "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal() FROM generate_series(1, 3)");
    cluster.killNode(diverged);
    startUntilPromotionIsRefused(standbys);
    for (String standby : standbys) {
      Files.createFile(cluster.getContext(standby).resolveFile("force-promotion"));
    }
    load.waitForMoreSavedEdits();
    for (String standby : standbys) {
      cluster.killNode(standby);
      Files.deleteIfExists(cluster.getContext(standby).resolveFile("force-promotion"));
    }

    cluster.startAll();

    assertThat(waitForPrimary()).isIn(standbys);
  }

  @Test
  void copiesPrimaryAgainWhenOldDiskNeedsRemovedWal() throws Exception {
    String primary = waitForPrimary();
    String standby = listOtherDatabases(primary).getFirst();
    Path oldDisk = cluster.backUpDatabase(standby);
    String url = TestDatabases.formatUrl(cluster.readFile(), primary);
    String oldestWalQuery =
        "SELECT min(substr(name, 9)) FROM pg_ls_waldir() WHERE length(name) = 24";
    String neededWal =
        TestDatabases.runSql(url, "SELECT substr(pg_walfile_name(pg_switch_wal()), 9)");
    while (TestDatabases.runSql(url, oldestWalQuery).compareTo(neededWal) <= 0) {
      TestDatabases.runSql(url, "SELECT pg_switch_wal(); CHECKPOINT");
    }

    cluster.killNode(standby);
    cluster.replaceDataDirectory(standby, oldDisk);
    cluster.startNode(standby);

    assertThat(cluster.readLog(standby)).contains("reinitializing");
  }

  /** The others can stream the stuck standby's WAL, and so replay the commits that it cannot. */
  @Test
  void promotesAnotherNodeWhenTheMostAdvancedCannotReplay() throws Exception {
    String primary = waitForPrimary();
    String stuck = listOtherDatabases(primary).getFirst();
    String lagging = listOtherDatabases(primary).getLast();
    Path oldDisk = cluster.backUpDatabase(primary);
    cluster.killNode(lagging);
    load.waitForMoreSavedEdits();
    cluster.stopNode(stuck);
    int logLength = cluster.readLog(stuck).length();
    appendOwnWal(stuck);
    runSql(
        primary,
        "SET synchronous_commit = local;"
            + " SELECT pg_logical_emit_message(true, '', '') FROM generate_series(1, 1000)");
    cluster.startNodeWithoutWaiting(stuck);
    waitUntilTrue(stuck, "SELECT pg_last_wal_receive_lsn() > pg_last_wal_replay_lsn()");

    cluster.killNode(primary);
    cluster.replaceDataDirectory(primary, oldDisk);
    cluster.startAll();

    assertThat(waitForPrimary()).isNotEqualTo(stuck);
    assertThat(cluster.readLog(stuck).substring(logLength))
        .contains("promotion refused", "replay is stuck");
    waitUntilReplayed(stuck);
  }

  @Test
  void copiesPrimaryAgainAfterUnfinishedRewind() throws Exception {
    String standby = listOtherDatabases(waitForPrimary()).getFirst();
    Path staleFile = Files.createFile(cluster.getDataDirectory(standby).resolve("stale"));
    cluster.killNode(standby);
    int logLength = cluster.readLog(standby).length();
    Path marker = writeMarker(standby, "incomplete-data", "[1, 0]");
    cluster.startNode(standby);
    assertThat(marker).doesNotExist();
    // The copy streamed under another name until it was replayed, and now counts for commits.
    assertThat(cluster.readLog(standby).substring(logLength))
        .contains("application_name=" + standby + " ");
    assertThat(
            runSql(
                waitForPrimary(),
                "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'"))
        .isEqualTo("2");
    assertThat(staleFile).doesNotExist();
  }

  /** The third node can copy only a primary, so the election must not wait for its data. */
  @ParameterizedTest
  @ValueSource(strings = {"", "incomplete-data", "unreplayed-data"})
  void electsPrimaryAfterRestartWhileOneNodeHasNoUsableData(String marker) throws Exception {
    String primary = waitForPrimary();
    String lagging = listOtherDatabases(primary).getFirst();
    String broken = listOtherDatabases(primary).getLast();
    cluster.killNode(lagging);
    load.waitForMoreSavedEdits();
    cluster.killNode(broken);
    cluster.killNode(primary);
    if (!marker.isEmpty()) {
      // As if the node that it copied had returned with an old disk.
      writeMarker(broken, marker, "[1000, 0]");
      Files.delete(cluster.getDataDirectory(broken).resolve("global/pg_control"));
      cluster.startNodeWithoutWaiting(broken);
      startUntilPromotionIsRefused(List.of(primary, lagging));
      assertThat(listPrimaries()).isEmpty();
      writeMarker(broken, marker, "[1, 0]");
    } else {
      cluster.emptyDataDirectory(broken);
    }
    cluster.startAll();
    load.waitForMoreSavedEdits();
  }

  @Test
  void promotesAgainAfterDemotionWhileOneStandbyIsDown() throws Exception {
    String primary = waitForPrimary();
    List<String> coordinators = List.of("coordinator-1", "coordinator-2");
    cluster.killNode(listOtherDatabases(primary).getFirst());
    for (String node : coordinators) {
      cluster.pauseNode(node);
    }
    try {
      await().atMost(TIMEOUT).until(() -> listPrimaries().isEmpty());
    } finally {
      for (String node : coordinators) {
        cluster.resumeNode(node);
      }
    }

    waitForPrimary();
    load.waitForMoreSavedEdits();
  }

  @Test
  void admitsEmptiedControllerAndCoordinatorAsNewVoters() throws Exception {
    Uuid oldDirectoryId = findVoterDirectoryId(1);
    for (String node : List.of("log-1", "coordinator-1")) {
      cluster.killNode(node);
      cluster.emptyDataDirectory(node);
      cluster.startNode(node);
    }
    assertThat(findVoterDirectoryId(1)).isNotEqualTo(oldDirectoryId);

    // Both quorums now depend on the nodes that were emptied.
    cluster.killNode("log-2");
    cluster.killNode("coordinator-2");
    load.waitForMoreSavedEdits();
    await().atMost(TIMEOUT).until(() -> cluster.isNodeReady("coordinator-1"));
  }

  private static String runSql(String node, String sql) throws Exception {
    return TestDatabases.runSql(TestDatabases.formatUrl(cluster.readFile(), node), sql);
  }

  /** Ends the recovery of a stopped standby with a checkpoint, on the primary's timeline. */
  private static void appendOwnWal(String standby) throws Exception {
    Path directory = cluster.getDataDirectory(standby);
    Files.delete(directory.resolve("standby.signal"));
    String postgres = Installation.findPostgresProgram("postgres");
    Commands.run(
        Commands.concatenate(
            DatabaseUser.prepareCommandPrefix(directory, List.of()),
            List.of(postgres, "--single", "-D", directory.toString(), "postgres")),
        "");
  }

  private static void waitUntilReplayed(String standby) throws Exception {
    String lsn = runSql(waitForPrimary(), "SELECT pg_current_wal_flush_lsn()");
    waitUntilTrue(standby, "SELECT pg_last_wal_replay_lsn() >= '" + lsn + "'");
  }

  private static void waitUntilTrue(String node, String query) {
    await(query).atMost(TIMEOUT).ignoreExceptions().until(() -> runSql(node, query).equals("t"));
  }

  private static Path writeMarker(String node, String name, String position) throws Exception {
    return Files.writeString(cluster.getContext(node).resolveFile(name), position);
  }

  private static Uuid findVoterDirectoryId(int nodeId) throws Exception {
    try (Admin admin =
        Admin.create(cluster.readFile().createKafkaOptions().createAdminProperties("test"))) {
      return admin.describeMetadataQuorum().quorumInfo().get().voters().stream()
          .filter(voter -> voter.replicaId() == nodeId)
          .findFirst()
          .orElseThrow()
          .replicaDirectoryId();
    }
  }

  private static void startUntilPromotionIsRefused(List<String> nodes) throws Exception {
    long refusalCount = countRefusals();
    for (String node : nodes) {
      cluster.startNodeWithoutWaiting(node);
    }
    await().atMost(TIMEOUT).until(() -> countRefusals() > refusalCount);
  }

  private static List<String> listOtherDatabases(String node) {
    return DATABASES.stream().filter(name -> !name.equals(node)).toList();
  }

  private static long countRefusals() throws Exception {
    long count = 0;
    for (String node : DATABASES) {
      count +=
          cluster.readLog(node).lines().filter(line -> line.contains("promotion refused")).count();
    }
    return count;
  }

  private static List<String> listPrimaries() {
    return DATABASES.stream()
        .filter(name -> new DatabaseDriver(cluster.getContext(name)).isPrimary())
        .toList();
  }

  private static String waitForPrimary() {
    return await()
        .atMost(TIMEOUT)
        .until(ServerFailoverTest::listPrimaries, primaries -> primaries.size() == 1)
        .getFirst();
  }
}
