package io.sablewire.launcher.node;

import io.sablewire.runtime.Backoff;
import io.sablewire.runtime.LeaderElection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.LogDirDescription;
import org.apache.kafka.clients.admin.ReplicaInfo;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a broker that has lost its data from registering while Kafka would elect it. After a crash
 * of all replicas, Kafka elects a partition's last known leader whatever its disk holds, and the
 * others truncate their logs to match (journal/emptied-broker.md).
 */
record EmptyBrokerGuard(NodeContext context) {
  private static final Logger LOG = LoggerFactory.getLogger(EmptyBrokerGuard.class);

  /** Call this before formatting an empty topic directory of an existing cluster. */
  void markEmpty() throws IOException {
    PrivateFiles.write(getMarkerFile(), "");
  }

  /** Returns at once unless the broker is marked. */
  void waitForOtherLeaders() throws IOException, InterruptedException {
    Backoff backoff = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(1));
    while (Files.exists(getMarkerFile()) && !isSafeToRegister()) {
      backoff.sleep();
    }
    Files.deleteIfExists(getMarkerFile());
  }

  private Path getMarkerFile() {
    return context.getDataDirectory().resolve("lost-partitions");
  }

  private boolean isSafeToRegister() throws InterruptedException {
    try (Admin admin =
        Admin.create(
            KafkaDriver.createClientOptions(context, context.layout().findNodes(Role.LOG))
                .createAdminProperties("empty-broker"))) {
      return replaceLeaderships(admin);
    } catch (ExecutionException | KafkaException e) {
      LOG.warn("This broker has no data, and waits for the others: {}", e.toString());
      return false;
    }
  }

  /**
   * Elects the largest other replica of each partition that waits for this broker: every
   * acknowledged record is on one of them. Returns true if no partition waits.
   */
  private boolean replaceLeaderships(Admin admin) throws ExecutionException, InterruptedException {
    int ownId = context.node().number();
    List<Integer> liveIds = admin.describeCluster().nodes().get().stream().map(Node::id).toList();
    if (liveIds.contains(ownId)) {
      // Until the previous process is fenced, it can still become a leader.
      return false;
    }
    var directories = admin.describeLogDirs(liveIds).descriptions();
    LeaderElection election = new LeaderElection(admin);
    for (var entry : election.describePartitions().entrySet()) {
      TopicPartitionInfo info = entry.getValue();
      List<Integer> otherIds =
          info.replicas().stream().map(Node::id).filter(id -> id != ownId).toList();
      if (otherIds.isEmpty()
          || Stream.of(info.isr(), info.lastKnownElr())
              .filter(Objects::nonNull)
              .flatMap(List::stream)
              .noneMatch(node -> node.id() == ownId)) {
        continue;
      }
      if (!liveIds.containsAll(otherIds)) {
        LOG.warn(
            "This broker has lost partition={}, and waits for brokers={}",
            entry.getKey(),
            otherIds);
        return false;
      }
      Map<Integer, Long> sizes = new TreeMap<>();
      for (int id : otherIds) {
        sizes.put(
            id, findSizeBytes(Objects.requireNonNull(directories.get(id)).get(), entry.getKey()));
      }
      LOG.warn(
          "This broker has lost partition={}; electing the largest of sizes={}",
          entry.getKey(),
          sizes);
      election.addCandidate(
          entry.getKey(),
          info,
          Collections.max(sizes.entrySet(), Map.Entry.comparingByValue()).getKey());
    }
    if (election.getCandidateCount() == 0) {
      return true;
    }
    election.electCandidates(ElectionType.UNCLEAN);
    return false;
  }

  private static long findSizeBytes(
      Map<String, LogDirDescription> directories, TopicPartition partition) {
    return directories.values().stream()
        .map(directory -> directory.replicaInfos().get(partition))
        .filter(Objects::nonNull)
        .mapToLong(ReplicaInfo::size)
        .sum();
  }
}
