package io.sablewire.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;

class TopicSpecTest {
  private static final TopicSpec TOPIC = new TopicSpec("topic", 2, _ -> 0, Map.of());

  @Test
  void givesAllPartitionsOneLeaderIfEveryBrokerHoldsAReplica() {
    NewTopic topic = TOPIC.defineTopic(List.of(7, 5, 6));

    assertThat(topic.replicasAssignments())
        .isEqualTo(Map.of(0, List.of(7, 5, 6), 1, List.of(7, 5, 6)));
    assertThat(topic.configs()).containsEntry("min.insync.replicas", "2");
  }

  @Test
  void letsKafkaAssignReplicasInALargerCluster() {
    NewTopic topic = TOPIC.defineTopic(List.of(1, 2, 3, 4));

    assertThat(topic.replicasAssignments()).isNull();
    assertThat(topic.numPartitions()).isEqualTo(2);
    assertThat(topic.replicationFactor()).isEqualTo((short) 3);
  }

  @Test
  void limitsDecompressedRecordsOnlyIfTheBrokersKnowTheSetting() {
    String name = "max.decompressed.message.bytes";
    Map<String, String> actual = new HashMap<>(TOPIC.defineTopic(List.of(1)).configs());
    assertThat(actual).doesNotContainKey(name);
    assertThat(TOPIC.findCorrections(actual, 1)).isEmpty();

    actual.put(name, "2147483639");
    assertThat(TOPIC.findCorrections(actual, 1)).isEqualTo(Map.of(name, "8388608"));
    assertThat(TopicSpec.isOptional(TOPIC.findCorrections(actual, 1))).isTrue();

    actual.put("cleanup.policy", "compact");
    assertThat(TopicSpec.isOptional(TOPIC.findCorrections(actual, 1))).isFalse();
  }

  @Test
  void correctsOnlySettingsThatAreWeakerThanRequired() {
    Map<String, String> actual = new HashMap<>(TOPIC.defineTopic(List.of(1, 2, 3)).configs());
    actual.put("min.insync.replicas", "3");
    assertThat(TOPIC.findCorrections(actual, 3)).isEmpty();

    actual.putAll(Map.of("min.insync.replicas", "1", "cleanup.policy", "compact,delete"));
    assertThat(TOPIC.findCorrections(actual, 3))
        .isEqualTo(Map.of("min.insync.replicas", "2", "cleanup.policy", "delete"));
  }
}
