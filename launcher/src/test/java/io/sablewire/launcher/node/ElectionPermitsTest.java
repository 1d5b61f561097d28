package io.sablewire.launcher.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.launcher.node.ElectionPermits.PartitionId;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.DirectoryId;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.controller.PartitionChangeBuilder;
import org.apache.kafka.controller.PartitionChangeBuilder.Election;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.server.common.MetadataVersion;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs Kafka's patched election on a partition whose in-sync replicas have all crashed. */
class ElectionPermitsTest {
  private final PartitionId partition = new PartitionId(Uuid.randomUuid(), 0);

  @BeforeAll
  static void patchKafka() throws Exception {
    KafkaPatches.restrictUncleanElections();
  }

  @BeforeEach
  void beginComparison() {
    ElectionPermits.beginComparison(List.of(partition));
  }

  @Test
  void electsTheWinnerOnce() {
    ElectionPermits.permitElection(partition, 2);
    assertThat(electLeader(Election.UNCLEAN, 1, 2, 3)).contains(2);
    assertThat(electLeader(Election.UNCLEAN, 1, 2, 3)).isEmpty();
  }

  @Test
  void electsNobodyWhileTheWinnerIsFenced() {
    ElectionPermits.permitElection(partition, 1);
    assertThat(electLeader(Election.UNCLEAN, 2, 3)).isEmpty();
  }

  @Test
  void electsNobodyIfABrokerReturnedDuringTheComparison() {
    assertThat(electLeader(Election.ONLINE, 1, 2, 3)).isEmpty();
    ElectionPermits.permitElection(partition, 1);
    assertThat(electLeader(Election.UNCLEAN, 1, 2, 3)).isEmpty();
  }

  private Optional<Integer> electLeader(Election election, Integer... liveBrokers) {
    PartitionRecord state =
        new PartitionRecord()
            .setReplicas(List.of(1, 2, 3))
            .setDirectories(List.of(DirectoryId.unassignedArray(3)))
            .setLeader(-1)
            .setEligibleLeaderReplicas(List.of())
            .setLastKnownElr(List.of(3));
    return new PartitionChangeBuilder(
            new PartitionRegistration(state),
            partition.topicId(),
            partition.index(),
            List.of(liveBrokers)::contains,
            MetadataVersion.latestProduction(),
            2,
            true)
        .setElection(election)
        .setDefaultDirProvider(_ -> DirectoryId.UNASSIGNED)
        .build()
        .map(change -> ((PartitionChangeRecord) change.message()).leader())
        .filter(leader -> leader >= 0);
  }
}
