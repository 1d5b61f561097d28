package io.sablewire.builder;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.sablewire.core.model.PartitionMap;
import io.sablewire.core.model.Partitions;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardAffinityTest {
  private final SimulatedGroup group = new SimulatedGroup();
  private final Map<String, MemberStatus> statuses = new HashMap<>();

  @ParameterizedTest
  @CsvSource({"16, 8, 8", "16, 8, 4", "16, 4, 8", "16, 2, 2", "64, 8, 32", "256, 3, 3"})
  void givesEachBuilderFewShardsAfterJoinsInSteps(
      int partitionCount, int shardCount, int builderCount) {
    group.partitionCount = partitionCount;
    group.map = PartitionMap.createInitial(shardCount);
    for (int index = 0; index < builderCount; index++) {
      for (int limit = 1; limit <= SlowStart.SHARE_COUNT; limit *= 2) {
        statuses.put("builder-" + index, SimulatedGroup.createStatus(limit));
        group.rebalance(statuses);
      }
    }
    for (String name : statuses.keySet()) {
      assertThat(group.getPartitions(name).size() - partitionCount / builderCount).isBetween(0, 1);
    }
    assertThat(statuses.keySet().stream().mapToLong(this::countShards).sum())
        .isLessThanOrEqualTo(
            Math.max(shardCount, builderCount) + (partitionCount % builderCount == 0 ? 0 : 1));
  }

  @Test
  void movesNoOtherPartitionWhenABuilderLeaves() {
    Random random = new Random(1);
    for (int iteration = 0; iteration < 200; iteration++) {
      group.map = PartitionMap.createInitial(random.nextInt(1, 9));
      for (int count = 0; count < 2; count++) {
        statuses.put("builder-" + random.nextInt(12), SimulatedGroup.createStatus(16));
      }
      group.rebalance(statuses);
      if (statuses.size() > 1) {
        statuses.remove(List.copyOf(statuses.keySet()).get(random.nextInt(statuses.size())));
        Map<String, List<Integer>> previous = Maps.toMap(statuses.keySet(), group::getPartitions);
        group.rebalance(statuses);
        previous.forEach(
            (name, partitions) -> assertThat(group.getPartitions(name)).containsAll(partitions));
      }
    }
  }

  @Test
  void usesEveryBuilderAfterTheChangeLogGrows() {
    IntStream.range(0, 32)
        .forEach(index -> statuses.put("builder-" + index, SimulatedGroup.createStatus(16)));
    group.rebalance(statuses);
    group.partitionCount = 64;
    group.rebalance(statuses);
    assertThat(statuses.keySet()).allMatch(name -> group.getPartitions(name).size() == 2);
  }

  @Test
  void followsThePrimaryToAnotherSite() {
    placeBuilder("a1", 16, 0);
    placeBuilder("a2", 16, 0);
    placeBuilder("b", 16);
    group.rebalance(statuses);
    assertThat(listPartitionCounts("a1", "a2", "b")).containsExactly(8, 8, 0);

    placeBuilder("a1", 16);
    placeBuilder("a2", 16);
    placeBuilder("b", 16, 0);
    group.rebalance(statuses);
    assertThat(listPartitionCounts("a1", "a2", "b")).containsExactly(0, 0, 16);
  }

  @Test
  void usesDistantBuildersUntilANearOneHasFinishedItsSlowStart() {
    placeBuilder("b", 16);
    placeBuilder("c", 16);
    group.rebalance(statuses);
    assertThat(listPartitionCounts("b", "c")).containsExactly(8, 8);
    for (int limit = 1; limit <= SlowStart.SHARE_COUNT; limit *= 2) {
      placeBuilder("a", limit, 0);
      group.rebalance(statuses);
      assertThat(group.getPartitions("a")).hasSize(limit);
    }
  }

  @Test
  void leavesANearBuilderThatIsStalled() {
    placeBuilder("a", 16, 0);
    placeBuilder("b", 16);
    group.rebalance(statuses);
    statuses.put(
        "a",
        SimulatedGroup.createStatus(
            16, Collections.nCopies(Partitions.COUNT, Availability.STALLED)));
    group.rebalance(statuses);
    assertThat(listPartitionCounts("a", "b")).containsExactly(0, 16);
  }

  @Test
  void buildsEachShardInTheSiteOfItsPrimary() {
    Random random = new Random(1);
    group.map = PartitionMap.createInitial(8);
    for (int iteration = 0; iteration < 200; iteration++) {
      int[] sitesByShard = random.ints(8, 0, 3).toArray();
      for (int index = 0; index < 6; index++) {
        int site = index % 3;
        placeBuilder(
            "builder-" + index,
            16,
            IntStream.range(0, 8).filter(shard -> sitesByShard[shard] == site).toArray());
      }
      group.rebalance(statuses);
      for (int index = 0; index < 6; index++) {
        int site = index % 3;
        assertThat(group.getPartitions("builder-" + index))
            .allMatch(partition -> sitesByShard[group.map.getShardIndex(partition)] == site);
      }
    }
  }

  private void placeBuilder(String name, int shareLimit, int... nearShardIndexes) {
    MemberStatus status = SimulatedGroup.createStatus(shareLimit);
    status.distantPartitions().set(0, Partitions.COUNT);
    for (int shardIndex : nearShardIndexes) {
      group.map.listPartitions(shardIndex).forEach(status.distantPartitions()::clear);
    }
    statuses.put(name, status);
  }

  private List<Integer> listPartitionCounts(String... names) {
    return Stream.of(names).map(name -> group.getPartitions(name).size()).toList();
  }

  private long countShards(String name) {
    return group.getPartitions(name).stream().map(group.map::getShardIndex).distinct().count();
  }
}
