package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static io.sablewire.systemtests.harness.TestShard.DATABASES;
import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.failover.rules.ShardState;
import io.sablewire.launcher.node.Commands;
import io.sablewire.systemtests.harness.TestShard;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kills and freezes replicated servers. */
class ServerFailoverTest extends AbstractFailoverTest {
  private static final List<String> COORDINATORS =
      List.of("coordinator-1", "coordinator-2", "coordinator-3");
  private static final String DISRUPTION_PATTERN =
      "selected new timeline|shutdown request|\"primary_conninfo\" removed|REFUSE_CLIENTS";

  @Test
  void promotesStandbyAndCopiesEmptiedPrimaryBack() throws Exception {
    String oldPrimary = shard.waitForReplicatedPrimary();

    cluster.killNode(oldPrimary);
    load.waitForMoreSavedEdits();
    cluster.emptyDataDirectory(oldPrimary);
    cluster.startNode(oldPrimary);

    assertThat(shard.waitForPrimary()).isNotEqualTo(oldPrimary);
  }

  @Test
  void keepsStandbyRunningWhenTimelineForksWithinRecordAtSegmentBoundary() throws Throwable {
    String oldPrimary = shard.waitForReplicatedPrimary();
    ShardState before = shard.readState();

    shard.runWhilePaused(
        List.of("api-1"),
        () -> {
          await().atMost(TIMEOUT).until(() -> tryFreezeSendersWithinRecord(oldPrimary));
          shard.killNodes(List.of(oldPrimary));
        });
    load.waitForMoreSavedEdits();

    ShardState after = shard.readState();
    assertThat(before.standbys().values()).allMatch(standby -> after.trustsRun(standby.run()));
  }

  @Test
  void restartsNodeWhosePostgresOutlivedItsAgent() throws Exception {
    String oldPrimary = shard.waitForReplicatedPrimary();
    Commands.sendSignal("STOP", shard.listPids(List.of(oldPrimary)));
    cluster.killNode(oldPrimary);
    load.waitForMoreSavedEdits();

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
        .until(() -> cluster.readLog(standby).contains("Killing pid=" + backend.pid()));
    await().atMost(TIMEOUT).until(() -> cluster.isNodeReady(standby));
  }

  @Test
  void replacesFrozenPrimaryWhichThenRejoins() throws Exception {
    String oldPrimary = shard.waitForReplicatedPrimary();
    List<Long> pids = shard.listPids(List.of(oldPrimary));

    Commands.sendSignal("STOP", pids);
    try {
      await().atMost(TIMEOUT).until(() -> !shard.waitForPrimary().equals(oldPrimary));
      load.waitForMoreSavedEdits();
    } finally {
      Commands.sendSignal("CONT", pids);
    }
    cluster.startNode(oldPrimary);

    assertThat(shard.waitForPrimary()).isNotEqualTo(oldPrimary);
  }

  /** The other nodes would copy the resumed primary if it kept its role. */
  @Test
  void demotesFrozenPrimaryThatResumesWhileItsSuccessorIsDown() throws Exception {
    String oldPrimary = shard.waitForReplicatedPrimary();
    List<String> standbys = shard.listOtherDatabases(oldPrimary);
    List<Long> pids = shard.listPids(List.of(oldPrimary));

    Commands.sendSignal("STOP", pids);
    try {
      await().atMost(TIMEOUT).until(() -> !shard.waitForPrimary().equals(oldPrimary));
      load.waitForMoreSavedEdits();
      shard.killNodes(standbys);
    } finally {
      Commands.sendSignal("CONT", pids);
    }

    shard.assertNoPromotion(List.of(oldPrimary));
  }

  @Test
  void keepsPrimaryAndSavesEditsWhileCoordinatorsArePaused() throws Throwable {
    String primary = shard.waitForReplicatedPrimary();
    long errorCount = shard.countLogLines("did not answer");
    long disruptionCount = shard.countLogLines(DISRUPTION_PATTERN);

    shard.runWhilePaused(
        COORDINATORS,
        () -> {
          await().atMost(TIMEOUT).until(() -> shard.countLogLines("did not answer") > errorCount);
          load.waitForMoreSavedEdits();
        });
    assertPrimaryIsKept(primary);

    assertThat(shard.countLogLines(DISRUPTION_PATTERN)).isEqualTo(disruptionCount);
  }

