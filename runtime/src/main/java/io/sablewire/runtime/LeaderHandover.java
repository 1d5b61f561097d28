package io.sablewire.runtime;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a running broker's leaderships to other in-sync replicas. Kafka elects only a partition's
 * first replica on request, so this reorders the replicas, elects, and restores their order.
 * Kafka's leader rebalancing moves the leaderships back within five minutes.
 *
 * @param peers must not list the broker itself, which may not answer
 * @param successorIds the brokers that may take over, in order of preference
 */
public record LeaderHandover(
    KafkaOptions peers, int brokerId, List<Integer> successorIds, String reason) {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderHandover.class);

  /** Returns whether any leadership has moved. */
  public boolean moveLeaderships() throws InterruptedException {
    try {
      Properties properties = peers.createAdminProperties("leader-handover");
      // Each call goes to a random broker, which may be this one. Kafka doubles this on a retry.
      properties.put(
          CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG,
          Timeouts.scaleMillis(300).toMillis());
      Admin admin = Admin.create(properties);
      try {
        return moveLeaderships(admin);
      } finally {
        admin.close(Duration.ZERO);
      }
    } catch (ExecutionException | KafkaException e) {
      LOG.warn("Cannot move the leaderships of broker={}: {}", brokerId, e.toString());
      return false;
    }
  }

  private boolean moveLeaderships(Admin admin) throws ExecutionException, InterruptedException {
    Set<String> names = admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get();
    var reassignments = admin.listPartitionReassignments().reassignments();
    Map<TopicPartition, List<Integer>> oldOrders = new HashMap<>();
    Map<TopicPartition, List<Integer>> newOrders = new HashMap<>();
    for (TopicDescription topic : admin.describeTopics(names).allTopicNames().get().values()) {
      for (TopicPartitionInfo info : topic.partitions()) {
        TopicPartition partition = new TopicPartition(topic.name(), info.partition());
        List<Integer> replicas = info.replicas().stream().map(Node::id).toList();
        List<Integer> inSyncIds = info.isr().stream().map(Node::id).toList();
        Optional<Integer> successor = successorIds.stream().filter(inSyncIds::contains).findFirst();
        // During an operator's reassignment, the list also holds the replicas that are leaving.
        if (info.leader() != null
            && info.leader().id() == brokerId
            && successor.isPresent()
            && !reassignments.get().containsKey(partition)) {
          List<Integer> reordered = new ArrayList<>(replicas);
          Collections.swap(reordered, 0, replicas.indexOf(successor.get()));
          oldOrders.put(partition, replicas);
          newOrders.put(partition, reordered);
        }
      }
    }
    if (newOrders.isEmpty()) {
      return false;
    }
    LOG.warn("Moving {} leaderships of broker={}, because {}", newOrders.size(), brokerId, reason);
    try {
      orderReplicas(admin, newOrders);
      admin.electLeaders(ElectionType.PREFERRED, newOrders.keySet()).partitions().get();
    } finally {
      orderReplicas(admin, oldOrders);
    }
    return true;
  }

  private static void orderReplicas(Admin admin, Map<TopicPartition, List<Integer>> orders)
      throws ExecutionException, InterruptedException {
    admin
        .alterPartitionReassignments(
            Maps.transformValues(orders, order -> Optional.of(new NewPartitionReassignment(order))))
        .all()
        .get();
  }
}
