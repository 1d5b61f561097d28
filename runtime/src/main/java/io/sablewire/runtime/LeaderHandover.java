package io.sablewire.runtime;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a running broker's leaderships to other in-sync replicas. Kafka's leader rebalancing moves
 * the leaderships back within five minutes.
 *
 * @param peers must not list the broker itself, which may not answer
 * @param successorIds the brokers that may take over, in order of preference
 */
public record LeaderHandover(
    KafkaOptions peers, int brokerId, List<Integer> successorIds, String reason) {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderHandover.class);

  /** After a longer wait for Kafka, the fault may be over. */
  private static final Duration MAX_DESCRIBE_TIME = Timeouts.scaleMillis(2000);

  /** Returns whether any leadership has moved. */
  public boolean moveLeaderships() throws InterruptedException {
    return moveLeaderships(() -> true);
  }

  /** Calls {@code isStillNeeded} only if Kafka has been slow to describe the partitions. */
  boolean moveLeaderships(BooleanSupplier isStillNeeded) throws InterruptedException {
    try {
      Properties properties = peers.createAdminProperties("leader-handover");
      // Each call goes to a random broker, which may be this one. Kafka doubles this on a retry.
      properties.put(
          CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG,
          Timeouts.scaleMillis(300).toMillis());
      Admin admin = Admin.create(properties);
      try {
        return electSuccessors(admin, isStillNeeded);
      } finally {
        admin.close(Duration.ZERO);
      }
    } catch (ExecutionException | KafkaException e) {
      LOG.warn("Cannot move the leaderships of broker={}: {}", brokerId, e.toString());
      return false;
    }
  }

  private boolean electSuccessors(Admin admin, BooleanSupplier isStillNeeded)
      throws ExecutionException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    var reassignments = admin.listPartitionReassignments().reassignments();
    LeaderElection election = new LeaderElection(admin);
    for (var entry : election.describePartitions().entrySet()) {
      TopicPartitionInfo info = entry.getValue();
      List<Integer> inSyncIds = info.isr().stream().map(Node::id).toList();
      Optional<Integer> successor = successorIds.stream().filter(inSyncIds::contains).findFirst();
      // During an operator's reassignment, the list also holds the replicas that are leaving.
      if (info.leader() != null
          && info.leader().id() == brokerId
          && successor.isPresent()
          && !reassignments.get().containsKey(entry.getKey())) {
        election.addCandidates(entry.getKey(), info, List.of(successor.get()));
      }
    }
    if (election.getPartitionCount() == 0
        || (stopwatch.elapsed().compareTo(MAX_DESCRIBE_TIME) > 0
            && !isStillNeeded.getAsBoolean())) {
      return false;
    }
    LOG.warn(
        "Moving {} leaderships of broker={}, because {}",
        election.getPartitionCount(),
        brokerId,
        reason);
    election.electCandidates();
    return true;
  }
}
