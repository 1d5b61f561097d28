package io.sablewire.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionMapTest {
  @Test
  void doublingGivesTheMapOfANewDeployment() {
    PartitionMap map = PartitionMap.createInitial(1);
    for (int shardCount = 2; shardCount <= Partitions.COUNT; shardCount *= 2) {
      map = map.rebalance(shardCount);
      assertThat(map.shardIndexes())
          .isEqualTo(PartitionMap.createInitial(shardCount).shardIndexes());
    }
  }

  @Test
  void rebalancesAnyMapWithoutMovingAPartitionTwiceOrIntoASource() {
    Random random = new Random(1);
    for (int round = 0; round < 50; round++) {
      int shardCount = 2 + random.nextInt(20);
      PartitionMap before =
          PartitionMap.createInitial(1 + random.nextInt(shardCount))
              .movePartitions(random.ints(60, 0, 256).boxed().toList(), random.nextInt(shardCount));
      PartitionMap after = before.rebalance(shardCount);
      int gainedCount = 0;
      for (int shard = 0; shard < shardCount; shard++) {
        int count = after.listPartitions(shard).size();
        assertThat(count).isBetween(256 / shardCount, Math.ceilDiv(256, shardCount));
        gainedCount += Math.max(0, count - before.listPartitions(shard).size());
      }
      assertThat(after.getVersion() - before.getVersion()).isEqualTo(gainedCount);
      assertThat(after.rebalance(shardCount)).isEqualTo(after);
    }
  }

  @Test
  void mergeKeepsTheLaterAssignmentOfEachAcceptedPartition() {
    PartitionMap moved = PartitionMap.createInitial(1).movePartitions(List.of(0, 1, 2), 1);
    PartitionMap first = moved.movePartitions(List.of(0), 2);
    PartitionMap second = moved.movePartitions(List.of(1, 2), 0);
    assertThat(first.merge(second, _ -> true)).isEqualTo(second.merge(first, _ -> true));
    assertThat(IntStream.range(0, 3).map(first.merge(second, p -> p != 2)::getShardIndex))
        .containsExactly(2, 0, 1);
  }
}
