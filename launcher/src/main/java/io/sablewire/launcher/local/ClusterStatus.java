package io.sablewire.launcher.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.sablewire.changelog.ChangeLogProducer;
import io.sablewire.core.model.Partitions;
import io.sablewire.launcher.local.ClusterFile.NodeEntry;
import io.sablewire.launcher.node.DatabaseDriver;
import io.sablewire.launcher.node.Role;
import io.sablewire.runtime.KafkaTopics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.jspecify.annotations.Nullable;

/**
 * The reply of {@code local status}.
 *
 * @param logLeader the broker that leads the zone's change-log partition, if any does
 * @param builder the builder that owns that partition, if any does
 */
public record ClusterStatus(
    List<String> databasePrimaries,
    @JsonInclude @Nullable String logLeader,
    @JsonInclude @Nullable String builder,
    List<NodeStatus> nodes) {
  private static final Pattern BUILDER_NAME = Pattern.compile("builder-\\d+");

  public record NodeStatus(@JsonUnwrapped NodeEntry node, boolean running, boolean ready) {}

  /** Probes all nodes. The log leader and builder are those of {@code zoneId}'s partition. */
  public static ClusterStatus probe(LocalCluster cluster, long zoneId) throws Exception {
    ClusterFile file = ClusterFile.read(cluster.getDirectory());
    Map<String, NodeStatus> statuses = new ConcurrentHashMap<>();
    Set<String> primaries = ConcurrentHashMap.newKeySet();
    cluster
        .openNodes()
        .applyInParallel(
            process -> {
              NodeEntry node = file.findNode(process.getName());
              boolean isReady = process.isReady();
              statuses.put(node.name(), new NodeStatus(node, process.isRunning(), isReady));
              if (isReady
                  && node.role() == Role.DATABASE
                  && new DatabaseDriver(process.context()).isPrimary()) {
                primaries.add(node.name());
              }
            });
    List<NodeStatus> nodes = file.nodes().stream().map(node -> statuses.get(node.name())).toList();
    List<String> orderedPrimaries =
        file.nodes().stream().map(NodeEntry::name).filter(primaries::contains).toList();
    if (nodes.stream().noneMatch(status -> status.node().role() == Role.LOG && status.running())) {
      return new ClusterStatus(orderedPrimaries, null, null, nodes);
    }
    Properties properties = file.createKafkaOptions().createAdminProperties("status");
    properties.put("default.api.timeout.ms", "5000");
    Admin admin = Admin.create(properties);
    try {
      List<TopicPartitionInfo> partitions = describePartitions(admin);
      if (partitions.isEmpty()) {
        return new ClusterStatus(orderedPrimaries, null, null, nodes);
      }
      TopicPartitionInfo info = partitions.get(Partitions.getPartition(zoneId) % partitions.size());
      Node leader = info.leader();
      return new ClusterStatus(
          orderedPrimaries,
          leader == null || leader.isEmpty() ? null : Role.LOG + "-" + leader.id(),
          findBuilder(admin, new TopicPartition(KafkaTopics.CHANGES, info.partition())),
          nodes);
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  /** Returns no partitions if Kafka does not answer. */
  private static List<TopicPartitionInfo> describePartitions(Admin admin)
      throws InterruptedException {
    try {
      return KafkaTopics.describePartitions(admin, KafkaTopics.CHANGES);
    } catch (ExecutionException e) {
      return List.of();
    }
  }

  private static @Nullable String findBuilder(Admin admin, TopicPartition partition)
      throws InterruptedException {
    try {
      List<String> groupIds = List.of(ChangeLogProducer.CONSUMER_GROUP);
      return admin.describeConsumerGroups(groupIds).all().get().values().stream()
          .flatMap(group -> group.members().stream())
          .filter(member -> member.assignment().topicPartitions().contains(partition))
          .map(member -> BUILDER_NAME.matcher(member.clientId()))
          .filter(Matcher::find)
          .map(Matcher::group)
          .findFirst()
          .orElse(null);
    } catch (ExecutionException e) {
      return null;
    }
  }
}
