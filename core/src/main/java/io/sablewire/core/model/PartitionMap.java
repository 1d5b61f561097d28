package io.sablewire.core.model;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Assigns each logical partition to a database shard. Both lists are indexed by partition.
 *
 * @param epochs how often each partition has moved. Only a partition's shard raises its epoch, so
 *     of two assignments the one with the higher epoch is the later one.
 */
public record PartitionMap(List<Integer> shardIndexes, List<Integer> epochs) {
  public PartitionMap {
    checkArgument(
        shardIndexes.size() == Partitions.COUNT && epochs.size() == Partitions.COUNT,
        "Expected %s shardIndexes and epochs but got %s and %s",
        Partitions.COUNT,
        shardIndexes.size(),
        epochs.size());
    shardIndexes = List.copyOf(shardIndexes);
    epochs = List.copyOf(epochs);
  }

  /** Returns the map of a new deployment: {@code partition % shardCount}. */
  public static PartitionMap createInitial(int shardCount) {
    return new PartitionMap(
        streamPartitions().mapToObj(partition -> partition % shardCount).toList(),
        Collections.nCopies(Partitions.COUNT, 0));
  }

  public int getShardIndex(int partition) {
    return shardIndexes.get(partition);
  }

  /** Returns the partitions of a shard in ascending order. A new shard has none. */
  public List<Integer> listPartitions(int shardIndex) {
    return streamPartitions().filter(p -> getShardIndex(p) == shardIndex).boxed().toList();
  }

  /** Returns the total number of partition moves, which only increases. */
  public long getVersion() {
    return epochs.stream().mapToLong(Integer::longValue).sum();
  }

  /** Returns this map with the later assignments of {@code other} for the accepted partitions. */
  public PartitionMap merge(PartitionMap other, IntPredicate isAccepted) {
    List<PartitionMap> origins =
        streamPartitions()
            .mapToObj(p -> other.epochs.get(p) > epochs.get(p) && isAccepted.test(p) ? other : this)
            .toList();
    return new PartitionMap(
        streamPartitions().mapToObj(p -> origins.get(p).getShardIndex(p)).toList(),
        streamPartitions().mapToObj(p -> origins.get(p).epochs.get(p)).toList());
  }

  /** Returns the map after those of {@code partitions} that are elsewhere have moved to a shard. */
  public PartitionMap movePartitions(Collection<Integer> partitions, int shardIndex) {
    List<Integer> nextShardIndexes = new ArrayList<>(shardIndexes);
    List<Integer> nextEpochs = new ArrayList<>(epochs);
    for (int partition : partitions) {
      if (getShardIndex(partition) != shardIndex) {
        nextShardIndexes.set(partition, shardIndex);
        nextEpochs.set(partition, epochs.get(partition) + 1);
      }
    }
    return new PartitionMap(nextShardIndexes, nextEpochs);
  }

  /**
   * Returns a map whose shards differ by at most one partition, after the fewest moves. Where it
   * has a choice, it prefers {@code partition % shardCount}, so a doubling splits each shard in
   * two.
   */
  public PartitionMap rebalance(int shardCount) {
    int[] excess = new int[shardCount];
    shardIndexes.forEach(shard -> excess[shard]++);
    List<Integer> fullestFirst =
        IntStream.range(0, shardCount)
            .boxed()
            .sorted(Comparator.comparingInt(shard -> -excess[shard]))
            .toList();
    for (int rank = 0; rank < shardCount; rank++) {
      excess[fullestFirst.get(rank)] -= Math.ceilDiv(Partitions.COUNT - rank, shardCount);
    }
    PartitionMap balanced = this;
    for (int offset = 0; offset < shardCount; offset++) {
      for (int partition = 0; partition < Partitions.COUNT; partition++) {
        int source = balanced.getShardIndex(partition);
        int target = (partition + offset) % shardCount;
        if (excess[source] > 0 && excess[target] < 0) {
          excess[source]--;
          excess[target]++;
          balanced = balanced.movePartitions(List.of(partition), target);
        }
      }
    }
    return balanced;
  }

  private static IntStream streamPartitions() {
    return IntStream.range(0, Partitions.COUNT);
  }
}
