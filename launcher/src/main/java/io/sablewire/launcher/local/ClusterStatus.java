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
    TopicPartition partition =
        new TopicPartition(
            KafkaTopics.CHANGES,
            Partitions.getPartition(zoneId) % KafkaTopics.CHANGE_PARTITION_COUNT);
    Properties properties = file.createKafkaOptions().createAdminProperties("status");
    properties.put("default.api.timeout.ms", "5000");
    Admin admin = Admin.create(properties);
    try {
      return new ClusterStatus(
          orderedPrimaries, findLogLeader(admin, partition), findBuilder(admin, partition), nodes);
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  private static @Nullable String findLogLeader(Admin admin, TopicPartition partition)
      throws InterruptedException {
    try {
      Node leader =
          admin.describeTopics(List.of(partition.topic())).allTopicNames().get().values().stream()
              .map(topic -> topic.partitions().get(partition.partition()))
              .toList()
              .getFirst()
              .leader();
      return leader == null || leader.isEmpty() ? null : Role.LOG + "-" + leader.id();
    } catch (ExecutionException e) {
      return null;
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
