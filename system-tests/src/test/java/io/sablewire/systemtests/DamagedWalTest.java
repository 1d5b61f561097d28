package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static io.sablewire.systemtests.harness.TestShard.DATABASES;
import static io.sablewire.systemtests.harness.TestShard.QUORUM_SIZE_QUERY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.launcher.node.Commands;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestDatabases;
import io.sablewire.systemtests.harness.TestShard;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fails the primary while a standby holds WAL that it cannot replay. */
class DamagedWalTest extends AbstractFailoverTest {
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

    shard.killNodes(List.of(primary));
    cluster.replaceDataDirectory(primary, oldDisk);
    cluster.startAll();

    assertThat(shard.waitForPrimary()).isNotEqualTo(stuck);
    shard.waitUntilReplayed(stuck);
    assertThat(cluster.readLog(stuck).substring(logLength)).contains("Replay is stuck");
  }

  @Test
  void keepsReplayedWalWhenAStreamRestartsFromADamagedSource() throws Throwable {
    String primary = shard.waitForReplicatedPrimary();
    String standby = shard.listOtherDatabases(primary).getFirst();
    String emit = "SELECT pg_logical_emit_message(true, '', repeat('x', 20000))";

    // Without writes, the damaged record stays in the current segment.
    shard.runWhilePaused(
        List.of("api-1"),
        () -> {
          shard.runSql(primary, "SELECT pg_switch_wal()");
          String recordEnd = shard.runSql(primary, emit);
          shard.runSql(primary, emit);
          shard.waitUntilReplayed(standby);
          TestShard.WalByte expected = shard.damageWal(primary, recordEnd);
          restartStream(standby);
          shard.runSql(primary, emit);
          shard.waitUntilReplayed(standby);
          waitUntilPrefixIsRestored(standby);
          TestShard.WalByte actual =
              shard.readWalByte(standby, "'%s'::pg_lsn - 8".formatted(recordEnd));
          // A second inversion repairs the byte.
          shard.damageWal(primary, recordEnd);
          if (!actual.equals(expected)) {
            shard.damageWal(standby, recordEnd);
          }

          assertThat(actual).isEqualTo(expected);
        });
  }

  /** Crash recovery ends at the damage on each node that has it. */
  @Test
  void keepsCommitsWhenAllNodesCrashAfterStreamsRestartFromADamagedSource() throws Throwable {
    String primary = shard.waitForReplicatedPrimary();
    String emit = "SELECT pg_logical_emit_message(true, '', repeat('x', 20000))";

    shard.runWhilePaused(
        List.of("api-1"),
        () -> {
          shard.runSql(primary, "SELECT pg_switch_wal()");
          String recordEnd = shard.runSql(primary, emit);
          shard.runSql(primary, emit);
          shard.runSql(primary, "CREATE TABLE after_damage ()");
          shard.waitForReplicatedPrimary();
          shard.damageWal(primary, recordEnd);
          for (String standby : shard.listOtherDatabases(primary)) {
            restartStream(standby);
            shard.waitUntilTrue(
                standby,
                "SELECT written_lsn > '%s' FROM pg_stat_wal_receiver".formatted(recordEnd));
          }
          shard.killNodes(DATABASES);
        });
    cluster.startAll();

    assertThat(shard.runSql(shard.waitForPrimary(), "SELECT to_regclass('after_damage')"))
        .isEqualTo("after_damage");
  }

  @Test
  void reconnectsAfterTheNamedPipeIsDeleted() throws Exception {
    String standby = shard.listOtherDatabases(shard.waitForPrimary()).getFirst();
    Files.delete(cluster.getContext(standby).resolveFile("pg_service.fifo"));

    restartStream(standby);

    shard.waitUntilTrue(standby, "SELECT status = 'streaming' FROM pg_stat_wal_receiver");
  }

  @Test
  void reconnectsAfterTheNamedPipeIsDeletedWhileTheReceiverWaits() throws Exception {
    String standby = shard.listOtherDatabases(shard.waitForReplicatedPrimary()).getFirst();
    blockReceiver(standby);

    Files.delete(cluster.getContext(standby).resolveFile("pg_service.fifo"));
    cluster.resumeNode(standby);

    shard.waitUntilTrue(standby, "SELECT status = 'streaming' FROM pg_stat_wal_receiver");
  }

  @Test
  void stopsAWaitingReceiverThatOutlivedItsAgentAndPostmaster() throws Exception {
    String standby = shard.listOtherDatabases(shard.waitForReplicatedPrimary()).getFirst();
    ProcessHandle receiver = blockReceiver(standby);
    ProcessHandle postmaster = receiver.parent().orElseThrow();
    ProcessHandle agent = postmaster.parent().orElseThrow();
    postmaster.destroyForcibly();
    agent.destroyForcibly();

    cluster.stopNode(standby);

    await().atMost(TestCluster.TIMEOUT).until(() -> receiver.info().command().isEmpty());
    cluster.startNode(standby);
  }

  /** Pauses the agent, and returns the next receiver once that waits on the named pipe. */
  private ProcessHandle blockReceiver(String standby) throws Exception {
    long previousPid = shard.findPid(standby, "walreceiver");
    cluster.pauseNode(standby);
    Commands.sendSignal("TERM", List.of(previousPid));
    shard.waitUntilTrue(
        standby,
        "SELECT count(*) = 1 FROM pg_stat_activity WHERE backend_type = 'walreceiver' AND pid <> "
            + previousPid);
    return ProcessHandle.of(shard.findPid(standby, "walreceiver")).orElseThrow();
  }

  private void restartStream(String standby) throws Exception {
    long receiverPid = shard.findPid(standby, "walreceiver");
    Commands.sendSignal("TERM", List.of(receiverPid));
    shard.waitUntilTrue(
        standby, "SELECT pid <> %d FROM pg_stat_wal_receiver".formatted(receiverPid));
  }

  private void waitUntilPrefixIsRestored(String standby) {
    shard.waitUntilTrue(
        standby, "SELECT NOT EXISTS (SELECT FROM pg_ls_waldir() WHERE name LIKE '%.replayed')");
  }

  @Test
  void keepsCommitsAfterDamagedRecordThatTheWitnessHasReplayed() throws Exception {
    String primary = shard.waitForReplicatedPrimary();
    String damaged = shard.listOtherDatabases(primary).getFirst();
    String witness = shard.listOtherDatabases(primary).getLast();
    List<Long> startupPids =
        List.of(shard.findPid(damaged, "startup"), shard.findPid(witness, "startup"));
    String replayedLsn;

    try {
      TestShard.pauseServerProcesses(List.of(startupPids.getFirst()));
      String recordEnd =
          shard.runSql(primary, "SELECT pg_logical_emit_message(true, '', repeat('x', 100))");
      load.waitForMoreSavedEdits();
      shard.waitUntilReplayed(witness);
      // Without its startup process the witness cannot reconnect, and so falls behind.
      TestShard.pauseServerProcesses(List.of(startupPids.getLast()));
      Commands.sendSignal("TERM", List.of(shard.findPid(witness, "walreceiver")));
      replayedLsn = shard.runSql(witness, "SELECT pg_last_wal_replay_lsn() - '0/0'");
      load.assertNoEditIsSaved();
      shard.damageWal(damaged, recordEnd);
      cluster.killNode(primary);
      await().atMost(TIMEOUT).until(() -> shard.listPrimaries().isEmpty());
    } finally {
      Commands.sendSignal("CONT", startupPids);
    }

    shard.waitForPrimary();
    assertThat(shard.readState().history().findNewest().startLsn())
        .isGreaterThanOrEqualTo(Long.parseLong(replayedLsn));
  }

  /**
   * A restart in place would end its recovery at the damage, and continue without later commits.
   */
  @Test
  void replacesPrimaryWhoseBackendCrashesAfterADamagedRecord() throws Exception {
    String primary = shard.waitForReplicatedPrimary();
    shard.runSql(primary, "CHECKPOINT");
    // The record's page must be complete, or the next flush would write it again.
    String recordEnd =
        shard.runSql(primary, "SELECT pg_logical_emit_message(true, '', repeat('x', 100))");
    shard.runSql(primary, "SELECT pg_logical_emit_message(true, '', repeat('x', 20000))");
    load.waitForMoreSavedEdits();
    for (String standby : shard.listOtherDatabases(primary)) {
      shard.waitUntilReplayed(standby);
    }
    shard.damageWal(primary, recordEnd);

    Commands.sendSignal("KILL", List.of(shard.findPid(primary, "walwriter")));

    await().atMost(TIMEOUT).until(() -> !shard.waitForPrimary().equals(primary));
    load.waitForMoreSavedEdits();
  }

  /** Its recovery ends at the damage, so it would need no rewind and keep the unreplicated rows. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesFormerPrimaryWhosePagesAreAheadOfItsDamagedWal(boolean isErased) throws Exception {
    String primary = shard.waitForReplicatedPrimary();
    shard.runSql(primary, "CHECKPOINT");
    int logLength = cluster.readLog(primary).length();
    List<Long> senderPids = shard.listSenderPids(primary);
    TestShard.pauseServerProcesses(senderPids);
    String recordEnd =
        shard.runSql(primary, "SELECT pg_logical_emit_message(false, '', repeat('x', 100))");
    // The ring buffer of a bulk write is smaller than these rows, so it writes their pages.
    shard.runSql(
        primary,
        "SET synchronous_commit = local; CREATE TABLE unreplicated AS SELECT repeat('x', 1000) FROM generate_series(1, 20000)");
    TestShard.WalByte damagedByte = shard.damageWal(primary, recordEnd);
    shard.killNodes(List.of(primary));
    if (isErased) {
      shard.eraseWal(primary, damagedByte);
    }
    assertThat(shard.waitForPrimary()).isNotEqualTo(primary);

    cluster.startAll();

    shard.waitForReplicatedPrimary();
    assertCopiedBeforeStreaming(primary, logLength);
    assertThat(shard.runSql(primary, "SELECT to_regclass('unreplicated') IS NULL")).isEqualTo("t");
  }

  /** A page scan cannot prove that pg_xact holds no commit whose record was erased. */
  @Test
  void copiesCrashedPrimaryThatShowsNoDamage() throws Exception {
    String primary = shard.waitForReplicatedPrimary();
    Path staleFile = Files.createFile(cluster.getDataDirectory(primary).resolve("crashed"));
    shard.killNodes(List.of(primary));
    assertThat(shard.waitForPrimary()).isNotEqualTo(primary);
    int logLength = cluster.readLog(primary).length();

    cluster.startAll();

    shard.waitForReplicatedPrimary();
    assertThat(staleFile).doesNotExist();
    assertCopiedBeforeStreaming(primary, logLength);
  }

  @Test
  void promotesAnotherNodeWithTheWalOfACrashedPrimary() throws Exception {
    String primary = shard.waitForReplicatedPrimary();
    String lagging = shard.listOtherDatabases(primary).getFirst();
    String emptied = shard.listOtherDatabases(primary).getLast();
    // Without its agent, the primary does not remove the lagging node from the members.
    cluster.pauseNode(primary);
    cluster.killNode(lagging);
    load.waitForMoreSavedEdits();
    shard.killNodes(List.of(primary, emptied));
    cluster.emptyDataDirectory(emptied);
    int logLength = cluster.readLog(primary).length();

    shard.assertNoPromotion(List.of(primary, emptied));
    String url = TestDatabases.formatUrl(cluster.readFile(), primary);
    assertThat(TestDatabases.runProgram("psql", url, "--command=SELECT").toString())
        .contains("pg_hba.conf rejects connection");
    cluster.startAll();

    shard.waitForReplicatedPrimary();
    assertCopiedBeforeStreaming(primary, logLength);
  }

  /** The one storage fault is on the other member, so the primary's pages are intact. */
  @Test
  void trustsCrashedPrimaryWhoseOnlyOtherMemberWasEmptied() throws Exception {
    String primary = shard.waitForReplicatedPrimary();
    String removed = shard.listOtherDatabases(primary).getFirst();
    String emptied = shard.listOtherDatabases(primary).getLast();
    cluster.killNode(removed);
    shard.waitForState(state -> !state.standbys().containsKey(removed));
    shard.killNodes(List.of(primary, emptied));
    cluster.emptyDataDirectory(emptied);

    cluster.startNodeWithoutWaiting(primary);
    cluster.startNodeWithoutWaiting(emptied);

    load.waitForMoreSavedEdits();
  }

  /** Nothing after the record was acknowledged, so the promotion needs no intact copy of it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savesNoEditAfterDamagedRecordThatNoStandbyHasReplayed(boolean isRestarted) throws Exception {
    String primary = shard.waitForReplicatedPrimary();
    List<String> standbys = shard.listOtherDatabases(primary);
    List<Long> startupPids =
        List.of(
            shard.findPid(standbys.getFirst(), "startup"),
            shard.findPid(standbys.getLast(), "startup"));
    try {
      TestShard.pauseServerProcesses(startupPids);
      String recordEnd =
          shard.runSql(primary, "SELECT pg_logical_emit_message(false, '', repeat('x', 100))");
      shard.runSql(primary, "SELECT pg_switch_wal()");
      load.assertNoEditIsSaved();
      for (String standby : standbys) {
        shard.waitUntilTrue(standby, "SELECT pg_last_wal_receive_lsn() > '" + recordEnd + "'");
        shard.damageWal(standby, recordEnd);
      }
      shard.killNodes(isRestarted ? DATABASES : List.of(primary));
    } finally {
      Commands.sendSignal("CONT", startupPids);
    }

    if (isRestarted) {
      cluster.emptyDataDirectory(primary);
      cluster.startAll();
    }
    load.waitForMoreSavedEdits();
  }

  /** The restarted standby takes the damage for the end of its WAL, and its agent keeps running. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void promotesNoCrashedStandbyWhoseReplayedCommitsAreDamaged(boolean isErased) throws Exception {
    String primary = shard.waitForReplicatedPrimary();
    String damaged = shard.listOtherDatabases(primary).getFirst();
    String witness = shard.listOtherDatabases(primary).getLast();
    List<Long> witnessPids = List.of(shard.findPid(witness, "startup"));
    int logLength = cluster.readLog(primary).length();
    cluster.pauseNode(primary);
    try {
      TestShard.pauseServerProcesses(witnessPids);
      Commands.sendSignal("TERM", List.of(shard.findPid(witness, "walreceiver")));
      shard.waitUntilTrue(primary, "SELECT (" + QUORUM_SIZE_QUERY + ") = 1");
      String recordEnd =
          shard.runSql(primary, "SELECT pg_logical_emit_message(true, '', repeat('x', 100))");
      load.waitForMoreSavedEdits();
      cluster.pauseNode(damaged);
      List<Long> pids = shard.listPids(List.of(damaged));
      Commands.sendSignal("KILL", pids.subList(1, pids.size()));
      TestShard.WalByte damagedByte = shard.damageWal(damaged, recordEnd);
      if (isErased) {
        shard.eraseWal(damaged, damagedByte);
      }
      shard.killNodes(List.of(primary));
    } finally {
      cluster.resumeNode(damaged);
      Commands.sendSignal("CONT", witnessPids);
    }

    shard.assertNoPromotion(List.of(damaged, witness));
    cluster.startAll();

    shard.waitForReplicatedPrimary();
    assertCopiedBeforeStreaming(primary, logLength);
  }

  /** A stream would overwrite the node's WAL, and let clients read its pages. */
  private void assertCopiedBeforeStreaming(String node, int logLength) throws Exception {
    assertThat(cluster.readLog(node).substring(logLength).split("Installed the copy", 2))
        .hasSize(2)
        .satisfies(
            parts ->
                assertThat(parts[0])
                    .contains("crashed as a primary")
                    .doesNotContain("started streaming", "ACCEPT_CLIENTS", "TRUST_PAGES"));
    assertThat(cluster.getDataDirectory(node).resolve("untrusted-pages")).doesNotExist();
  }
}
