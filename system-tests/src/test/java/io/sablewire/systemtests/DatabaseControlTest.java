package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static io.sablewire.systemtests.harness.TestShard.DATABASES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sablewire.failover.rules.ShardState;
import io.sablewire.failover.rules.StoredRecord;
import io.sablewire.launcher.node.Commands;
import io.sablewire.launcher.node.NodeProcess;
import io.sablewire.launcher.node.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients, operators and etcd give the failover agents misleading input. */
class DatabaseControlTest extends AbstractFailoverTest {
  @Test
  void ignoresForgedAndOversizedLogLines() throws Exception {
    ShardState before = shard.readState();
    String message = " v1 FATAL:  could not find redo location";
    String text = "\r11 1 U [1]" + message + "\r11 1 U [1] startup" + message;

    for (String node : DATABASES) {
      assertThatThrownBy(() -> shard.runSql(node, "SELECT '" + text + "'::int"))
          .hasMessageContaining("invalid input syntax");
    }
    shard.runSql(
        before.primary().node(), "DO $$ BEGIN RAISE LOG '%', repeat('x', 70000000); END $$");
    load.waitForMoreSavedEdits();

    shard.waitForReplicatedPrimary();
    assertThat(shard.readState().primary()).isEqualTo(before.primary());
  }

  @Test
  void keepsCommitsWhenEtcdReturnsToARecordWithAFormerVoter() throws Exception {
    String primary = shard.waitForPrimary();
    String current = shard.listOtherDatabases(primary).getFirst();
    String lagging = shard.listOtherDatabases(primary).getLast();
    cluster.stopNode(current);
    shard.waitForState(state -> !state.standbys().containsKey(current));
    StoredRecord oldRecord = shard.updateRecord(null);
    cluster.startNode(current);

    try (AutoCloseable _ = shard.freezeNode(lagging)) {
      shard.waitUntilTrue(
          primary,
          "SELECT count(pg_terminate_backend(pid)) = 0 FROM pg_stat_replication WHERE application_name = '"
              + lagging
              + "'");
      shard.waitForState(state -> !state.standbys().containsKey(lagging));
      load.waitForMoreSavedEdits();
      shard.killNodes(List.of(primary));
      shard.waitForState(state -> state.reports().containsKey(current));
      try (AutoCloseable _ = shard.freezeNode(current)) {
        shard.updateRecord(_ -> oldRecord);
      }
    }

    load.waitForMoreSavedEdits();
  }

  @Test
  void keepsCommitsWhenOneOldDiskTakesBackEtcdAndADatabaseNode() throws Exception {
    String primary = shard.waitForPrimary();
    String restored = shard.listOtherDatabases(primary).getFirst();
    String lagging = shard.listOtherDatabases(primary).getLast();
    Path oldDisk = cluster.backUpDatabase(restored);
    cluster.stopNode(restored);
    shard.waitForState(state -> !state.standbys().containsKey(restored));
    Map<Path, String> oldFiles = new HashMap<>();
    for (String name : List.of("failover-record.json", "etcd-start-times")) {
      Path file = cluster.getContext(restored).resolveFile(name);
      oldFiles.put(file, Files.readString(file));
    }

    try (AutoCloseable _ = shard.freezeNode(lagging)) {
      StoredRecord oldRecord = shard.updateRecord(null);
      shard.waitUntilTrue(
          primary,
          "SELECT count(pg_terminate_backend(pid)) = 0 FROM pg_stat_replication WHERE application_name = '%s'"
              .formatted(lagging));
      cluster.startNode(restored);
      shard.waitForState(state -> !state.standbys().containsKey(lagging));
      load.waitForMoreSavedEdits();
      shard.killNodes(List.of(primary, restored, "coordinator-1"));
      cluster.replaceDataDirectory(restored, oldDisk);
      for (Map.Entry<Path, String> file : oldFiles.entrySet()) {
        Files.writeString(file.getKey(), file.getValue());
      }
      shard.updateRecord(_ -> oldRecord);
      cluster.startNode("coordinator-1");
    }

    startAndAssertWaiting(restored, primary);
    assertThat(shard.listPrimaries()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"disk-is-current", "force-promotion"})
  void endsTheWaitOfARestartedStandbyWithAFile(String fileName) throws Exception {
    ShardState before = shard.readState();
    String lost = shard.listOtherDatabases(before.primary().node()).getFirst();
    String restarted = shard.listOtherDatabases(before.primary().node()).getLast();
    shard.killNodes(List.of(lost, restarted, "coordinator-1"));
    cluster.startNode("coordinator-1");
    // A confirmation from before the start does not count.
    Files.createFile(cluster.getContext(restarted).resolveFile("disk-is-current"));
    startAndAssertWaiting(restarted, lost);

    Path file = Files.createFile(cluster.getContext(restarted).resolveFile(fileName));

    load.waitForMoreSavedEdits();
    await().atMost(TIMEOUT).until(() -> !Files.exists(file));
    assertThat(shard.readState().primary()).isEqualTo(before.primary());
  }

