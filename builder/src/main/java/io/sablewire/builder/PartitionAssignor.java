package io.sablewire.builder;

import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.sablewire.core.model.PartitionMap;
import io.sablewire.runtime.KafkaTopics;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Configurable;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Applies an {@link AssignmentPlan} through Kafka's cooperative rebalance protocol. */
public final class PartitionAssignor implements ConsumerPartitionAssignor, Configurable {
  /** The consumer property that holds the {@link LocalMember}. */
  static final String MEMBER_CONFIG = "sablewire.member";

  /** The builder in this process. */
  interface LocalMember {
    MemberStatus announceStatus();

    PartitionMap getPartitionMap();

    /** Precedes the listener's call for the partitions that were assigned with this count. */
    void setPartitionCount(int partitionCount);
  }

  private @Nullable LocalMember localMember;

  @Override
  public void configure(Map<String, ?> configs) {
    localMember = (LocalMember) configs.get(MEMBER_CONFIG);
  }

  @Override
  public String name() {
    return "sablewire-slow-start";
  }

  @Override
  public List<RebalanceProtocol> supportedProtocols() {
    return List.of(RebalanceProtocol.COOPERATIVE);
  }

  @Override
  public ByteBuffer subscriptionUserData(Set<String> topics) {
    return requireNonNull(localMember).announceStatus().encode();
  }

  @Override
  public void onAssignment(Assignment assignment, ConsumerGroupMetadata metadata) {
    requireNonNull(localMember).setPartitionCount(assignment.userData().duplicate().getInt());
  }

  @Override
  public GroupAssignment assign(Cluster metadata, GroupSubscription group) {
    List<Map.Entry<String, Subscription>> entries =
        new ArrayList<>(group.groupSubscription().entrySet());
    // Of two claims to a partition, the later one holds.
    entries.sort(comparingInt(entry -> -entry.getValue().generationId().orElse(-1)));
    Map<String, MemberStatus> statuses = new HashMap<>();
    entries.forEach(
        entry -> statuses.put(entry.getKey(), MemberStatus.decode(entry.getValue().userData())));
    int partitionCount =
        requireNonNullElse(
            metadata.partitionCountForTopic(KafkaTopics.CHANGES),
            KafkaTopics.CHANGE_PARTITION_COUNT);

    AssignmentPlan plan =
        new AssignmentPlan(partitionCount, requireNonNull(localMember).getPartitionMap());
    Map<String, AssignmentPlan.Member> members = new TreeMap<>();
    Map<Integer, String> owners = new HashMap<>();
    for (Map.Entry<String, Subscription> entry : entries) {
      AssignmentPlan.Member member = plan.addMember(requireNonNull(statuses.get(entry.getKey())));
      members.put(entry.getKey(), member);
      for (TopicPartition owned : entry.getValue().ownedPartitions()) {
        if (owned.partition() < partitionCount
            && owners.putIfAbsent(owned.partition(), entry.getKey()) == null) {
          member.addPartition(owned.partition());
        }
      }
    }
    plan.distributePartitions();

    Map<String, Assignment> assignments = new HashMap<>();
    members.forEach(
        (id, member) -> {
          // A moved partition stays unassigned, and its revocation starts the next rebalance. A
          // new count changes the domains of every partition, so it revokes them all.
          boolean keepsPartitions =
              requireNonNull(statuses.get(id)).partitionCount() == partitionCount
                  || requireNonNull(group.groupSubscription().get(id)).ownedPartitions().isEmpty();
          List<TopicPartition> partitions =
              member.partitions.stream()
                  .filter(p -> keepsPartitions && owners.getOrDefault(p, id).equals(id))
                  .map(partition -> new TopicPartition(KafkaTopics.CHANGES, partition))
                  .toList();
          assignments.put(
              id,
              new Assignment(
                  partitions, ByteBuffer.allocate(Integer.BYTES).putInt(partitionCount).flip()));
        });
    return new GroupAssignment(assignments);
  }
}
