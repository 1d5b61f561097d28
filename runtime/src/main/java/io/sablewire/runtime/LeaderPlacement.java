package io.sablewire.runtime;

import com.google.common.net.HostAndPort;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this site's brokers the preferred leaders of the change log and the edge log, while {@code
 * isWriterSite} is true. A partition that already prefers this site is left alone, so that a leader
 * which was replaced for a fault does not return at once. See journal/sites.md.
 */
record LeaderPlacement(KafkaOptions kafka, LocalSite site, BooleanSupplier isWriterSite) {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderPlacement.class);
  private static final Duration CHECK_INTERVAL = Timeouts.scaleMillis(3000);

  /** Runs until the thread is interrupted. */
  void placeLeaders() throws InterruptedException {
    Admin admin = Admin.create(kafka.createAdminProperties("leader-placement"));
    try {
      // Two checks in a row, because a LeaderHandover briefly prefers another replica.
      for (boolean wasMisplaced = false; ; ) {
        Thread.sleep(CHECK_INTERVAL);
        wasMisplaced = isWriterSite.getAsBoolean() && checkPlacement(admin, wasMisplaced);
      }
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  /** Returns whether a partition still prefers another site. */
  private boolean checkPlacement(Admin admin, boolean mayMove) throws InterruptedException {
    try {
      LeaderElection election = new LeaderElection(admin);
      for (String topic : List.of(KafkaTopics.CHANGES, KafkaTopics.EDGE_LOG)) {
        for (TopicPartitionInfo info : KafkaTopics.describePartitions(admin, topic)) {
          findLocalSuccessor(site, info)
              .ifPresent(
                  broker ->
                      election.addCandidates(
                          new TopicPartition(topic, info.partition()), info, List.of(broker.id())));
        }
      }
      if (election.getPartitionCount() == 0 || !mayMove) {
        return election.getPartitionCount() > 0;
      }
      // During a reassignment, a partition's replicas include those that are leaving.
      if (admin.listPartitionReassignments().reassignments().get().isEmpty()) {
        LOG.info("Moving {} leaderships to the primary's site", election.getPartitionCount());
        election.preferCandidates();
      }
    } catch (ExecutionException | KafkaException e) {
      LOG.warn("Cannot move leaderships to the primary's site: {}", e.toString());
    }
    return false;
  }

  /** Returns an in-sync replica in {@code site}, unless the preferred leader is there. */
  static Optional<Node> findLocalSuccessor(LocalSite site, TopicPartitionInfo info) {
    return isLocal(site, info.replicas().getFirst())
        ? Optional.empty()
        : info.isr().stream().filter(broker -> isLocal(site, broker)).findFirst();
  }

  /** A broker that is down has no address. */
  private static boolean isLocal(LocalSite site, Node broker) {
    return !broker.isEmpty()
        && site.containsServer(HostAndPort.fromParts(broker.host(), broker.port()));
  }
}
