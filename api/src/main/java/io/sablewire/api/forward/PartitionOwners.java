package io.sablewire.api.forward;

import io.sablewire.core.model.PartitionMap;
import io.sablewire.core.model.Partitions;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Assigns each logical partition to one API node. A node gets an equal run of the partitions in
 * shard order, so that it writes to few shards and a shard has few writers. Nodes that disagree
 * only compete for row locks.
 */
final class PartitionOwners {
  private final int nodeCount;
  private final int[] ranksByPartition = new int[Partitions.COUNT];

  PartitionOwners(PartitionMap map, int nodeCount) {
    this.nodeCount = nodeCount;
    Integer[] partitions =
        IntStream.range(0, Partitions.COUNT)
            .boxed()
            .sorted(Comparator.comparingInt(map::getShardIndex))
            .toArray(Integer[]::new);
    for (int rank = 0; rank < partitions.length; rank++) {
      ranksByPartition[partitions[rank]] = rank;
    }
  }

  int getOwner(int partition) {
    return ranksByPartition[partition] * nodeCount / Partitions.COUNT;
  }

  /** Returns the owner's substitute. The partitions of one owner spread over the other nodes. */
  int getSubstitute(int partition) {
    int offset = 1 + ranksByPartition[partition] % Math.max(1, nodeCount - 1);
    return (getOwner(partition) + offset) % nodeCount;
  }
}
