package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static io.sablewire.systemtests.harness.TestShard.QUORUM_SIZE_QUERY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.launcher.node.Commands;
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

    cluster.killNode(primary);
    cluster.replaceDataDirectory(primary, oldDisk);
    cluster.startAll();

    assertThat(shard.waitForPrimary()).isNotEqualTo(stuck);
    assertThat(cluster.readLog(stuck).substring(logLength))
        .contains("promotion refused", "replay is stuck");
    shard.waitUntilReplayed(stuck);
  }

  @Test
  void promotesNoStandbyAtDamagedRecordThatItsWitnessHasReplayed() throws Exception {
    String primary = shard.waitForReplicatedPrimary();
    String damaged = shard.listOtherDatabases(primary).getFirst();
    String witness = shard.listOtherDatabases(primary).getLast();
    List<Long> startupPids =
        List.of(shard.findPid(damaged, "startup"), shard.findPid(witness, "startup"));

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
    Commands.sendSignal("STOP", senderPids);
    String recordEnd =
        shard.runSql(primary, "SELECT pg_logical_emit_message(false, '', repeat('x', 100))");
    // The ring buffer of a bulk write is smaller than these rows, so it writes their pages.
    shard.runSql(
        primary,
        "SET synchronous_commit = local; CREATE TABLE unreplicated AS SELECT repeat('x', 1000) FROM generate_series(1, 20000)");
    TestShard.WalByte damagedByte = shard.damageWal(primary, recordEnd);
    Commands.sendSignal("KILL", shard.listPids(List.of(primary)));
    cluster.killNode(primary);
    if (isErased) {
      shard.eraseWal(primary, damagedByte);
    }
    assertThat(shard.waitForPrimary()).isNotEqualTo(primary);

    cluster.startAll();

    shard.waitForReplicatedPrimary();
    assertThat(cluster.readLog(primary).substring(logLength))
        .contains("data pages are ahead of the WAL")
        .doesNotContainPattern("(?s)ahead of the WAL.*started streaming.*Removing data directory");
    assertThat(cluster.getDataDirectory(primary).resolve("untrusted-pages")).doesNotExist();
  }

  /** A page scan cannot prove that pg_xact holds no commit whose record was erased. */
  @Test
  void copiesCrashedPrimaryThatShowsNoDamage() throws Exception {
    String primary = shard.waitForReplicatedPrimary();
    Path staleFile = Files.createFile(cluster.getDataDirectory(primary).resolve("crashed"));
    Commands.sendSignal("KILL", shard.listPids(List.of(primary)));
    cluster.killNode(primary);
    assertThat(shard.waitForPrimary()).isNotEqualTo(primary);
    int logLength = cluster.readLog(primary).length();

    cluster.startAll();

    shard.waitForReplicatedPrimary();
    assertThat(staleFile).doesNotExist();
    assertThat(cluster.readLog(primary).substring(logLength))
        .contains("this primary crashed")
        .doesNotContainPattern("(?s)primary crashed.*started streaming.*Removing data directory");
  }

  @Test
  void promotesAnotherNodeWithTheWalOfAnUntrustedFormerPrimary() throws Exception {
    String primary = shard.waitForReplicatedPrimary();
    String lagging = shard.listOtherDatabases(primary).getFirst();
    String emptied = shard.listOtherDatabases(primary).getLast();
    cluster.killNode(lagging);
    load.waitForMoreSavedEdits();
    cluster.killNode(emptied);
    cluster.killNode(primary);
    cluster.emptyDataDirectory(emptied);
    Path marker = Files.createFile(cluster.getDataDirectory(primary).resolve("untrusted-pages"));

    cluster.startAll();

    assertThat(shard.waitForReplicatedPrimary()).isEqualTo(lagging);
    assertThat(marker).doesNotExist();
    assertThat(cluster.readLog("builder-1")).contains("sablewire.untrusted_pages=on");
  }

  /** A partial record also ends at a page boundary, and a restart forgets the received LSN. */
  @ParameterizedTest
  @ValueSource(strings = {"CONT", "KILL"})
  void promotesNoStandbyAtDamagedRecordThatNoPeerHasReplayed(String startupSignal)
      throws Throwable {
    String primary = shard.waitForReplicatedPrimary();
    String damaged = shard.listOtherDatabases(primary).getFirst();
    String witness = shard.listOtherDatabases(primary).getLast();
    long damagedStartup = shard.findPid(damaged, "startup");
    long witnessStartup = shard.findPid(witness, "startup");
    long refusalCount = shard.countLogLines("promotion refused");
    TestShard.WalByte damagedByte;
    try {
      Commands.sendSignal("STOP", List.of(damagedStartup, witnessStartup));
      Commands.sendSignal("TERM", List.of(shard.findPid(witness, "walreceiver")));
      shard.waitUntilTrue(primary, "SELECT (" + QUORUM_SIZE_QUERY + ") = 1");
      String recordEnd =
          shard.runSql(primary, "SELECT pg_logical_emit_message(true, '', repeat('x', 100))");
      load.waitForMoreSavedEdits();
      damagedByte = shard.damageWal(damaged, recordEnd);
      shard.killPrimaryAtPageBoundary(primary, damaged);
    } finally {
      Commands.sendSignal(startupSignal, List.of(damagedStartup));
      Commands.sendSignal("CONT", List.of(witnessStartup));
    }

    String promoted = assertPromotionNeedsFormerPrimary(refusalCount);
    assertThat(shard.isIntact(promoted, damagedByte)).isTrue();
  }

  /** The watcher's session is suspended, so no process but PostgreSQL sees the erased commits. */
  @Test
  void promotesNoCrashedStandbyWhoseLastCommitsWereErased() throws Exception {
    String primary = shard.waitForReplicatedPrimary();
    String erased = shard.listOtherDatabases(primary).getFirst();
    String witness = shard.listOtherDatabases(primary).getLast();
    String markerRow = " FROM pg_stat_activity WHERE application_name = 'guard-caught-up'";
    shard.waitUntilTrue(erased, "SELECT count(*) = 1" + markerRow);
    shard.waitUntilTrue(witness, "SELECT count(*) = 1" + markerRow);
    long markerPid = Long.parseLong(shard.runSql(erased, "SELECT pid" + markerRow));
    List<Long> erasedPids = List.of(markerPid, shard.findPid(erased, "startup"));
    List<Long> witnessPids = List.of(shard.findPid(witness, "startup"));
    int logLength = cluster.readLog(erased).length();
    try {
      Commands.sendSignal("STOP", erasedPids);
      Commands.sendSignal("STOP", witnessPids);
      Commands.sendSignal("TERM", List.of(shard.findPid(witness, "walreceiver")));
      shard.waitUntilTrue(primary, "SELECT (" + QUORUM_SIZE_QUERY + ") = 1");
      String recordEnd = shard.runSql(primary, "SELECT pg_logical_emit_message(true, '', '')");
      load.waitForMoreSavedEdits();
      TestShard.WalByte start = shard.readWalByte(erased, "'" + recordEnd + "'");
      cluster.killNode(primary);
      shard.waitUntilTrue(
          erased, "SELECT count(*) = 0 FROM pg_stat_wal_receiver WHERE status = 'streaming'");
      shard.eraseWal(erased, start);
    } finally {
      Commands.sendSignal("KILL", List.of(erasedPids.getLast(), markerPid));
      Commands.sendSignal("CONT", witnessPids);
    }
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                cluster
                    .readLog(erased)
                    .substring(logLength)
                    .matches("(?s).*ready to accept.*promotion (refused|allowed).*"));

    assertPromotionNeedsFormerPrimary(shard.countLogLines("promotion refused"));
  }

  /** Returns the next primary, which may be a peer that has streamed the former one's WAL. */
  private String assertPromotionNeedsFormerPrimary(long refusalCount) throws Exception {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                shard.countLogLines("promotion refused") > refusalCount
                    || !shard.listPrimaries().isEmpty());
    assertThat(shard.listPrimaries()).isEmpty();
    cluster.startAll();
    return shard.waitForReplicatedPrimary();
  }
}