  private void startAndAssertWaiting(String node, String awaitedNode) throws Exception {
    int logLength = cluster.readLog(node).length();
    String message = "Waiting for nodes=[" + awaitedNode + "]";
    cluster.startNodeWithoutWaiting(node);
    String log =
        await()
            .atMost(TIMEOUT)
            .until(
                () -> cluster.readLog(node).substring(logLength),
                text -> text.contains(message) || text.contains("Caught up"));
    assertThat(log).doesNotContain("Caught up");
  }

  @Test
  void deletesForceFileBesideAWorkingPrimary() throws Exception {
    String donor = shard.waitForPrimary();
    shard.killNodes(List.of(donor));
    load.waitForMoreSavedEdits();
    Files.createFile(cluster.getContext(donor).resolveFile("force-promotion"));
    int logLength = cluster.readLog(donor).length();

    cluster.startNode(donor);

    assertThat(cluster.readLog(donor).substring(logLength))
        .containsSubsequence("Deleting the file force-promotion", "Installed the copy");
  }

  @Test
  void forcesAVoterAndKeepsTheDataThatItReplaces() throws Exception {
    String primary = shard.waitForPrimary();
    String voter = shard.listOtherDatabases(primary).getFirst();
    String restarted = shard.listOtherDatabases(primary).getLast();
    Files.createFile(cluster.getDataDirectory(primary).resolve("replaced"));
    shard.killNodes(List.of(primary, restarted));
    cluster.startNodeWithoutWaiting(restarted);

    Path file = Files.createFile(cluster.getContext(voter).resolveFile("force-promotion"));

    assertThat(shard.waitForPrimary()).isEqualTo(voter);
    assertThat(file).doesNotExist();
    cluster.startNode(primary);
    assertThat(cluster.getContext(primary).getDirectory())
        .isDirectoryContaining(
            path ->
                path.toString().contains("data.kept-") && Files.exists(path.resolve("replaced")));
  }

  @Test
  void endsARestartedLoggingCollectorThatOutlivesItsAgent() throws Exception {
    String standby = shard.listOtherDatabases(shard.waitForPrimary()).getFirst();
    ProcessHandle postmaster =
        ProcessHandle.of(shard.findPid(standby, "startup"))
            .flatMap(ProcessHandle::parent)
            .orElseThrow();
    ProcessHandle first = findCollector(postmaster).orElseThrow();
    cluster.pauseNode(standby);
    first.destroyForcibly();
    ProcessHandle restarted =
        await()
            .atMost(TIMEOUT)
            .until(() -> findCollector(postmaster).orElse(first), found -> !found.equals(first));
    try {
      cluster.killNode(standby);
      await().atMost(TIMEOUT).until(() -> readProcessTitle(postmaster).isEmpty());

      cluster.stopNode(standby);

      await().atMost(TIMEOUT).until(() -> readProcessTitle(restarted).isEmpty());
    } finally {
      restarted.destroyForcibly();
    }
  }

  private static Optional<ProcessHandle> findCollector(ProcessHandle postmaster) {
    return postmaster
        .children()
        .filter(child -> readProcessTitle(child).contains(": logger"))
        .findAny();
  }

