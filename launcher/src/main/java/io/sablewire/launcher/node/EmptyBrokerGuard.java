package io.sablewire.launcher.node;

import com.google.common.collect.Maps;
import io.sablewire.launcher.node.LogEndReader.LogEnd;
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
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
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
    Properties properties =
        KafkaDriver.createClientOptions(context, context.layout().findNodes(Role.LOG))
            .createAdminProperties("empty-broker");
    try (Admin admin = Admin.create(properties);
        LogEndReader reader = new LogEndReader(properties)) {
      return replaceLeaderships(admin, reader);
    } catch (ExecutionException | IOException | KafkaException e) {
      LOG.warn("This broker has no data, and waits for the others: {}", e.toString());
      return false;
    }
  }

  /**
   * Elects the most advanced other replica of each partition that waits for this broker: every
   * acknowledged record is on one of them. Returns true if no partition waits.
   */
  private boolean replaceLeaderships(Admin admin, LogEndReader reader)
      throws IOException, ExecutionException, InterruptedException {
    int ownId = context.node().number();
    Map<Integer, Node> liveBrokers =
        Maps.uniqueIndex(admin.describeCluster().nodes().get(), Node::id);
    if (liveBrokers.containsKey(ownId)) {
      // Until the previous process is fenced, it can still become a leader.
      return false;
    }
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
      if (!liveBrokers.keySet().containsAll(otherIds)) {
        LOG.warn(
            "This broker has lost partition={}, and waits for brokers={}",
            entry.getKey(),
            otherIds);
        return false;
      }
      Map<Integer, LogEnd> ends = new TreeMap<>();
      for (int id : otherIds) {
        ends.put(
            id, reader.readLogEnd(Objects.requireNonNull(liveBrokers.get(id)), entry.getKey()));
      }
      LOG.warn(
          "This broker has lost partition={}; electing the largest of ends={}",
          entry.getKey(),
          ends);
      election.addCandidate(
          entry.getKey(),
          info,
          Collections.max(ends.entrySet(), Map.Entry.comparingByValue(LogEnd.ORDER)).getKey());
    }
    if (election.getCandidateCount() == 0) {
      return true;
    }
    election.electCandidates(ElectionType.UNCLEAN);
    return false;
  }
}
