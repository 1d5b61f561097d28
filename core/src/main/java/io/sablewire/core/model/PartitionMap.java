package io.sablewire.core.model;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Collections;
import java.util.List;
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

  private static IntStream streamPartitions() {
    return IntStream.range(0, Partitions.COUNT);
  }
}
