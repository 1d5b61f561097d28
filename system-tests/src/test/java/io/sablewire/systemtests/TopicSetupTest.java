package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.systemtests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;

/** Topics that an operator or a client created before the first node started. */
class TopicSetupTest {
  @Test
  void correctsPartitionsReplicasAndSettingsOfExistingTopics() throws Exception {
    try (TestCluster cluster = TestCluster.start("--small", "--brokers=3")) {
      for (String node : List.of("api-1", "builder-1", "edge-1")) {
        cluster.killNode(node);
      }
      KafkaOptions options = cluster.readFile().createKafkaOptions();
      List<String> names = List.of(KafkaTopics.CHANGES, KafkaTopics.EDGE_LOG);
      Map<String, String> unsafeConfig =
          Map.of(
              "min.insync.replicas", "1",
              "cleanup.policy", "compact",
              "unclean.leader.election.enable", "true");
      try (Admin admin = Admin.create(options.createAdminProperties("test"))) {
        admin.deleteTopics(names).all().get();
        for (String name : names) {
          admin
              .createTopics(List.of(new NewTopic(name, 1, (short) 1).configs(unsafeConfig)))
              .all()
              .get();
        }
        // Each broker learns of a change on its own.
        await()
            .atMost(TIMEOUT)
            .ignoreExceptions()
            .untilAsserted(
                () -> {
                  KafkaTopics.ensureTopics(options);
                  assertCorrected(admin, KafkaTopics.CHANGES, KafkaTopics.CHANGE_PARTITION_COUNT);
                  assertThat(
                          assertCorrected(admin, KafkaTopics.EDGE_LOG, 1)
                              .get("flush.messages")
                              .value())
                      .isEqualTo("1");
                });
      }
    }
  }

  private static Config assertCorrected(Admin admin, String name, int partitionCount)
      throws Exception {
    assertThat(admin.describeTopics(List.of(name)).allTopicNames().get().get(name).partitions())
        .hasSize(partitionCount)
        .allSatisfy(partition -> assertThat(partition.isr()).hasSize(3));
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, name);
    Config config = admin.describeConfigs(List.of(resource)).all().get().get(resource);
    assertThat(config.get("min.insync.replicas").value()).isEqualTo("2");
    assertThat(config.get("cleanup.policy").value()).isEqualTo("delete");
    assertThat(config.get("unclean.leader.election.enable").value()).isEqualTo("false");
    return config;
  }
}
