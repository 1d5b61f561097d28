package io.sablewire.systemtests.builder;

import static io.sablewire.changelog.ChangeLogProducer.CONSUMER_GROUP;
import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static org.awaitility.Awaitility.await;

import io.sablewire.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.common.GroupState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SilentCoordinatorTest {
  @Test
  void joinsAgainWhenTheCoordinatorNeverAnswersAJoin(@TempDir Path directory) throws Exception {
    // Kafka's own timeouts for a member and a join then outlast the test.
    Path config =
        Files.writeString(
            directory.resolve("kafka.properties"),
            "session.timeout.ms=900000\nmax.poll.interval.ms=900000\n");
    try (TestCluster cluster =
            TestCluster.start(
                "--small", "--brokers=3", "--builders=2", "--set=builder:kafka-config=" + config);
        Admin admin =
            Admin.create(cluster.readFile().createKafkaOptions().createAdminProperties("test"))) {
      // The first builder stalls and joins, and the coordinator waits for the second.
      cluster.pauseNode("builder-2");
      cluster.pauseNode("edge-1");
      ConsumerGroupDescription group =
          await()
              .atMost(TIMEOUT)
              .until(
                  () ->
                      admin
                          .describeConsumerGroups(List.of(CONSUMER_GROUP))
                          .all()
                          .get()
                          .get(CONSUMER_GROUP),
                  description -> description.groupState() == GroupState.PREPARING_REBALANCE);
      cluster.pauseNode("log-" + group.coordinator().id());
      long assignmentCount = countAssignments(cluster);
      cluster.resumeNode("edge-1");
      cluster.resumeNode("builder-2");

      await().atMost(TIMEOUT).until(() -> countAssignments(cluster) > assignmentCount);
    }
  }

  private static long countAssignments(TestCluster cluster) throws IOException {
    return cluster
        .readLog("builder-1")
        .lines()
        .filter(line -> line.contains("Owning partitions"))
        .count();
  }
}
