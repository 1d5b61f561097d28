package io.sablewire.builder;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.GroupSubscription;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class SlowStartTest {
  private final Map<String, List<TopicPartition>> ownedPartitions = new HashMap<>();

  @Test
  void movesPartitionsToANewBuilderInSteps() {
    rebalanceGroup(Map.of("warm", 16));
    SlowStart slowStart = new SlowStart();
    List<Integer> ownedCounts = new ArrayList<>();
    for (int second = 0; !slowStart.isFinished(); second++) {
      rebalanceGroup(Map.of("warm", 16, "cold", slowStart.announcePartitionLimit()));
      ownedCounts.add(countPartitions("cold"));
      slowStart.recordPoll(500, countPartitions("cold"), Duration.ofSeconds(second).toNanos());
    }
    assertThat(ownedCounts).containsExactly(1, 1, 1, 2, 2, 2, 4, 4, 4, 8, 8, 8);
  }

  @Test
  void exceedsTheLimitsOnlyWithoutAWarmBuilder() {
    rebalanceGroup(Map.of("first", 1, "second", 1));
    assertThat(ownedPartitions.values()).allMatch(partitions -> partitions.size() == 8);
    rebalanceGroup(Map.of("first", 16, "second", 1, "third", 1));
    assertThat(countPartitions("third")).isEqualTo(1);
    rebalanceGroup(Map.of("third", 1));
    assertThat(countPartitions("third")).isEqualTo(16);
  }

  @Test
  void finishesAfterOneStepWithoutLoad() {
    SlowStart slowStart = new SlowStart();
    slowStart.recordPoll(0, 1, 0);
    assertThat(slowStart.needsRebalance()).isFalse();
    slowStart.recordPoll(1, 1, Duration.ofSeconds(1).toNanos());
    assertThat(slowStart.isFinished()).isTrue();
  }

  @Test
  void needsRebalanceUntilTheHigherLimitIsAnnounced() {
    SlowStart slowStart = new SlowStart();
    for (int second = 0; second < 3; second++) {
      slowStart.recordPoll(0, 1, Duration.ofSeconds(second).toNanos());
    }
    assertThat(slowStart.needsRebalance()).isTrue();
    assertThat(slowStart.announcePartitionLimit()).isEqualTo(16);
    assertThat(slowStart.needsRebalance()).isFalse();
  }

  private int countPartitions(String member) {
    return ownedPartitions.getOrDefault(member, List.of()).size();
  }

  /** Runs the two rounds of a cooperative rebalance, and checks the protocol's rules. */
  private void rebalanceGroup(Map<String, Integer> limits) {
    ownedPartitions.keySet().retainAll(limits.keySet());
    for (int round = 0; round < 2; round++) {
      Map<String, Subscription> subscriptions = new HashMap<>();
      SlowStartAssignor assignor = new SlowStartAssignor();
      limits.forEach(
          (member, limit) -> {
            assignor.configure(Map.of(SlowStartAssignor.LIMIT_CONFIG, (IntSupplier) () -> limit));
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
        .hasSize(16)
        .doesNotHaveDuplicates();
  }
}
