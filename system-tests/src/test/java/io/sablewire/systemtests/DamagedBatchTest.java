package io.sablewire.systemtests;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.api.auth.RevocationLog;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.systemtests.harness.TestCluster;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;

/** One flipped bit in the leader's copy of a Kafka batch, while both followers are intact. */
class DamagedBatchTest {
  @Test
  void readsTheBatchFromAnotherBroker() throws Exception {
    try (TestCluster cluster =
            TestCluster.start(
                "--small", "--brokers=3", "--set=builder:audit-interval-seconds=10000");
        ApiClient api = cluster.createApiClient();
        Admin admin =
            Admin.create(cluster.readFile().createKafkaOptions().createAdminProperties("test"))) {
      JsonNode zone =
          api.createZone(Map.of("name", "shop.test", "account", "first", "status", "active"))
              .join();
      String zoneId = zone.get("id").asText();
      api.waitUntilInSync(zoneId, zone.get("version").asLong(), TestCluster.TIMEOUT);
      cluster.stopNode("builder-1");
      cluster.stopNode("edge-1");
      cluster.emptyDataDirectory("edge-1");
      long version =
          api.editRRsets(zoneId, List.of(RRsetEdit.replace("www.shop.test", "A", 300, "192.0.2.1")))
              .join();
      cluster.stopNode("api-1");
      new RevocationLog(cluster.readFile().createKafkaOptions()).appendKeys(Set.of("revoked"));
      damageLastBatch(
          cluster,
          admin,
          KafkaTopics.CHANGES,
          Partitions.getIndex(DnsName.parse("shop.test"), KafkaTopics.CHANGE_PARTITION_COUNT));
      damageLastBatch(cluster, admin, KafkaTopics.EDGE_LOG, 0);
      damageLastBatch(cluster, admin, KafkaTopics.REVOCATIONS, 0);

      cluster.startAll();

      api.waitUntilInSync(zoneId, version, TestCluster.TIMEOUT);
      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .until(
              () ->
                  new RevocationLog(cluster.readFile().createKafkaOptions())
                      .readKeys()
                      .contains("revoked"));
    }
  }

  private static void damageLastBatch(TestCluster cluster, Admin admin, String topic, int partition)
      throws Exception {
    int leaderId = KafkaTopics.describePartitions(admin, topic).get(partition).leader().id();
    String segment = "%s-%d/%020d.log".formatted(topic, partition, 0);
    try (Stream<Path> paths = Files.walk(cluster.getDataDirectory("log-" + leaderId));
        RandomAccessFile file =
            new RandomAccessFile(
                paths.filter(path -> path.endsWith(segment)).findAny().orElseThrow().toFile(),
                "rw")) {
      long offset = file.length() - 5;
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(value ^ 1);
    }
  }
}
