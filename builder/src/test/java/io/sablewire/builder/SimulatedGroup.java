package io.sablewire.builder;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.runtime.KafkaTopics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.GroupSubscription;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.TopicPartition;

/** A consumer group that uses {@link PartitionAssignor}. */
final class SimulatedGroup {
  private final Map<String, List<TopicPartition>> ownedPartitions = new HashMap<>();

  List<Integer> getPartitions(String member) {
    return ownedPartitions.getOrDefault(member, List.of()).stream()
        .map(TopicPartition::partition)
        .toList();
  }

  /** Runs the two rounds of a cooperative rebalance, and checks the protocol's rules. */
  void rebalance(Map<String, MemberStatus> statuses) {
    ownedPartitions.keySet().retainAll(statuses.keySet());
    for (int round = 0; round < 2; round++) {
      Map<String, Subscription> subscriptions = new HashMap<>();
      PartitionAssignor assignor = new PartitionAssignor();
      statuses.forEach(
          (member, status) -> {
            assignor.configure(
                Map.of(PartitionAssignor.STATUS_CONFIG, (Supplier<MemberStatus>) () -> status));
            subscriptions.put(
                member,
                new Subscription(
                    List.of(),
                    assignor.subscriptionUserData(Set.of()),
                    ownedPartitions.getOrDefault(member, List.of())));
          });
      assignor
          .assign(Cluster.empty(), new GroupSubscription(subscriptions))
          .groupAssignment()
          .forEach((member, assignment) -> ownedPartitions.put(member, assignment.partitions()));
      subscriptions.forEach(
          (previousOwner, subscription) ->
              ownedPartitions.forEach(
                  (member, partitions) ->
                      assertThat(partitions)
                          .filteredOn(subscription.ownedPartitions()::contains)
                          .allMatch(_ -> member.equals(previousOwner))));
    }
    assertThat(ownedPartitions.values().stream().flatMap(List::stream))
        .hasSize(KafkaTopics.CHANGE_PARTITION_COUNT)
        .doesNotHaveDuplicates();
  }
}
