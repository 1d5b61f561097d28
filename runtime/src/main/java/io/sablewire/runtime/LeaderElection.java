package io.sablewire.runtime;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;

/**
 * Makes chosen replicas the leaders of their partitions. Kafka elects only a partition's first
 * replica on request, so this reorders the replicas, elects, and restores their order.
 */
public final class LeaderElection {
  private final Admin admin;
  private final Map<TopicPartition, Optional<NewPartitionReassignment>> oldOrders = new HashMap<>();
  private final Map<TopicPartition, Optional<NewPartitionReassignment>> newOrders = new HashMap<>();

  public LeaderElection(Admin admin) {
    this.admin = admin;
  }

  /** Returns the partitions of all topics, including Kafka's own. */
  public Map<TopicPartition, TopicPartitionInfo> describePartitions()
      throws ExecutionException, InterruptedException {
    Set<String> names = admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get();
    Map<TopicPartition, TopicPartitionInfo> partitions = new HashMap<>();
    for (TopicDescription topic : admin.describeTopics(names).allTopicNames().get().values()) {
      topic
          .partitions()
          .forEach(
              info -> partitions.put(new TopicPartition(topic.name(), info.partition()), info));
    }
    return partitions;
  }

  /** Kafka elects the first of {@code brokerIds} that it accepts. */
  public void addCandidates(
      TopicPartition partition, TopicPartitionInfo info, List<Integer> brokerIds) {
    List<Integer> replicas = info.replicas().stream().map(Node::id).toList();
    List<Integer> reordered =
        Stream.concat(brokerIds.stream(), replicas.stream()).distinct().toList();
    oldOrders.put(partition, Optional.of(new NewPartitionReassignment(replicas)));
    newOrders.put(partition, Optional.of(new NewPartitionReassignment(reordered)));
  }

  public int getPartitionCount() {
    return newOrders.size();
  }

  /** Kafka may refuse some candidates, which is no error. */
  public void electCandidates() throws ExecutionException, InterruptedException {
    try {
      preferCandidates();
    } finally {
      admin.alterPartitionReassignments(oldOrders).all().get();
    }
  }

  /** Like {@link #electCandidates}, but keeps the new order, so that Kafka returns to it. */
  void preferCandidates() throws ExecutionException, InterruptedException {
    admin.alterPartitionReassignments(newOrders).all().get();
    admin.electLeaders(ElectionType.PREFERRED, newOrders.keySet()).partitions().get();
  }
}
