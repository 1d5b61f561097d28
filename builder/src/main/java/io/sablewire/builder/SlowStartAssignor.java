package io.sablewire.builder;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import io.sablewire.changelog.KafkaOffsetReader;
import io.sablewire.runtime.KafkaTopics;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Configurable;
import org.apache.kafka.common.TopicPartition;

/**
 * A cooperative, sticky assignor of the change log that respects each builder's {@link SlowStart}
 * limit while other builders can take the remaining partitions.
 */
public final class SlowStartAssignor implements ConsumerPartitionAssignor, Configurable {
  /** The consumer property that holds this member's limit, as an {@link IntSupplier}. */
  static final String LIMIT_CONFIG = "sablewire.partition.limit";

  private IntSupplier partitionLimit = () -> Integer.MAX_VALUE;

  private static final class Member {
    final String id;
    final int limit;
    final List<TopicPartition> partitions = new ArrayList<>();
    int quota;

    Member(String id, int limit) {
      this.id = id;
      this.limit = limit;
    }

    boolean isFull() {
      return quota >= Math.max(limit, partitions.size());
    }
  }

  @Override
  public void configure(Map<String, ?> configs) {
    partitionLimit = (IntSupplier) requireNonNull(configs.get(LIMIT_CONFIG));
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
    return ByteBuffer.allocate(Integer.BYTES).putInt(0, partitionLimit.getAsInt());
  }

  @Override
  public GroupAssignment assign(Cluster metadata, GroupSubscription group) {
    Deque<TopicPartition> unowned = new ArrayDeque<>(KafkaOffsetReader.PARTITIONS);
    List<Member> members = claimOwnedPartitions(group.groupSubscription(), unowned);
    for (int index = 0; index < KafkaTopics.CHANGE_PARTITION_COUNT; index++) {
      Member next =
          Collections.min(
              members,
              comparing(Member::isFull)
                  .thenComparingInt(member -> member.quota)
                  .thenComparingInt(member -> -member.partitions.size()));
      next.quota++;
    }
    Map<String, Assignment> assignments = new HashMap<>();
    for (Member member : members) {
      // A surplus partition stays unassigned. Its revocation starts the rebalance that moves it.
      while (member.partitions.size() > member.quota) {
        member.partitions.removeLast();
      }
      while (member.partitions.size() < member.quota && !unowned.isEmpty()) {
        member.partitions.add(unowned.removeFirst());
      }
      assignments.put(member.id, new Assignment(member.partitions));
    }
    return new GroupAssignment(assignments);
  }

  /** Moves partitions from {@code unowned} to their owners. Of two claims, the later one holds. */
  private static List<Member> claimOwnedPartitions(
      Map<String, Subscription> subscriptions, Deque<TopicPartition> unowned) {
    List<Map.Entry<String, Subscription>> entries = new ArrayList<>(subscriptions.entrySet());
    entries.sort(comparingInt(entry -> -entry.getValue().generationId().orElse(-1)));
    List<Member> members = new ArrayList<>();
    for (Map.Entry<String, Subscription> entry : entries) {
      ByteBuffer userData = entry.getValue().userData();
      Member member = new Member(entry.getKey(), userData.getInt(userData.position()));
      for (TopicPartition partition : entry.getValue().ownedPartitions()) {
        if (unowned.remove(partition)) {
          member.partitions.add(partition);
        }
      }
      members.add(member);
    }
    return members;
  }
}
