package io.sablewire.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Test;

class ReplicaRacksTest {
  /** Two in each of three racks. */
  private static final List<Node> BROKERS =
      IntStream.range(0, 6).mapToObj(id -> new Node(id, "host", id, "rack" + id / 2)).toList();

  @Test
  void movesOneOfTwoReplicasInARack() {
    assertThat(findBetterReplicas(BROKERS.subList(0, 3), BROKERS)).contains(List.of(0, 2, 4));
  }

  @Test
  void addsReplicasInOtherRacks() {
    assertThat(findBetterReplicas(BROKERS.subList(1, 2), BROKERS)).contains(List.of(1, 2, 4));
  }

  @Test
  void movesNothingWhileARackIsDown() {
    List<Node> replicas = List.of(BROKERS.get(0), BROKERS.get(2), new Node(4, "", -1));

    assertThat(findBetterReplicas(replicas, BROKERS.subList(0, 4))).isEmpty();
    assertThat(findBetterReplicas(BROKERS.subList(0, 3), BROKERS.subList(0, 4))).isEmpty();
  }

  @Test
  void needsThreeRacksForANewTopic() {
    assertThat(ReplicaRacks.canSpreadReplicas(BROKERS.subList(0, 4))).isFalse();
    assertThat(ReplicaRacks.canSpreadReplicas(BROKERS.subList(0, 5))).isTrue();
    assertThat(ReplicaRacks.canSpreadReplicas(List.of(new Node(1, "host", 1)))).isTrue();
  }

  private static Optional<List<Integer>> findBetterReplicas(
      List<Node> replicas, List<Node> liveBrokers) {
    return ReplicaRacks.findBetterReplicas(
        new TopicPartitionInfo(0, replicas.getFirst(), replicas, replicas), liveBrokers);
  }
}
