package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import io.sablewire.launcher.node.SlowDiskMonitor;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.systemtests.harness.CommandResult;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.InTestNetwork;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.systemtests.harness.TestPartitions;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.function.Executable;

/**
 * Faults of a leader that Kafka alone would not route around. Each lasts until edits flow again.
 */
class DegradedBrokerTest {
  @Test
  @ExtendWith(InTestNetwork.class)
  void routesAroundASlowUnreachableOrIsolatedLeader() throws Throwable {
    try (TestCluster cluster = TestCluster.start("--small", "--tls", "--brokers=3");
        Admin admin =
            Admin.create(cluster.readFile().createKafkaOptions().createAdminProperties("test"))) {
      TestPartitions partitions = new TestPartitions(cluster);
      assertLeaderLeavesHungDisk(cluster, admin);

      assertEditsFlow(
          cluster,
          () -> partitions.cutLinks(findLeader(admin), List.of("api-1", "builder-1", "edge-1")));
      partitions.healLinks();

      await().atMost(TIMEOUT).until(() -> describeEdgeLog(admin).isr().size() == 3);
      String leader = findLeader(admin);
      List<String> peers =
          Stream.of("log-1", "log-2", "log-3").filter(name -> !name.equals(leader)).toList();
      assertEditsFlow(cluster, () -> partitions.cutLinks(leader, peers));
      await()
          .atMost(TIMEOUT)
          .until(() -> cluster.readLog(leader).contains("Disconnecting clients"));
    }
  }

  @Test
  @ExtendWith(InTestNetwork.class)
  void keepsItsConnectionsIfNoBrokerHasAFasterDisk() throws Throwable {
    try (TestCluster cluster = TestCluster.start("--small", "--brokers=3")) {
      List<String> brokers = List.of("log-1", "log-2", "log-3");
      // All FIFOs exist first, since a broker that is slow alone rightly isolates itself.
      List<Path> fifos = new ArrayList<>();
      for (String broker : brokers) {
        fifos.add(createFifo(cluster, broker));
      }
      // A real stall of one disk may have caused an isolation before the fault.
      Map<String, Integer> logLengths = new HashMap<>();
      for (String broker : brokers) {
        logLengths.put(broker, cluster.readLog(broker).length());
      }
      for (Path fifo : fifos) {
        blockDiskProbe(fifo);
      }
      Stopwatch stopwatch = Stopwatch.createStarted();

      for (String node : List.of("log-1", "log-2", "log-3", "api-1", "builder-1", "edge-1")) {
        await().atMost(TIMEOUT).until(() -> cluster.readLog(node).contains("have slow disks"));
      }
      assertEditsFlow(cluster, () -> {});
      do {
        for (String broker : brokers) {
          assertThat(cluster.readLog(broker).substring(logLengths.get(broker)))
              .doesNotContain("Refused all connections");
        }
        Thread.sleep(Duration.ofMillis(200));
      } while (stopwatch.elapsed().compareTo(Duration.ofMinutes(1)) < 0);
    }
  }

  private static void assertLeaderLeavesHungDisk(TestCluster cluster, Admin admin)
      throws Exception {
    TopicPartitionInfo before = describeEdgeLog(admin);
    String broker = "log-" + before.leader().id();
    Path probe = blockDiskProbe(createFifo(cluster, broker));
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              assertThat(cluster.readLog(broker)).contains("Refused all connections");
              TopicPartitionInfo after = describeEdgeLog(admin);
              assertThat(after.leader()).isNotNull().isNotEqualTo(before.leader());
              assertThat(after.replicas()).isEqualTo(before.replicas());
              assertThat(after.isr()).extracting(Node::id).contains(before.leader().id());
            });
    Path fifo = Files.move(probe, probe.resolveSibling("fifo"));
    // Unlike a read, this cannot block.
    new RandomAccessFile(fifo.toFile(), "rw").close();
  }

  private static Path createFifo(TestCluster cluster, String broker) throws Exception {
    Path fifo = cluster.getDataDirectory(broker).resolve("fifo");
    CommandResult.runProgram(List.of("mkfifo", fifo.toString()), "").requireOutput();
    return fifo;
  }

  /** Replaces the probe's file by {@code fifo}, whose opening blocks until it has a reader. */
  private static Path blockDiskProbe(Path fifo) throws Exception {
    return Files.move(
        fifo, fifo.resolveSibling(SlowDiskMonitor.PROBE_FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
  }

  private static void assertEditsFlow(TestCluster cluster, Executable fault) throws Throwable {
    try (EditLoad load = new EditLoad(cluster.readFile())) {
      fault.execute();
      load.waitForMoreSavedEdits();
      load.assertSavedEditsVisible();
    }
  }

  private static String findLeader(Admin admin) throws Exception {
    return "log-" + describeEdgeLog(admin).leader().id();
  }

  private static TopicPartitionInfo describeEdgeLog(Admin admin) throws Exception {
    List<String> topics = List.of(KafkaTopics.EDGE_LOG);
    return admin
        .describeTopics(topics)
        .allTopicNames()
        .get()
        .get(KafkaTopics.EDGE_LOG)
        .partitions()
        .getFirst();
  }
}
