package io.sablewire.builder;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import io.sablewire.runtime.KafkaTopics;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Configurable;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A cooperative, sticky assignor of the change log. While other builders can take a partition, it
 * respects each builder's {@link SlowStart} limit and {@link Availability}.
 */
public final class PartitionAssignor implements ConsumerPartitionAssignor, Configurable {
  /** The consumer property that holds a {@link Supplier} of this member's {@link MemberStatus}. */
  static final String STATUS_CONFIG = "sablewire.member.status";

  private @Nullable Supplier<?> statusSupplier;

  private static final class Member {
    final String id;
    final MemberStatus status;
    final NavigableSet<Integer> partitions = new TreeSet<>();

    Member(String id, MemberStatus status) {
      this.id = id;
      this.status = status;
    }

    boolean isFull() {
      return partitions.size() >= status.partitionLimit();
    }

    Availability getAvailability(int partition) {
      return status.getAvailability(partition, KafkaTopics.CHANGE_PARTITION_COUNT);
    }
  }

  @Override
  public void configure(Map<String, ?> configs) {
    statusSupplier = (Supplier<?>) configs.get(STATUS_CONFIG);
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
    return ((MemberStatus) requireNonNull(statusSupplier).get()).encode();
  }

  @Override
  public GroupAssignment assign(Cluster metadata, GroupSubscription group) {
    Map<Integer, Member> owners = new HashMap<>();
    List<Member> members = claimOwnedPartitions(group.groupSubscription(), owners);
    for (int partition = 0; partition < KafkaTopics.CHANGE_PARTITION_COUNT; partition++) {
      Member owner = owners.get(partition);
      Member best = selectMember(members, partition);
      if (owner == null) {
        best.partitions.add(partition);
      } else if (owner.getAvailability(partition) == Availability.STALLED
          && best.getAvailability(partition) == Availability.AVAILABLE) {
        owner.partitions.remove(partition);
        best.partitions.add(partition);
      }
    }
    while (moveSurplusPartition(members)) {}
    Map<String, Assignment> assignments = new HashMap<>();
    for (Member member : members) {
      // A moved partition stays unassigned. Its revocation starts the rebalance that assigns it.
      assignments.put(
          member.id,
          new Assignment(
              member.partitions.stream()
                  .filter(partition -> owners.getOrDefault(partition, member).equals(member))
                  .map(partition -> new TopicPartition(KafkaTopics.CHANGES, partition))
                  .toList()));
    }
    return new GroupAssignment(assignments);
  }

  private static Member selectMember(List<Member> members, int partition) {
    return Collections.min(
        members,
        comparing((Member member) -> member.getAvailability(partition))
            .thenComparing(Member::isFull)
            .thenComparingInt(member -> member.partitions.size()));
  }

  /** Moves one partition if that improves the balance, and returns whether it did. */
  private static boolean moveSurplusPartition(List<Member> members) {
    for (Member source :
        members.stream().sorted(comparingInt(member -> -member.partitions.size())).toList()) {
      for (int partition : source.partitions.descendingSet()) {
        Member target = selectMember(members, partition);
        if (target.getAvailability(partition) == Availability.AVAILABLE
            && !target.isFull()
            && target.partitions.size() + 1 < source.partitions.size()) {
          source.partitions.remove(partition);
          target.partitions.add(partition);
          return true;
        }
      }
    }
    return false;
  }

  /** Fills {@code owners}, by partition. Of two claims, the later one holds. */
  private static List<Member> claimOwnedPartitions(
      Map<String, Subscription> subscriptions, Map<Integer, Member> owners) {
    List<Map.Entry<String, Subscription>> entries = new ArrayList<>(subscriptions.entrySet());
    entries.sort(comparingInt(entry -> -entry.getValue().generationId().orElse(-1)));
    List<Member> members = new ArrayList<>();
    for (Map.Entry<String, Subscription> entry : entries) {
      Member member = new Member(entry.getKey(), MemberStatus.decode(entry.getValue().userData()));
      for (TopicPartition partition : entry.getValue().ownedPartitions()) {
        if (owners.putIfAbsent(partition.partition(), member) == null) {
          member.partitions.add(partition.partition());
        }
      }
      members.add(member);
    }
    return members;
  }
}
