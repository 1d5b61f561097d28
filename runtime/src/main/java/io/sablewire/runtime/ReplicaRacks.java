package io.sablewire.runtime;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;

/** Selects a partition's replicas: up to three, in different racks if the brokers have racks. */
final class ReplicaRacks {
  private ReplicaRacks() {}

  static boolean hasRacks(Collection<Node> brokers) {
    return brokers.stream().allMatch(Node::hasRack);
  }

  /** Returns false if a new partition on {@code brokers} would have two replicas in one rack. */
  static boolean canSpreadReplicas(Collection<Node> brokers) {
    return !hasRacks(brokers) || selectOnePerRack(brokers).size() >= TopicSpec.MAX_REPLICA_COUNT;
  }

  /** Returns the ids of new replicas if {@code partition} has too few, or in too few racks. */
  static Optional<List<Integer>> findBetterReplicas(
      TopicPartitionInfo partition, Collection<Node> liveBrokers) {
    int replicaCount = Math.min(TopicSpec.MAX_REPLICA_COUNT, liveBrokers.size());
    List<Node> replicas = partition.replicas();
    List<Node> candidates = new ArrayList<>(liveBrokers);
    candidates.sort(Comparator.comparingInt(Node::id));
    Collections.rotate(candidates, partition.partition());
    candidates.addAll(0, replicas);
    // Kafka reports no rack for a replica that is down, and that is no reason to move it.
    List<Node> spread = hasRacks(candidates) ? selectOnePerRack(candidates) : List.of();
    boolean lacksRacks =
        replicas.size() == replicaCount
            && selectOnePerRack(replicas).size() < Math.min(replicaCount, spread.size());
    if (replicas.size() >= replicaCount && !lacksRacks) {
      return Optional.empty();
    }
    return Optional.of(
        Stream.concat(spread.stream(), candidates.stream())
            .map(Node::id)
            .distinct()
            .limit(replicaCount)
            .toList());
  }

  private static List<Node> selectOnePerRack(Collection<Node> brokers) {
    Set<String> racks = new HashSet<>();
    return brokers.stream().filter(broker -> racks.add(broker.rack())).toList();
  }
}
