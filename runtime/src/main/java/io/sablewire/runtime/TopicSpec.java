package io.sablewire.runtime;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.TopicConfig;

/**
 * What one topic must be like.
 *
 * @param leaderIndex maps a partition to its preferred leader's index in the sorted broker ids,
 *     modulo their count. Partitions with one leader share requests (journal/edge-log.md).
 * @param extraConfig settings that add to or replace those that every topic has
 */
record TopicSpec(
    String name,
    int partitionCount,
    IntUnaryOperator leaderIndex,
    Map<String, String> extraConfig) {
  static final int MAX_REPLICA_COUNT = 3;

  /** A larger value than ours is as safe. */
  private static final Set<String> LOWER_BOUNDS =
      Set.of(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, TopicConfig.MAX_MESSAGE_BYTES_CONFIG);

  /**
   * Upper bounds that older brokers do not know. With them a producer learns of a record that
   * {@link BoundedRecords} would skip.
   */
  private static final Map<String, Integer> OPTIONAL_LIMITS =
      Map.of(TopicConfig.MAX_DECOMPRESSED_MESSAGE_BYTES_CONFIG, KafkaTopics.MAX_RECORD_BYTES);

  /** In a cluster of more than three brokers Kafka assigns replicas, because it knows the racks. */
  NewTopic defineTopic(List<Integer> brokerIds) {
    int replicaCount = Math.min(MAX_REPLICA_COUNT, brokerIds.size());
    NewTopic topic =
        brokerIds.size() > replicaCount
            ? new NewTopic(name, partitionCount, (short) replicaCount)
            : new NewTopic(
                name,
                Maps.toMap(
                    ContiguousSet.closedOpen(0, partitionCount),
                    partition -> orderReplicas(partition, brokerIds)));
    return topic.configs(createConfig(replicaCount));
  }

  /** Returns the settings to change in a topic whose effective settings are {@code actual}. */
  Map<String, String> findCorrections(Map<String, String> actual, int replicaCount) {
    Map<String, String> corrections = new TreeMap<>(findRequiredCorrections(actual, replicaCount));
    OPTIONAL_LIMITS.forEach(
        (name, limit) -> {
          String value = actual.get(name);
          if (value != null && Long.parseLong(value) > limit) {
            corrections.put(name, limit.toString());
          }
        });
    return corrections;
  }

  /** Returns whether a node may run although Kafka refuses {@code corrections}. */
  static boolean isOptional(Map<String, String> corrections) {
    return OPTIONAL_LIMITS.keySet().containsAll(corrections.keySet());
  }

  private Map<String, String> findRequiredCorrections(
      Map<String, String> actual, int replicaCount) {
    return Maps.filterEntries(
        createConfig(replicaCount),
        expected -> {
          String value = actual.get(expected.getKey());
          return (value != null && LOWER_BOUNDS.contains(expected.getKey()))
              ? Long.parseLong(value) < Long.parseLong(expected.getValue())
              : !expected.getValue().equals(value);
        });
  }

  private List<Integer> orderReplicas(int partition, List<Integer> brokerIds) {
    List<Integer> replicas = new ArrayList<>(brokerIds);
    Collections.swap(
        replicas, 0, Math.floorMod(leaderIndex.applyAsInt(partition), replicas.size()));
    return replicas;
  }

  private Map<String, String> createConfig(int replicaCount) {
    Map<String, String> config = new TreeMap<>();
    config.put(
        TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG,
        String.valueOf(KafkaTopics.computeMinInSyncCount(replicaCount)));
    config.put(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false");
    config.put(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_DELETE);
    config.put(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, String.valueOf(KafkaTopics.MAX_RECORD_BYTES));
    // Retention must not depend on the clocks of producers.
    config.put(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG, "LogAppendTime");
    config.putAll(extraConfig);
    return config;
  }
}
