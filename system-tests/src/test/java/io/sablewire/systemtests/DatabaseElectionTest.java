package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static io.sablewire.systemtests.harness.TestShard.DATABASES;
import static io.sablewire.systemtests.harness.TestShard.QUORUM_SIZE_QUERY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.systemtests.harness.TestDatabases;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
}