  /** Returns an empty string once the process has exited, also before it is reaped. */
  private static String readProcessTitle(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"));
    } catch (IOException _) {
      return "";
    }
  }

  @Test
  void repairsStandbyWithoutWalDirectoryOrWithDamagedHistory() throws Exception {
    String standby = shard.listOtherDatabases(shard.waitForPrimary()).getFirst();
    Path walDirectory = cluster.getDataDirectory(standby).resolve("pg_wal");
    String historyName = "%08X.history".formatted(shard.readState().lastTimelineId());

    shard.killNodes(List.of(standby));
    Files.write(walDirectory.resolve(historyName), new byte[] {-1, -1});
    cluster.startNode(standby);
    shard.killNodes(List.of(standby));
    PrivateFiles.deleteRecursively(walDirectory);
    cluster.startNode(standby);
  }

  @Test
  void retainsWalFromTheEndOfACopyUntilItsNodeIsAVoter() throws Exception {
    String primary = shard.waitForPrimary();
    String standby = shard.listOtherDatabases(primary).getFirst();
    String slotCount =
        "SELECT count(restart_lsn) FROM pg_replication_slots WHERE slot_name = 'copy_%s'"
            .formatted(standby.replace('-', '_'));
    shard.killNodes(List.of(standby));
    cluster.emptyDataDirectory(standby);

    // Without the primary's agent, the node gets no slot to stream from.
    cluster.pauseNode(primary);
    try {
      cluster.startNodeWithoutWaiting(standby);
      shard.waitUntilTrue(standby, "SELECT pg_is_in_recovery()");
      assertThat(shard.runSql(primary, slotCount)).isEqualTo("1");
    } finally {
      cluster.resumeNode(primary);
    }

    shard.waitUntilTrue(primary, "SELECT (" + slotCount + ") = 0");
  }

  @Test
  void restartsStandbyWhosePrimaryHasHigherLimits() throws Exception {
    String primary = shard.waitForPrimary();
    String raised = shard.listOtherDatabases(primary).getFirst();
    String other = shard.listOtherDatabases(primary).getLast();
    shard.runSql(raised, "ALTER SYSTEM SET max_locks_per_transaction = 128");
    cluster.stopNode(raised);
    shard.waitForState(state -> !state.standbys().containsKey(raised));
    cluster.stopNode(primary);
    shard.waitForState(state -> state.reports().containsKey(other));

    // The node that catches up last is elected.
    cluster.startNodeWithoutWaiting(raised);

    assertThat(shard.waitForPrimary()).isEqualTo(raised);
    shard.waitUntilTrue(other, "SELECT current_setting('max_locks_per_transaction') = '128'");
  }

  @Test
  void replacesEtcdMemberOnlyIfItsDataIsUnusable() throws Exception {
    String node = "coordinator-1";
    Path data = cluster.getDataDirectory(node);
    Path mountFile = Files.createFile(data.resolve("lost+found"));
    Path memberFile = Files.createFile(data.resolve("member/marker"));

    cluster.stopNode(node);
    cluster.startNode(node);
    assertThat(memberFile).exists();

    cluster.stopNode(node);
    Files.write(data.resolve("member/snap/db"), new byte[1 << 16]);
    await()
        .atMost(TIMEOUT)
        .until(() -> cluster.isNodeReady("coordinator-2") && cluster.isNodeReady("coordinator-3"));
    cluster.startNode(node);
    assertThat(memberFile).doesNotExist();
    assertThat(mountFile).exists();
  }

  @Test
  void replacesEtcdMemberWithUpdatesThatTheOthersHaveLost() throws Exception {
    String diverged = "coordinator-1";
    String lagging = "coordinator-2";
    String old = "coordinator-3";
    String standby = shard.listOtherDatabases(shard.waitForPrimary()).getFirst();
    Path oldDisk = cluster.getDirectory().resolve("old-etcd-disk");
    List<String> copyCommand =
        List.of("cp", "-a", "" + cluster.getDataDirectory(old), "" + oldDisk);
    cluster.pauseNode(old);
    Commands.run(copyCommand, "");
    cluster.resumeNode(old);
    cluster.killNode(lagging);
    cluster.stopNode(standby);
    cluster.startNode(standby);
    cluster.killNode(diverged);
    cluster.killNode(old);
    cluster.replaceDataDirectory(old, oldDisk);
    cluster.startNodeWithoutWaiting(lagging);
    cluster.startNode(old);
    // The log of these two grows beyond that of the third.
    for (int count = 0; count < 2; count++) {
      cluster.stopNode(standby);
      cluster.startNode(standby);
    }
    Path memberFile =
        Files.createFile(cluster.getDataDirectory(diverged).resolve("member/diverged"));

    cluster.startNode(diverged);

    assertThat(memberFile).doesNotExist();
  }

  @Test
  void bootstrapsNoEmptiedNodeOfAShardWithData() throws Exception {
    shard.killNodes(DATABASES);
    cluster.emptyDataDirectory(DATABASES.getFirst());

    for (String node : DATABASES) {
      new NodeProcess(cluster.getContext(node)).start(true);
    }
  }
}
