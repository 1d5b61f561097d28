package io.sablewire.launcher.node;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import io.sablewire.runtime.LeaderElection;
import io.sablewire.runtime.Timeouts;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Elects a leader for each partition whose in-sync replicas have all crashed. One of them may have
 * an old or empty disk, so the election waits for every replica, and the active controller elects
 * the one with the most advanced log (journal/emptied-broker.md).
 */
record PartitionRecovery(int brokerId, Properties adminProperties) implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionRecovery.class);
  private static final Duration CHECK_INTERVAL = Timeouts.scaleMillis(500);

  @Override
  public void run() {
    try (Admin admin = Admin.create(adminProperties)) {
      while (true) {
        try {
          recoverPartitions(admin);
        } catch (ExecutionException | IOException | RuntimeException e) {
          LOG.warn("Cannot check for partitions without a leader: {}", e.toString());
        }
        Thread.sleep(CHECK_INTERVAL);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void recoverPartitions(Admin admin)
      throws IOException, ExecutionException, InterruptedException {
    if (!isActiveController()) {
      return;
    }
    var partitions = new LeaderElection(admin).describePartitions();
    partitions.values().removeIf(info -> info.leader() != null && !info.leader().isEmpty());
    if (partitions.isEmpty()) {
      return;
    }
    Collection<Node> liveBrokers = admin.describeCluster().nodes().get();
    SetMultimap<Node, TopicPartition> replicas = HashMultimap.create();
    partitions.values().removeIf(info -> !liveBrokers.containsAll(info.replicas()));
    partitions.forEach(
        (partition, info) -> info.replicas().forEach(broker -> replicas.put(broker, partition)));
    if (partitions.isEmpty()) {
      return;
    }
    var topics =
        admin.listTopics(new ListTopicsOptions().listInternal(true)).namesToListings().get();
    var ids =
        Maps.toMap(
            partitions.keySet(),
            partition ->
                new ElectionPermits.PartitionId(
                    requireNonNull(topics.get(partition.topic())).topicId(),
                    partition.partition()));
    ElectionPermits.beginComparison(ids.values());
    // A candidate's epoch would stay the same when it becomes the leader.
    if (!isActiveController()) {
      return;
    }
    Table<TopicPartition, Integer, LogEnd> ends = HashBasedTable.create();
    for (Node broker : replicas.keySet()) {
      try (LogEndReader reader = new LogEndReader(adminProperties, broker)) {
        ends.column(broker.id()).putAll(reader.readLogEnds(replicas.get(broker)));
      }
    }
    ids.forEach(
        (partition, id) -> {
          LOG.warn("Recovering partition={} with ends={}", partition, ends.row(partition));
          ElectionPermits.permitElection(id, LogEnd.rankBrokers(ends.row(partition)).getFirst());
        });
    // The next check repeats an election that the controller refused.
    admin.electLeaders(ElectionType.UNCLEAN, ids.keySet()).partitions().get();
  }

  private boolean isActiveController() {
    return BrokerMetrics.readQuorumLeaderId() == brokerId;
  }
}
