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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One flipped bit in the leader's copy of a Kafka batch, while both followers are intact. */
class DamagedBatchTest {
  /**
   * A byte of a batch, counted from its end if negative, and the bit to flip. Kafka's checksum
   * covers only the payload.
   */
  enum Field {
    PAYLOAD(-5, 1),
    BASE_OFFSET(5, 1),
    LENGTH(9, 1),
    MAGIC(16, 4);

    final int position;
    final int mask;

    Field(int position, int mask) {
      this.position = position;
      this.mask = mask;
    }
  }

  @ParameterizedTest
  @EnumSource
  void readsTheBatchFromAnotherBroker(Field field) throws Exception {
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
          field,
          cluster,
          admin,
          KafkaTopics.CHANGES,
          Partitions.getIndex(DnsName.parse("shop.test"), KafkaTopics.CHANGE_PARTITION_COUNT));
      damageLastBatch(field, cluster, admin, KafkaTopics.EDGE_LOG, 0);
      damageLastBatch(field, cluster, admin, KafkaTopics.REVOCATIONS, 0);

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

  private static void damageLastBatch(
      Field field, TestCluster cluster, Admin admin, String topic, int partition) throws Exception {
    int leaderId = KafkaTopics.describePartitions(admin, topic).get(partition).leader().id();
    String segment = "%s-%d/%020d.log".formatted(topic, partition, 0);
    try (Stream<Path> paths = Files.walk(cluster.getDataDirectory("log-" + leaderId));
        RandomAccessFile file =
            new RandomAccessFile(
                paths.filter(path -> path.endsWith(segment)).findAny().orElseThrow().toFile(),
                "rw")) {
      long batchPosition = 0;
      for (long next = 0; next < file.length(); next += 12 + file.readInt()) {
        batchPosition = next;
        file.seek(next + 8);
      }
      long offset = (field.position < 0 ? file.length() : batchPosition) + field.position;
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(value ^ field.mask);
    }
  }
}
