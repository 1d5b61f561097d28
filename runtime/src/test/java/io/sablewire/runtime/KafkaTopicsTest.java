package io.sablewire.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;

class KafkaTopicsTest {
  @Test
  void givesAllPartitionsOneLeaderIfEveryBrokerHoldsAReplica() {
    NewTopic topic = KafkaTopics.defineTopic("topic", 2, List.of(7, 5, 6), Map.of());

    assertThat(topic.replicasAssignments())
        .isEqualTo(Map.of(0, List.of(7, 5, 6), 1, List.of(7, 5, 6)));
    assertThat(topic.configs()).containsEntry("min.insync.replicas", "2");
  }

  @Test
  void letsKafkaAssignReplicasInALargerCluster() {
    NewTopic topic = KafkaTopics.defineTopic("topic", 2, List.of(1, 2, 3, 4), Map.of());

    assertThat(topic.replicasAssignments()).isNull();
    assertThat(topic.numPartitions()).isEqualTo(2);
    assertThat(topic.replicationFactor()).isEqualTo((short) 3);
  }
}
