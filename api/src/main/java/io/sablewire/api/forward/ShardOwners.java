package io.sablewire.api.forward;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives each shard one writer among the API nodes near its primary, or among all if none is near.
 * Shards with the same candidates are divided evenly. Nodes that disagree only compete for row
 * locks. Immutable.
 */
final class ShardOwners {
  private final List<BitSet> distantShards;
  private final List<List<Integer>> candidatesByShard;
  private final int[] ownersByShard;

  /** {@code distantShards} has, for each node, the shards whose primary is in another site. */
  ShardOwners(int shardCount, List<BitSet> distantShards) {
    this.distantShards = distantShards;
    candidatesByShard = IntStream.range(0, shardCount).mapToObj(this::listCandidates).toList();
    ownersByShard = new int[shardCount];
    for (int shard = 0; shard < shardCount; shard++) {
      List<Integer> candidates = candidatesByShard.get(shard);
      long rank = candidatesByShard.stream().limit(shard).filter(candidates::equals).count();
      ownersByShard[shard] = candidates.get((int) (rank % candidates.size()));
    }
  }

  private List<Integer> listCandidates(int shardIndex) {
    List<Integer> all = IntStream.range(0, distantShards.size()).boxed().toList();
    List<Integer> near = all.stream().filter(node -> isNear(node, shardIndex)).toList();
    return near.isEmpty() ? all : near;
  }

  int getShardCount() {
    return ownersByShard.length;
  }

  boolean isNear(int nodeIndex, int shardIndex) {
    return !distantShards.get(nodeIndex).get(shardIndex);
  }

  int getOwner(int shardIndex) {
    return ownersByShard[shardIndex];
  }

  /**
   * Returns the next candidate after the owner, so that a shard keeps one writer, or the owner if
   * it is the only one.
   */
  int getSubstitute(int shardIndex) {
    List<Integer> candidates = candidatesByShard.get(shardIndex);
    return candidates.get((candidates.indexOf(getOwner(shardIndex)) + 1) % candidates.size());
  }
}
