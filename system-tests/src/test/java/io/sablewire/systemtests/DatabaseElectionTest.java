package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static io.sablewire.systemtests.harness.TestShard.DATABASES;
import static io.sablewire.systemtests.harness.TestShard.QUORUM_SIZE_QUERY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.failover.rules.History;
import io.sablewire.failover.rules.History.Position;
import io.sablewire.failover.rules.History.Timeline;
import io.sablewire.failover.rules.ShardState;
import io.sablewire.systemtests.harness.TestDatabases;
import io.sablewire.systemtests.harness.TestShard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts database nodes with old, empty and half-copied disks. */
class DatabaseElectionTest extends AbstractFailoverTest {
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
    shard.killNodes(List.of(primary, rolledBack));
    cluster.replaceDataDirectory(rolledBack, oldDisk);

    shard.assertNoPromotion(standbys);
  }

  /** Crash recovery outside standby mode would append WAL that the other nodes do not have. */
  @Test
  void replaysWithoutCopyWhenPrimaryReturnsWithOldDiskBeforeElection() throws Exception {
    String oldPrimary = shard.waitForPrimary();
    Path oldDisk = cluster.backUpDatabase(oldPrimary);
    Path staleFile = Files.createFile(oldDisk.resolve("stale")).getFileName();
    load.waitForMoreSavedEdits();
    shard.killNodes(DATABASES);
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
    shard.killNodes(standbys);
    shard.runSql(
        diverged,
        "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal() FROM generate_series(1, 3)");
    cluster.killNode(diverged);
    shard.assertNoPromotion(standbys);
    for (String standby : standbys) {
      Files.createFile(cluster.getContext(standby).resolveFile("force-promotion"));
    }
    load.waitForMoreSavedEdits();
    shard.killNodes(standbys);
    for (String standby : standbys) {
      Files.deleteIfExists(cluster.getContext(standby).resolveFile("force-promotion"));
    }
    // As if it had been shut down, so that only the history speaks against it.
    Files.createFile(cluster.getDataDirectory(diverged).resolve("standby.signal"));
    Path staleFile = Files.createFile(cluster.getDataDirectory(diverged).resolve("diverged"));

    assertThat(shard.assertNoPromotion(List.of(diverged)).reports().get(diverged).lsn())
        .isNegative();
    cluster.startAll();

    assertThat(staleFile).doesNotExist();
  }

  /** Without any WAL, the server never accepts a connection. */
  @ParameterizedTest
  @CsvSource({"true, Replay is stuck", "false, data directory is unusable"})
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
      deleteSegments(cluster.getDataDirectory(standby));
    }
    int logLength = cluster.readLog(standby).length();
    cluster.startNode(standby);

    assertThat(cluster.readLog(standby).substring(logLength)).contains(expectedReason);
  }

  /** The standby restarts before its control file names the new timeline. */
  @Test
  void skipsReservedTimelineAndKeepsCommitsAfterTheGap() throws Exception {
    String oldPrimary = shard.waitForReplicatedPrimary();
    int unusedId = shard.readState().lastTimelineId() + 1;
    shard.updateState(
        state ->
            new ShardState(
                state.history(),
                unusedId,
                state.primary(),
                state.standbys(),
                state.isElecting(),
                state.reports(),
                state.offers()));

    cluster.killNode(oldPrimary);
    await().atMost(TIMEOUT).until(() -> !shard.waitForPrimary().equals(oldPrimary));
    String primary = shard.waitForPrimary();
    assertThat(Integer.parseInt(shard.readWalFileName(primary), 0, 8, 16)).isGreaterThan(unusedId);
    load.waitForMoreSavedEdits();

    shard.killNodes(shard.listOtherDatabases(oldPrimary));
    cluster.emptyDataDirectory(primary);
  }

  /** The new timeline holds no record, and its first segment would hide the old timeline's last. */
  @Test
  void keepsCommitsWhenPrimaryAndStandbyFailDuringTheFirstSegment() throws Exception {
    String oldPrimary = shard.waitForReplicatedPrimary();
    List<String> standbys = shard.listOtherDatabases(oldPrimary);
    String emptied = standbys.getFirst();
    String standby = standbys.getLast();
    cluster.pauseNode(emptied);
    cluster.pauseNode(standby);
    cluster.stopNode(oldPrimary);
    shard.waitUntilTrue(standby, "SELECT pg_last_wal_replay_lsn() = pg_last_wal_receive_lsn()");
    long lsn = Long.parseLong(shard.runSql(standby, "SELECT pg_last_wal_replay_lsn() - '0/0'"));
    shard.killNodes(standbys);
    ShardState before = shard.readState();
    int id = before.lastTimelineId() + 1;
    shard.updateState(
        _ ->
            new ShardState(
                before.history().fork(id, new Position(before.history().findNewest().id(), lsn)),
                id,
                before.standbys().get(emptied).run(),
                Map.of(standby, before.standbys().get(standby)),
                false,
                Map.of(),
                Map.of()));
    cluster.emptyDataDirectory(emptied);
    String segment = "pg_wal/%08X%08X%08X".formatted(id, lsn >> 32, (int) lsn >>> 21);
    Path segmentFile = cluster.getDataDirectory(standby).resolve(segment);
    Files.write(segmentFile, new byte[1 << 21]);

    cluster.startNodeWithoutWaiting(emptied);
    cluster.startNodeWithoutWaiting(standby);

    shard.waitForPrimary();
    assertThat(shard.readState().history().findNewest()).isEqualTo(new Timeline(id + 1, lsn));
  }

  @Test
  void streamsToNoStandbyThatCannotBecomeConsistent() throws Exception {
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
    shard.killNodes(List.of(standby));
    Files.writeString(
        cluster.getDataDirectory(standby).resolve("backup_label"),
        label + "\nBACKUP METHOD: streamed\n");
    int logLength = cluster.readLog(standby).length();

    cluster.startNode(standby);

    assertThat(cluster.readLog(standby).substring(logLength))
        .containsSubsequence("ends before a consistent state", "Installed the copy")
        .doesNotContainPattern("(?s)started streaming.*Installed the copy");
    assertThat(shard.runSql(primary, QUORUM_SIZE_QUERY)).isEqualTo("2");
  }

  @Test
  void copiesPrimaryAfterUnfinishedRewindOfTheFirstRelease() throws Exception {
    String standby = shard.listOtherDatabases(shard.waitForPrimary()).getFirst();
    Path staleFile = Files.createFile(cluster.getDataDirectory(standby).resolve("stale"));
    cluster.killNode(standby);
    Path marker = cluster.getContext(standby).resolveFile("incomplete-data");
    Files.writeString(marker, "[1, 0]");

    cluster.startNode(standby);

    assertThat(marker).doesNotExist();
    assertThat(staleFile).doesNotExist();
    assertThat(shard.runSql(shard.waitForPrimary(), QUORUM_SIZE_QUERY)).isEqualTo("2");
  }

  /** The saved edits are only in the data that an unusable copy was about to replace. */
  @Test
  void restoresReplacedDataWhenCopyIsUnusableAndItsSourceHasAnOldDisk() throws Exception {
    String primary = shard.waitForReplicatedPrimary();
    String lagging = shard.listOtherDatabases(primary).getFirst();
    String copying = shard.listOtherDatabases(primary).getLast();
    Path oldDisk = cluster.backUpDatabase(primary);
    Path copy = cluster.backUpDatabase(primary);
    deleteSegments(copy);
    cluster.killNode(lagging);
    load.waitForMoreSavedEdits();
    shard.killNodes(DATABASES);
    Path data = cluster.getDataDirectory(copying);
    Files.move(data, data.resolveSibling("data.previous"));
    cluster.replaceDataDirectory(copying, copy);
    cluster.replaceDataDirectory(primary, oldDisk);
  }

  @ParameterizedTest
  @ValueSource(strings = {"data", "pg_control", "WAL"})
  void electsPrimaryAfterRestartWhileOneNodeHasNoUsableData(String lostPart) throws Exception {
    String primary = shard.waitForPrimary();
    String lagging = shard.listOtherDatabases(primary).getFirst();
    String broken = shard.listOtherDatabases(primary).getLast();
    // Without its agent, the primary does not remove the lagging node from the members.
    cluster.pauseNode(primary);
    cluster.killNode(lagging);
    String lsn = shard.runSql(primary, "SELECT pg_logical_emit_message(true, '', '')");
    TestShard.WalByte start = shard.readWalByte(broken, "'" + lsn + "'");
    load.waitForMoreSavedEdits();
    // This moves the minimum recovery point past the WAL that is erased.
    shard.runSql(broken, "CHECKPOINT; CHECKPOINT");
    shard.killNodes(DATABASES);
    switch (lostPart) {
      case "data" -> cluster.emptyDataDirectory(broken);
      case "WAL" -> shard.eraseWal(broken, start);
      default -> Files.delete(cluster.getDataDirectory(broken).resolve("global/pg_control"));
    }

    assertThat(shard.assertNoPromotion(List.of(broken, lagging)).reports().get(broken).lsn())
        .isNegative();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversWhenOneMachineIsLostAndAnotherRestartsLater(boolean isPrimary) throws Exception {
    String lost = shard.waitForReplicatedPrimary();
    shard.killNodes(List.of(lost));
    load.waitForMoreSavedEdits();
    String primary = shard.waitForPrimary();
    String restarted =
        isPrimary ? primary : shard.readState().standbys().keySet().iterator().next();

    shard.killNodes(List.of(restarted));
    cluster.startNodeWithoutWaiting(restarted);

    load.waitForMoreSavedEdits();
  }

  /** The first start after an upgrade from Patroni finds no record either. */
  @Test
  void recreatesMissingRecordOnlyFromAllThreeNodes() throws Exception {
    String primary = shard.waitForReplicatedPrimary();
    List<String> standbys = shard.listOtherDatabases(primary);
    shard.killNodes(DATABASES);
    History history = shard.readState().history();
    shard.updateState(_ -> ShardState.ABSENT);

    for (String standby : standbys) {
      cluster.startNodeWithoutWaiting(standby);
    }
    assertThat(shard.waitForState(state -> state.offers().size() == 2).history()).isNull();
    cluster.startAll();

    assertThat(shard.readState().history().timelines())
        .startsWith(history.timelines().toArray(Timeline[]::new));
  }

  private static void deleteSegments(Path dataDirectory) throws IOException {
    try (var segments = Files.newDirectoryStream(dataDirectory.resolve("pg_wal"), "?".repeat(24))) {
      for (Path segment : segments) {
        Files.delete(segment);
      }
    }
  }
}
