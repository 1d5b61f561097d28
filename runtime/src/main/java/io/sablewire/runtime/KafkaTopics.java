package io.sablewire.runtime;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The Kafka topics and their durability settings. */
public final class KafkaTopics {
  public static final String CHANGES = "sablewire.changes";
  public static final String DEAD_LETTERS = "sablewire.changes.dead-letter";
  public static final String EDGE_LOG = "sablewire.edge-log";
  public static final int CHANGE_PARTITION_COUNT = 16;
  public static final int MAX_RECORD_BYTES = 8 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(KafkaTopics.class);
  private static final int MAX_REPLICATION_FACTOR = 3;

  private KafkaTopics() {}

  /** Creates the missing topics, and retries until Kafka is available. */
  public static void ensureTopics(KafkaOptions options) throws InterruptedException {
    Backoff backoff = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(2));
    try (Admin admin = Admin.create(options.createAdminProperties("topic-setup"))) {
      while (true) {
        try {
          createMissingTopics(admin);
          return;
        } catch (ExecutionException | InvalidReplicationFactorException e) {
          LOG.warn("Cannot create Kafka topics; retrying: {}", e.getMessage());
          backoff.sleep();
        }
      }
    }
  }

  private static void createMissingTopics(Admin admin)
      throws ExecutionException, InterruptedException {
    Set<String> existingNames = admin.listTopics().names().get();
    if (existingNames.containsAll(Set.of(CHANGES, DEAD_LETTERS, EDGE_LOG))) {
      return;
    }
    List<Integer> brokerIds =
        admin
            .describeCluster(new DescribeClusterOptions().includeFencedBrokers(true))
            .nodes()
            .get()
            .stream()
            .map(org.apache.kafka.common.Node::id)
            .sorted()
            .toList();
    // While a cluster starts, some of its brokers have not registered.
    int voterCount = admin.describeMetadataQuorum().quorumInfo().get().voters().size();
    if (brokerIds.size() < Math.min(MAX_REPLICATION_FACTOR, voterCount)) {
      throw new InvalidReplicationFactorException(
          "Only brokers=%s of voterCount=%d have registered".formatted(brokerIds, voterCount));
    }
    List<NewTopic> topics =
        List.of(
            defineTopic(CHANGES, CHANGE_PARTITION_COUNT, brokerIds, Map.of()),
            defineTopic(DEAD_LETTERS, 1, brokerIds, Map.of()),
            // Each append is flushed: losing a tail that some nodes have applied forks the store.
            defineTopic(
                EDGE_LOG,
                1,
                brokerIds.reversed(),
                Map.of(TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG, "1")));
    admin
        .createTopics(
            topics.stream().filter(topic -> !existingNames.contains(topic.name())).toList())
        .all()
        .get();
  }

  /**
   * If every broker holds a replica, the first of {@code brokerIds} leads all partitions: their
   * records then share requests, and the edge log has a leader of its own (journal/edge-log.md). In
   * a larger cluster Kafka chooses, because it knows the racks.
   */
  static NewTopic defineTopic(
      String name, int partitionCount, List<Integer> brokerIds, Map<String, String> overrides) {
    int replicaCount = Math.min(MAX_REPLICATION_FACTOR, brokerIds.size());
    Map<String, String> config = new HashMap<>(overrides);
    config.put(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, String.valueOf(Math.min(2, replicaCount)));
    config.put(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false");
    config.put(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, String.valueOf(MAX_RECORD_BYTES));
    // Retention must not depend on the clocks of producers.
    config.put(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG, "LogAppendTime");
    NewTopic topic =
        brokerIds.size() > replicaCount
            ? new NewTopic(name, partitionCount, (short) replicaCount)
            : new NewTopic(
                name, Maps.toMap(ContiguousSet.closedOpen(0, partitionCount), _ -> brokerIds));
    return topic.configs(config);
  }
}
