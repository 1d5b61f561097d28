package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static io.sablewire.systemtests.harness.TestShard.DATABASES;
import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.launcher.node.Commands;
import io.sablewire.launcher.node.JsonFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** Kills and freezes replicated servers. */
class ServerFailoverTest extends AbstractFailoverTest {
  private static final List<String> COORDINATORS =
      List.of("coordinator-1", "coordinator-2", "coordinator-3");
  private static final String DISRUPTION_PATTERN =
      "selected new timeline|shutdown request|\"primary_conninfo\" removed";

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

  private long readTimeoutFactor() throws Exception {
    Path configFile = cluster.getContext(DATABASES.getFirst()).resolveFile("patroni.yml");
    return JsonFiles.read(configFile, JsonNode.class).at("/guard/timeout_factor").asLong();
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
