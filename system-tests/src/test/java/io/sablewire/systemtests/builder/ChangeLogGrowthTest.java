package io.sablewire.systemtests.builder;

import static io.sablewire.systemtests.builder.BuilderFixture.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.changelog.KafkaOffsetReader;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.systemtests.harness.EditLoad;
import io.sablewire.systemtests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigResource;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Builders have no API addresses, and thus no hints, so that only the change log starts builds. */
class ChangeLogGrowthTest {
  private static final int PARTITION_COUNT = 256;

  @Test
  void growsUnderLoadAndKeepsEachBuilderOnOneShard() throws Exception {
    try (TestCluster cluster =
            TestCluster.start(
                "--small", "--builders=2", "--shards=2", "--set=builder:api-peers=,");
        EditLoad load = new EditLoad(cluster.readFile())) {
      KafkaOptions kafka = cluster.readFile().createKafkaOptions();
      KafkaTopics.ensureTopics(
          CommandLine.populateCommand(
              new KafkaOptions(),
              "--kafka-bootstrap=" + cluster.readFile().kafkaBootstrap(),
              "--change-partitions=" + PARTITION_COUNT));
      try (KafkaOffsetReader reader = new KafkaOffsetReader(kafka)) {
        Map<Integer, String> owners =
            awaitKafka().until(reader::readOwners, map -> map.size() == PARTITION_COUNT);
        assertThat(
                owners.entrySet().stream()
                    .collect(
                        Collectors.groupingBy(
                            owner -> owner.getKey() % 2 + " " + owner.getValue(),
                            Collectors.counting())))
            .hasSize(2);
        awaitKafka()
            .until(() -> reader.readOffsets().end().stream().skip(16).anyMatch(end -> end > 20));
        load.assertSavedEditsVisible();
        awaitKafka()
            .until(reader::readOffsets, offsets -> offsets.committed().equals(offsets.end()));
      }
      try (Admin admin = Admin.create(kafka.createAdminProperties("test"))) {
        long defaultBytes = readPartitionBytes(admin, KafkaTopics.DEAD_LETTERS);
        awaitKafka()
            .ignoreExceptions()
            .until(
                () ->
                    PARTITION_COUNT * readPartitionBytes(admin, KafkaTopics.CHANGES)
                        <= KafkaTopics.CHANGE_PARTITION_COUNT * defaultBytes);
      }
      assertThat(cluster.readMetric("sablewire_builder_hints_total", "builder-1", "builder-2"))
          .isZero();
      cluster.assertVerified();
    }
  }

  /** Returns the most bytes that a partition of {@code topic} keeps on disk. */
  private static long readPartitionBytes(Admin admin, String topic) throws Exception {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    Config config = admin.describeConfigs(List.of(resource)).all().get().get(resource);
    return Long.parseLong(config.get("retention.bytes").value())
        + Long.parseLong(config.get("segment.bytes").value());
  }

  /** Requests time out while the broker creates the new partitions. */
  private static ConditionFactory awaitKafka() {
    return awaitCondition().ignoreExceptionsInstanceOf(KafkaException.class);
  }
}
