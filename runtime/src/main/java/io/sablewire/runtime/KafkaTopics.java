package io.sablewire.runtime;

import io.sablewire.core.model.Partitions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.TopicConfig;

/** The Kafka topics. {@link TopicSetup} adds the durability settings that all of them share. */
public final class KafkaTopics {
  public static final String CHANGES = "sablewire.changes";
  public static final String DEAD_LETTERS = "sablewire.changes.dead-letter";
  public static final String EDGE_LOG = "sablewire.edge-log";
  public static final String REVOCATIONS = "sablewire.revocations";

  /** The default and least count. Nodes read the actual one from Kafka. */
  public static final int CHANGE_PARTITION_COUNT = 16;

  public static final int MAX_RECORD_BYTES = 8 << 20;

  private static final List<TopicSpec> FIXED_TOPICS =
      List.of(
          new TopicSpec(DEAD_LETTERS, 1, _ -> 0, Map.of()),
          new TopicSpec(
              REVOCATIONS,
              1,
              _ -> 0,
              Map.of(
                  TopicConfig.CLEANUP_POLICY_CONFIG,
                  TopicConfig.CLEANUP_POLICY_COMPACT,
                  TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG,
                  "1")),
          // Each append is flushed: losing a tail that some nodes have applied forks the store.
          new TopicSpec(
              EDGE_LOG, 1, _ -> -1, Map.of(TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG, "1")));

  private KafkaTopics() {}

  /**
   * Creates the missing topics and corrects the existing ones. Retries until Kafka is available.
   *
   * @throws UsageException if Kafka refuses a correction
   */
  public static void ensureTopics(KafkaOptions options) throws InterruptedException {
    int count = options.changePartitionCount;
    if (count < CHANGE_PARTITION_COUNT || Partitions.COUNT % count != 0) {
      throw new UsageException("--change-partitions=%d must be 16, 32, 64, 128 or 256", count);
    }
    // One leader batches best. A deployment that needs more partitions needs every broker.
    TopicSpec changes =
        new TopicSpec(
            CHANGES, count, partition -> count == CHANGE_PARTITION_COUNT ? 0 : partition, Map.of());
    TopicSetup.ensureTopics(
        options, Stream.concat(Stream.of(changes), FIXED_TOPICS.stream()).toList());
  }

  /** Returns how many in-sync replicas a write needs. */
  public static int computeMinInSyncCount(int replicaCount) {
    return Math.min(2, replicaCount);
  }

  /** Returns the leader and replicas of each partition of {@code topic}. */
  public static List<TopicPartitionInfo> describePartitions(Admin admin, String topic)
      throws ExecutionException, InterruptedException {
    return admin.describeTopics(List.of(topic)).allTopicNames().get().values().stream()
        .flatMap(description -> description.partitions().stream())
        .toList();
  }
}
