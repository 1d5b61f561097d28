package io.sablewire.builder;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.sablewire.core.model.PartitionMap;
import io.sablewire.core.model.Partitions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Distributes the change log's partitions among builders. In order of priority: a partition goes to
 * a builder that is available for it, slow starts are respected, the builder is near the primary,
 * the counts are even, and each builder has few shards. A partition moves only if that improves one
 * of these.
 */
final class AssignmentPlan {
  private final int partitionCount;
  // The shard that holds most of each partition's logical partitions.
  private final int[] shardIndexes;
  private final List<Member> members = new ArrayList<>();

  /** One builder. The partitions that it received last are the first that it gives up. */
  final class Member {
    final SequencedSet<Integer> partitions = new LinkedHashSet<>();
    private final Multiset<Integer> shards = HashMultiset.create();
    private final List<Availability> availability;
    private final BitSet distantPartitions = new BitSet();
    private final int partitionLimit;

    private Member(MemberStatus status) {
      availability =
          IntStream.range(0, partitionCount)
              .mapToObj(partition -> status.getAvailability(partition, partitionCount))
              .toList();
      for (int partition = 0; partition < partitionCount; partition++) {
        distantPartitions.set(partition, status.isDistant(partition, partitionCount));
      }
      partitionLimit = Math.ceilDiv(status.shareLimit() * partitionCount, SlowStart.SHARE_COUNT);
    }

    void addPartition(int partition) {
      partitions.add(partition);
      shards.add(shardIndexes[partition]);
    }

    private void movePartition(int partition, Member target) {
      partitions.remove(partition);
      shards.remove(shardIndexes[partition]);
      target.addPartition(partition);
    }

    private boolean isFull() {
      return partitions.size() >= partitionLimit;
    }

    private boolean isAvailable(int partition) {
      return availability.get(partition) == Availability.AVAILABLE;
    }

    private boolean isDistant(int partition) {
      return distantPartitions.get(partition);
    }

    /**
     * Returns whether this builder is available, and no farther from the primary than the owner.
     */
    private boolean canReplace(Member owner, int partition) {
      return isAvailable(partition) && (!isDistant(partition) || owner.isDistant(partition));
    }

    private int countOnSameShard(int partition) {
      return shards.count(shardIndexes[partition]);
    }
  }

  AssignmentPlan(int partitionCount, PartitionMap map) {
    this.partitionCount = partitionCount;
    shardIndexes = new int[partitionCount];
    for (int partition = 0; partition < Math.min(partitionCount, Partitions.COUNT); partition++) {
      Multiset<Integer> shards = HashMultiset.create();
      for (int logical = partition; logical < Partitions.COUNT; logical += partitionCount) {
        shards.add(map.getShardIndex(logical));
      }
      shardIndexes[partition] = Multisets.copyHighestCountFirst(shards).iterator().next();
    }
  }

  Member addMember(MemberStatus status) {
    members.add(new Member(status));
    return members.getLast();
  }

  /** Completes and improves the assignment that the members have. */
  void distributePartitions() {
    List<Integer> unowned =
        IntStream.range(0, partitionCount)
            .filter(p -> members.stream().noneMatch(member -> member.partitions.contains(p)))
            .boxed()
            .sorted(comparingInt(partition -> shardIndexes[partition]))
            .toList();
    unowned.forEach(partition -> selectMember(partition).addPartition(partition));
    boolean hasStall = moveStalledPartitions();
    while (moveDistantPartition() || moveSurplusPartition()) {}
    // A swap pauses two healthy partitions, so it is no part of the reaction to a failure.
    while (unowned.isEmpty() && !hasStall && swapPartitions()) {}
  }

  private Member selectMember(int partition) {
    int evenCount = partitionCount / members.size();
    return Collections.min(
        members,
        comparing((Member member) -> member.availability.get(partition))
            .thenComparing(Member::isFull)
            .thenComparing(member -> member.isDistant(partition))
            .thenComparingInt(member -> Math.max(evenCount - 1, member.partitions.size()))
            .thenComparingInt(member -> -member.countOnSameShard(partition))
            .thenComparingInt(member -> member.partitions.size()));
  }

  private boolean moveStalledPartitions() {
    boolean hasMoved = false;
    for (Member owner : members) {
      for (int partition : List.copyOf(owner.partitions)) {
        if (owner.availability.get(partition) == Availability.STALLED
            && selectMember(partition).isAvailable(partition)) {
          owner.movePartition(partition, selectMember(partition));
          hasMoved = true;
        }
      }
    }
    return hasMoved;
  }

  /** Moves one partition to a builder in its primary's site, and returns whether it did. */
  private boolean moveDistantPartition() {
    for (Member owner : members) {
      for (int partition : owner.partitions.reversed()) {
        if (owner.isDistant(partition)) {
          Member target = selectMember(partition);
          if (target.isAvailable(partition) && !target.isFull() && !target.isDistant(partition)) {
            owner.movePartition(partition, target);
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Moves one partition if that makes the counts more even, and returns whether it did. */
  private boolean moveSurplusPartition() {
    List<Member> sorted =
        members.stream().sorted(comparingInt(member -> member.partitions.size())).toList();
    for (Member source : sorted.reversed()) {
      for (Member target : sorted) {
        if (target.isFull() || target.partitions.size() + 1 >= source.partitions.size()) {
          continue;
        }
        Optional<Integer> partition =
            source.partitions.reversed().stream()
                .filter(p -> target.canReplace(source, p))
                .min(comparingInt(p -> source.countOnSameShard(p) - target.countOnSameShard(p)));
        if (partition.isPresent()) {
          source.movePartition(partition.get(), target);
          return true;
        }
      }
    }
    return false;
  }

  /** Swaps two partitions if that raises the sum of the squared counts by member and shard. */
  private boolean swapPartitions() {
    for (Member first : members) {
      for (Member second : members) {
        if (first.equals(second)) {
          continue;
        }
        for (int given : listSwapCandidates(first, second)) {
          for (int taken : listSwapCandidates(second, first)) {
            int gain =
                second.countOnSameShard(given)
                    - first.countOnSameShard(given)
                    + first.countOnSameShard(taken)
                    - second.countOnSameShard(taken)
                    + 2;
            if (shardIndexes[given] != shardIndexes[taken] && gain > 0) {
              first.movePartition(given, second);
              second.movePartition(taken, first);
              return true;
            }
          }
        }
      }
    }
    return false;
  }

  /** Returns one partition of each shard of {@code source} that {@code target} can take. */
  private List<Integer> listSwapCandidates(Member source, Member target) {
    Set<Integer> seenShards = new HashSet<>();
    return source.partitions.reversed().stream()
        .filter(
            partition ->
                target.canReplace(source, partition) && seenShards.add(shardIndexes[partition]))
        .toList();
  }
}
