package io.sablewire.builder;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.model.PartitionMap;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.KafkaTopics;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.GroupSubscription;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;

/** A consumer group that uses {@link PartitionAssignor}. */
final class SimulatedGroup {
  int partitionCount = KafkaTopics.CHANGE_PARTITION_COUNT;
  PartitionMap map = PartitionMap.createInitial(1);
  private final Map<String, Member> members = new TreeMap<>();

  private final class Member implements PartitionAssignor.LocalMember {
    final PartitionAssignor assignor = new PartitionAssignor();
    MemberStatus status = createStatus(SlowStart.SHARE_COUNT);
    List<TopicPartition> partitions = List.of();
    int knownCount = KafkaTopics.CHANGE_PARTITION_COUNT;

    Member() {
      assignor.configure(Map.of(PartitionAssignor.MEMBER_CONFIG, this));
    }

    @Override
    public MemberStatus announceStatus() {
      return new MemberStatus(
          status.shareLimit(), status.availability(), knownCount, status.distantPartitions());
    }

    @Override
    public PartitionMap getPartitionMap() {
      return map;
    }

    @Override
    public void setPartitionCount(int count) {
      assertThat(count == knownCount || partitions.isEmpty()).isTrue();
      knownCount = count;
    }

    /** Returns whether a partition was revoked. */
    boolean applyAssignment(Assignment assignment) {
      int previousCount = partitions.size();
      partitions = partitions.stream().filter(assignment.partitions()::contains).toList();
      boolean hasRevoked = partitions.size() < previousCount;
      assignor.onAssignment(assignment, null);
      partitions = assignment.partitions();
      return hasRevoked;
    }
  }

  static MemberStatus createStatus(int shareLimit) {
    return createStatus(shareLimit, Collections.nCopies(Partitions.COUNT, Availability.AVAILABLE));
  }

  static MemberStatus createStatus(int shareLimit, List<Availability> availability) {
    return new MemberStatus(
        shareLimit, availability, KafkaTopics.CHANGE_PARTITION_COUNT, new BitSet());
  }

  List<Integer> getPartitions(String name) {
    return members.get(name).partitions.stream().map(TopicPartition::partition).sorted().toList();
  }

  /** Runs a cooperative rebalance, which must need at most two rounds, and checks its rules. */
  void rebalance(Map<String, MemberStatus> statuses) {
    members.keySet().retainAll(statuses.keySet());
    statuses.forEach(
        (name, status) -> members.computeIfAbsent(name, _ -> new Member()).status = status);
    if (runRound()) {
      assertThat(runRound()).as("needs a third round").isFalse();
    }
    assertThat(members.values().stream().flatMap(member -> member.partitions.stream()))
        .hasSize(partitionCount)
        .doesNotHaveDuplicates();
  }

  private boolean runRound() {
    Map<String, Subscription> subscriptions = new TreeMap<>();
    Map<TopicPartition, String> owners = new HashMap<>();
    members.forEach(
        (name, member) -> {
          member.partitions.forEach(partition -> owners.put(partition, name));
          subscriptions.put(
              name,
              new Subscription(
                  List.of(), member.assignor.subscriptionUserData(Set.of()), member.partitions));
        });
    List<PartitionInfo> partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(
                index -> new PartitionInfo(KafkaTopics.CHANGES, index, null, new Node[0], null))
            .toList();
    Map<String, Assignment> assignments =
        new Member()
            .assignor
            .assign(
                new Cluster("", List.of(), partitions, Set.of(), Set.of()),
                new GroupSubscription(subscriptions))
            .groupAssignment();
    boolean hasRevoked = false;
    for (Map.Entry<String, Assignment> entry : assignments.entrySet()) {
      String name = entry.getKey();
      assertThat(entry.getValue().partitions())
          .allMatch(partition -> owners.getOrDefault(partition, name).equals(name));
      hasRevoked |= members.get(name).applyAssignment(entry.getValue());
    }
    return hasRevoked;
  }
}
