package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static io.sablewire.systemtests.harness.TestShard.DATABASES;
import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.cli.launch.Commands;
import io.sablewire.cli.launch.JsonFiles;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestDatabases;
import io.sablewire.systemtests.harness.TestShard;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fails replicated servers under load. After each test, every saved edit must be served. */
class ServerFailoverTest {
  private static final List<String> COORDINATORS =
      List.of("coordinator-1", "coordinator-2", "coordinator-3");
  private static final String QUORUM_SIZE_QUERY =
      "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'";
  private static final String DISRUPTION_PATTERN =
      "selected new timeline|shutdown request|\"primary_conninfo\" removed";

  @AutoClose private static TestCluster cluster;
  @AutoClose private EditLoad load;
  private final TestShard shard = new TestShard(cluster);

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
    String oldPrimary = shard.waitForPrimary();

    cluster.killNode(oldPrimary);
    load.waitForMoreSavedEdits();
    cluster.emptyDataDirectory(oldPrimary);
    cluster.startNode(oldPrimary);

    assertThat(shard.waitForPrimary()).isNotEqualTo(oldPrimary);
  }

  @Test
  void restartsNodeWhosePostgresOutlivedPatroniAndGuard() throws Exception {
    String oldPrimary = shard.waitForPrimary();
    String guardScript = cluster.getContext(oldPrimary).resolveFile("postgres_guard.py").toString();
    long patroniPid = cluster.readFile().findNode(oldPrimary).pid();
    ProcessHandle.allProcesses()
        .filter(process -> process.pid() != patroniPid)
        .filter(process -> process.info().commandLine().orElse("").contains(guardScript))
        .forEach(ProcessHandle::destroyForcibly);
    cluster.killNode(oldPrimary);
    await().atMost(TIMEOUT).until(() -> shard.listPrimaries().size() == 2);

    cluster.startNode(oldPrimary);

    assertThat(shard.waitForPrimary()).isNotEqualTo(oldPrimary);
  }

  @Test
  void restartsServerWhoseBackendOutlivedThePostmaster() throws Exception {
    String standby = shard.listOtherDatabases(shard.waitForPrimary()).getFirst();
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
    String oldPrimary = shard.waitForPrimary();

    cluster.pauseNode(oldPrimary);
    await().atMost(TIMEOUT).until(() -> !shard.waitForPrimary().equals(oldPrimary));
    load.waitForMoreSavedEdits();
    cluster.resumeNode(oldPrimary);
    cluster.startNode(oldPrimary);

    assertThat(shard.waitForPrimary()).isNotEqualTo(oldPrimary);
  }

  /** The other nodes would rewind to the resumed primary if it took the free lock. */
  @Test
  void demotesFrozenPrimaryThatResumesWhileItsSuccessorIsDown() throws Exception {
    String oldPrimary = shard.waitForReplicatedPrimary();
    List<String> standbys = shard.listOtherDatabases(oldPrimary);
    List<Long> pids = shard.listPids(List.of(oldPrimary));
    long refusalCount;

    Commands.sendSignal("STOP", pids);
    try {
      await().atMost(TIMEOUT).until(() -> !shard.waitForPrimary().equals(oldPrimary));
      load.waitForMoreSavedEdits();
      for (String standby : standbys) {
        cluster.killNode(standby);
      }
      refusalCount = shard.countLogLines("promotion refused");
      // Longer than the leader lock's time to live.
      Thread.sleep(Duration.ofSeconds(3 * readTimeoutFactor()));
    } finally {
      Commands.sendSignal("CONT", pids);
    }

    await().atMost(TIMEOUT).until(() -> shard.countLogLines("promotion refused") > refusalCount);
    assertThat(shard.listPrimaries()).isEmpty();
  }

  @Test
  void refusesPromotionWhileOnlyNodesWithoutSavedEditsRun() throws Exception {
    String primary = shard.waitForPrimary();
    List<String> standbys = shard.listOtherDatabases(primary);
    String lagging = standbys.getFirst();
    String rolledBack = standbys.getLast();
    cluster.stopNode(lagging);
    Path oldDisk = cluster.backUpDatabase(rolledBack);
    load.waitForMoreSavedEdits();

    // Those edits are now on the primary alone.
    cluster.killNode(primary);
    cluster.killNode(rolledBack);
    cluster.replaceDataDirectory(rolledBack, oldDisk);
    shard.startUntilPromotionIsRefused(standbys);

    assertThat(shard.listPrimaries()).isEmpty();
  }

  /** Crash recovery outside standby mode would append WAL that the other nodes do not have. */
  @Test
  void replaysWithoutCopyWhenPrimaryReturnsWithOldDiskBeforeElection() throws Exception {
    String oldPrimary = shard.waitForPrimary();
    Path oldDisk = cluster.backUpDatabase(oldPrimary);
    Path staleFile = Files.createFile(oldDisk.resolve("stale")).getFileName();
    load.waitForMoreSavedEdits();
    for (String node : DATABASES) {
      cluster.killNode(node);
    }
    cluster.replaceDataDirectory(oldPrimary, oldDisk);
    cluster.startNodeWithoutWaiting(oldPrimary);
    shard.waitUntilTrue(oldPrimary, "SELECT pg_is_in_recovery()");

    cluster.startAll();

    shard.waitUntilReplayed(oldPrimary);
    assertThat(Files.deleteIfExists(cluster.getDataDirectory(oldPrimary).resolve(staleFile)))
        .isTrue();
  }

  @Test
  void electsNewerTimelineOverFormerPrimaryWithHigherLsn() throws Exception {
    String diverged = shard.waitForPrimary();
    List<String> standbys = shard.listOtherDatabases(diverged);
    for (String standby : standbys) {
      cluster.killNode(standby);
    }
    TestDatabases.runSql(
        TestDatabases.formatUrl(cluster.readFile(), diverged),
        "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal() FROM generate_series(1, 3)");
    cluster.killNode(diverged);
    shard.startUntilPromotionIsRefused(standbys);
    for (String standby : standbys) {
      Files.createFile(cluster.getContext(standby).resolveFile("force-promotion"));
    }
    load.waitForMoreSavedEdits();
    String promoted = shard.waitForPrimary();
    String historyFile =
        shard.runSql(
            promoted, "SELECT 'pg_wal/' || max(name) FROM pg_ls_waldir() WHERE name ~ 'history'");
    for (String standby : standbys) {
      cluster.killNode(standby);
      Files.deleteIfExists(cluster.getContext(standby).resolveFile("force-promotion"));
    }

    // As if it had streamed from the new primary, which failed before the rewind.
    cluster.startNodeWithoutWaiting(diverged);
    shard.waitUntilTrue(diverged, "SELECT pg_is_in_recovery()");
    cluster.killNode(diverged);
    Files.copy(
        cluster.getDataDirectory(promoted).resolve(historyFile),
        cluster.getDataDirectory(diverged).resolve(historyFile));

    cluster.startAll();

    assertThat(shard.waitForPrimary()).isIn(standbys);
  }

  /** Without any WAL, the server never accepts a connection. */
  @ParameterizedTest
  @CsvSource({"true, replay is stuck", "false, startup is stuck"})
  void copiesPrimaryAgainWhenOldDiskNeedsRemovedWal(boolean hasWal, String expectedReason)
      throws Exception {
    String primary = shard.waitForPrimary();
    String standby = shard.listOtherDatabases(primary).getFirst();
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
    if (!hasWal) {
      Path walDirectory = cluster.getDataDirectory(standby).resolve("pg_wal");
      try (var segments = Files.newDirectoryStream(walDirectory, "?".repeat(24))) {
        for (Path segment : segments) {
          Files.delete(segment);
        }
      }
    }
    int logLength = cluster.readLog(standby).length();
    cluster.startNode(standby);

    assertThat(cluster.readLog(standby).substring(logLength)).contains(expectedReason);
  }

  /** The others can stream the stuck standby's WAL, and so replay the commits that it cannot. */
  @Test
  void promotesAnotherNodeWhenTheMostAdvancedCannotReplay() throws Exception {
    String primary = shard.waitForPrimary();
    String stuck = shard.listOtherDatabases(primary).getFirst();
    String lagging = shard.listOtherDatabases(primary).getLast();
    Path oldDisk = cluster.backUpDatabase(primary);
    cluster.killNode(lagging);
    load.waitForMoreSavedEdits();
    cluster.stopNode(stuck);
    int logLength = cluster.readLog(stuck).length();
    shard.appendOwnWal(stuck);
    shard.runSql(
        primary,
        "SET synchronous_commit = local;"
            + " SELECT pg_logical_emit_message(true, '', '') FROM generate_series(1, 1000)");
    cluster.startNodeWithoutWaiting(stuck);
    shard.waitUntilTrue(stuck, "SELECT pg_last_wal_receive_lsn() > pg_last_wal_replay_lsn()");

    cluster.killNode(primary);
    cluster.replaceDataDirectory(primary, oldDisk);
    cluster.startAll();

    assertThat(shard.waitForPrimary()).isNotEqualTo(stuck);
    assertThat(cluster.readLog(stuck).substring(logLength))
        .contains("promotion refused", "replay is stuck");
    shard.waitUntilReplayed(stuck);
  }

  /** The standby restarts before its control file names the new timeline. */
  @Test
  void skipsReservedTimelineAndKeepsCommitsAfterTheGap() throws Exception {
    String oldPrimary = shard.waitForReplicatedPrimary();
    int unusedTimeline = shard.reserveTimeline();

    cluster.killNode(oldPrimary);
    await().atMost(TIMEOUT).until(() -> !shard.waitForPrimary().equals(oldPrimary));
    String primary = shard.waitForPrimary();
    assertThat(Integer.parseInt(shard.readWalFileName(primary), 0, 8, 16))
        .isGreaterThan(unusedTimeline);
    load.waitForMoreSavedEdits();

    for (String node : shard.listOtherDatabases(oldPrimary)) {
      cluster.killNode(node);
    }
    cluster.emptyDataDirectory(primary);
  }

  @Test
  void promotesNoStandbyAtDamagedRecordThatItsWitnessHasReplayed() throws Exception {
    String primary = shard.waitForReplicatedPrimary();
    String damaged = shard.listOtherDatabases(primary).getFirst();
    String witness = shard.listOtherDatabases(primary).getLast();
    List<Long> startupPids =
        List.of(shard.findPid(damaged, "startup"), shard.findPid(witness, "startup"));
    shard.waitUntilTrue(primary, "SELECT (" + QUORUM_SIZE_QUERY + ") = 2");

    try {
      Commands.sendSignal("STOP", List.of(startupPids.getFirst()));
      String recordEnd =
          shard.runSql(primary, "SELECT pg_logical_emit_message(true, '', repeat('x', 100))");
      load.waitForMoreSavedEdits();
      shard.waitUntilReplayed(witness);
      // Without its startup process the witness cannot reconnect, and so falls behind.
      Commands.sendSignal("STOP", List.of(startupPids.getLast()));
      Commands.sendSignal("TERM", List.of(shard.findPid(witness, "walreceiver")));
      load.waitForMoreSavedEdits();
      shard.damageWal(damaged, recordEnd);
      cluster.killNode(primary);
      await().atMost(TIMEOUT).until(() -> shard.listPrimaries().isEmpty());
    } finally {
      Commands.sendSignal("CONT", startupPids);
    }

    assertThat(shard.waitForPrimary()).isEqualTo(witness);
    // Streaming starts at a segment's beginning, so all nodes may now hold the damaged record.
    // These checkpoints keep the crash recovery of later tests from reading it.
    cluster.startAll();
    shard.runSql(witness, "CHECKPOINT");
    for (String standby : shard.listOtherDatabases(shard.waitForReplicatedPrimary())) {
      shard.runSql(standby, "CHECKPOINT");
    }
  }

  /** A partial record also ends at a page boundary, and a restart forgets the received LSN. */
  @ParameterizedTest
  @ValueSource(strings = {"CONT", "KILL"})
  void promotesNoStandbyAtDamagedRecordThatNoPeerHasReplayed(String startupSignal)
      throws Throwable {
    String primary = shard.waitForReplicatedPrimary();
    String damaged = shard.listOtherDatabases(primary).getFirst();
    String witness = shard.listOtherDatabases(primary).getLast();
    shard.waitUntilTrue(primary, "SELECT (" + QUORUM_SIZE_QUERY + ") = 2");
    long damagedStartup = shard.findPid(damaged, "startup");
    long witnessStartup = shard.findPid(witness, "startup");
    long refusalCount = shard.countLogLines("promotion refused");

    try {
      Commands.sendSignal("STOP", List.of(damagedStartup, witnessStartup));
      Commands.sendSignal("TERM", List.of(shard.findPid(witness, "walreceiver")));
      shard.waitUntilTrue(primary, "SELECT (" + QUORUM_SIZE_QUERY + ") = 1");
      String recordEnd =
          shard.runSql(primary, "SELECT pg_logical_emit_message(true, '', repeat('x', 100))");
      load.waitForMoreSavedEdits();
      shard.damageWal(damaged, recordEnd);
      shard.killPrimaryAtPageBoundary(primary, damaged);
    } finally {
      Commands.sendSignal(startupSignal, List.of(damagedStartup));
      Commands.sendSignal("CONT", List.of(witnessStartup));
    }

    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                shard.countLogLines("promotion refused") > refusalCount
                    || !shard.listPrimaries().isEmpty());
    assertThat(shard.listPrimaries()).isEmpty();
    cluster.startAll();
    assertThat(shard.waitForReplicatedPrimary()).isEqualTo(primary);
  }

  @Test
  void countsNoUnreplayedStandbyForCommits() throws Exception {
    String primary = shard.waitForReplicatedPrimary();
    String standby = shard.listOtherDatabases(primary).getFirst();
    // No backup started at this checkpoint, so replay never finds the end of one.
    String label =
        shard.runSql(
            primary,
            """
            CHECKPOINT;
            SELECT format(E'START WAL LOCATION: %s (file %s)\\nCHECKPOINT LOCATION: %s',
              redo_lsn, redo_wal_file, checkpoint_lsn) FROM pg_control_checkpoint()
            """);
    shard.waitUntilReplayed(standby);
    cluster.killNode(standby);
    Files.writeString(
        cluster.getDataDirectory(standby).resolve("backup_label"),
        label + "\nBACKUP METHOD: streamed\n");
    Path marker = shard.writeMarker(standby, "unreplayed-data", "[1000, 0]");

    cluster.startNodeWithoutWaiting(standby);
    load.waitForMoreSavedEdits();
    String lsn = shard.runSql(primary, "SELECT pg_current_wal_flush_lsn()");
    shard.waitUntilTrue(
        primary, "SELECT count(*) = 2 FROM pg_stat_replication WHERE flush_lsn >= '" + lsn + "'");

    assertThat(shard.runSql(primary, QUORUM_SIZE_QUERY)).isEqualTo("1");
    cluster.killNode(standby);
    Files.delete(marker);
    cluster.emptyDataDirectory(standby);
  }

  @Test
  void copiesPrimaryAgainAfterUnfinishedRewind() throws Exception {
    String standby = shard.listOtherDatabases(shard.waitForPrimary()).getFirst();
    Path staleFile = Files.createFile(cluster.getDataDirectory(standby).resolve("stale"));
    cluster.killNode(standby);
    int logLength = cluster.readLog(standby).length();
    Path marker = shard.writeMarker(standby, "incomplete-data", "[1, 0]");
    cluster.startNode(standby);
    assertThat(marker).doesNotExist();
    // The copy streamed under another name until it was replayed, and now counts for commits.
    assertThat(cluster.readLog(standby).substring(logLength))
        .contains("application_name=" + standby + " ");
    assertThat(shard.runSql(shard.waitForPrimary(), QUORUM_SIZE_QUERY)).isEqualTo("2");
    assertThat(staleFile).doesNotExist();
  }

  /** The third node can copy only a primary, so the election must not wait for its data. */
  @ParameterizedTest
  @ValueSource(strings = {"", "incomplete-data", "unreplayed-data"})
  void electsPrimaryAfterRestartWhileOneNodeHasNoUsableData(String marker) throws Exception {
    String primary = shard.waitForPrimary();
    String lagging = shard.listOtherDatabases(primary).getFirst();
    String broken = shard.listOtherDatabases(primary).getLast();
    cluster.killNode(lagging);
    load.waitForMoreSavedEdits();
    cluster.killNode(broken);
    cluster.killNode(primary);
    if (!marker.isEmpty()) {
      // As if the node that it copied had returned with an old disk.
      shard.writeMarker(broken, marker, "[1000, 0]");
      Files.delete(cluster.getDataDirectory(broken).resolve("global/pg_control"));
      cluster.startNodeWithoutWaiting(broken);
      shard.startUntilPromotionIsRefused(List.of(primary, lagging));
      assertThat(shard.listPrimaries()).isEmpty();
      shard.writeMarker(broken, marker, "[1, 0]");
    } else {
      cluster.emptyDataDirectory(broken);
    }
    cluster.startAll();
    load.waitForMoreSavedEdits();
  }

  @Test
  void keepsPrimaryAndSavesEditsWhileCoordinatorsArePaused() throws Throwable {
    String primary = shard.waitForReplicatedPrimary();
    long skipCount = shard.countLogLines("not demoting");
    long disruptionCount = shard.countLogLines(DISRUPTION_PATTERN);

    shard.runWhilePaused(
        COORDINATORS,
        () -> {
          await().atMost(TIMEOUT).until(() -> shard.countLogLines("not demoting") > skipCount);
          load.waitForMoreSavedEdits();
        });
    shard.waitUntilLeaderIsFollowed(primary);

    assertThat(shard.countLogLines(DISRUPTION_PATTERN)).isEqualTo(disruptionCount);
  }

  @Test
  void keepsPrimaryAfterAllServersWereFrozenForLongerThanTheLockLasts() throws Exception {
    String primary = shard.waitForReplicatedPrimary();
    long disruptionCount = shard.countLogLines(DISRUPTION_PATTERN);
    List<Long> pids = shard.listPids(Commands.concatenate(DATABASES, COORDINATORS));

    Commands.sendSignal("STOP", pids);
    try {
      Thread.sleep(Duration.ofSeconds(3 * readTimeoutFactor()));
    } finally {
      Commands.sendSignal("CONT", pids);
    }
    shard.waitUntilLeaderIsFollowed(primary);

    assertThat(shard.countLogLines(DISRUPTION_PATTERN)).isEqualTo(disruptionCount);
  }

  /** The guard stops PostgreSQL under a paused Patroni, which leaves the primary no standby. */
  @Test
  void promotesAgainAfterDemotionWhileOneStandbyIsDown() throws Throwable {
    List<String> standbys = shard.listOtherDatabases(shard.waitForPrimary());
    cluster.killNode(standbys.getFirst());

    shard.runWhilePaused(
        List.of("coordinator-1", "coordinator-2", standbys.getLast()),
        () -> await().atMost(TIMEOUT).until(() -> shard.listPrimaries().isEmpty()));

    shard.waitForPrimary();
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

  private static long readTimeoutFactor() throws Exception {
    Path configFile = cluster.getContext(DATABASES.getFirst()).resolveFile("patroni.yml");
    return JsonFiles.read(configFile, JsonNode.class).at("/guard/timeout_factor").asLong();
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
}