  @Test
  void keepsPrimaryAfterAllServersWereFrozenForLongerThanEveryTimeout() throws Exception {
    String primary = shard.waitForReplicatedPrimary();
    long disruptionCount = shard.countLogLines(DISRUPTION_PATTERN);
    List<Long> pids = shard.listPids(Commands.concatenate(DATABASES, COORDINATORS));

    Commands.sendSignal("STOP", pids);
    try {
      Thread.sleep(Duration.ofSeconds(6 * readTimeoutFactor()));
    } finally {
      Commands.sendSignal("CONT", pids);
    }
    assertPrimaryIsKept(primary);

    assertThat(shard.countLogLines(DISRUPTION_PATTERN)).isEqualTo(disruptionCount);
  }

  @Test
  void refusesClientsWhileCutOffFromEtcdAndBothStandbys() throws Exception {
    String primary = shard.waitForReplicatedPrimary();
    List<String> standbys = shard.listOtherDatabases(primary);
    cluster.killNode(standbys.getFirst());
    List<Long> pids = shard.listPids(List.of("coordinator-1", "coordinator-2", standbys.getLast()));

    Commands.sendSignal("STOP", pids);
    try {
      await().atMost(TIMEOUT).until(() -> shard.listPrimaries().isEmpty());
    } finally {
      Commands.sendSignal("CONT", pids);
    }

    assertThat(shard.waitForPrimary()).isEqualTo(primary);
    load.waitForMoreSavedEdits();
  }

  @Test
  void keepsDataOfPrimaryThatWasShutDown() throws Exception {
    String oldPrimary = shard.waitForReplicatedPrimary();
    Path ownFile = Files.createFile(cluster.getDataDirectory(oldPrimary).resolve("own"));

    cluster.stopNode(oldPrimary);
    load.waitForMoreSavedEdits();
    cluster.startNode(oldPrimary);

    assertThat(shard.waitForReplicatedPrimary()).isNotEqualTo(oldPrimary);
    assertThat(Files.deleteIfExists(ownFile)).isTrue();
  }

  /** Every write to /dev/full fails for lack of space, and opening a pipe blocks. */
  @ParameterizedTest
  @ValueSource(strings = {"ln -s /dev/full", "mkfifo -m 666"})
  void replacesPrimaryWhoseDiskIsFullOrStalled(String command) throws Exception {
    String oldPrimary = shard.waitForReplicatedPrimary();
    Path probeFile = cluster.getContext(oldPrimary).resolveFile("disk-probe");

    Commands.run(
        List.of("sh", "-c", command + " \"$0.new\" && mv \"$0.new\" \"$0\"", "" + probeFile), "");
    try {
      shard.waitForState(state -> !state.primary().node().equals(oldPrimary));
      load.waitForMoreSavedEdits();
    } finally {
      Files.delete(probeFile);
      cluster.killNode(oldPrimary);
    }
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

  /**
   * Writes a record that ends in a segment's first page. The WAL writer flushes only full pages, so
   * the standbys receive it up to the boundary, unless a session commits.
   */
  private boolean tryFreezeSendersWithinRecord(String primary) throws Exception {
    List<Long> senderPids = shard.listSenderPids(primary);
    shard.runSql(
        primary,
        "BEGIN; SELECT pg_switch_wal(), pg_logical_emit_message(false, '', ''),"
            + " pg_logical_emit_message(false, '', repeat('x', 2093000)); ROLLBACK");
    Thread.sleep(Duration.ofMillis(500));
    TestShard.pauseServerProcesses(senderPids);
    String query =
        """
        SELECT (pg_last_wal_receive_lsn() - '0/0') % 2097152 = 0
          AND pg_last_wal_receive_lsn() - pg_last_wal_replay_lsn() > 2000000
        """;
    for (String standby : shard.listOtherDatabases(primary)) {
      if (!shard.runSql(standby, query).equals("t")) {
        Commands.sendSignal("CONT", senderPids);
        return false;
      }
    }
    return true;
  }

  private void assertPrimaryIsKept(String primary) throws Exception {
    Thread.sleep(Duration.ofSeconds(2 * readTimeoutFactor()));
    load.waitForMoreSavedEdits();
    assertThat(shard.waitForReplicatedPrimary()).isEqualTo(primary);
  }

  private long readTimeoutFactor() {
    return cluster.getContext(DATABASES.getFirst()).computeTimeoutFactor();
  }

  private Uuid findVoterDirectoryId(int nodeId) throws Exception {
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
