package io.sablewire.edge.replication;

import com.google.common.collect.Iterables;
import io.sablewire.store.ClusterMonitor;
import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Tells a root how far the other nodes are, also while its replication thread is blocked. */
public record PeerWatcher(NodeStatus status, Subtree subtree, ClusterMonitor peers) {
  private static final Duration MAJORITY_PERIOD = Duration.ofSeconds(1);

  /** Runs until interrupted. */
  public void runUpdates() throws InterruptedException {
    long majorityDueNanos = System.nanoTime();
    while (true) {
      Thread.sleep(Subtree.HEARTBEAT_PERIOD);
      long peerLogId = peers.getLogId();
      long peerPosition = peers.getHeadPosition();
      long logId = status.store.getLogId();
      if (!status.store.isReady()) {
        continue;
      }
      if (peerLogId == logId) {
        status.lagTracker.recordHead(peerPosition);
      }
      if (System.nanoTime() - majorityDueNanos >= 0) {
        majorityDueNanos = System.nanoTime() + MAJORITY_PERIOD.toNanos();
        updateMajority(logId);
      }
    }
  }

  private void updateMajority(long logId) {
    Map<String, Site> sites = new HashMap<>();
    for (Site site : Iterables.concat(subtree.getHeartbeatSites(), peers.listSites())) {
      sites.merge(
          site.getName(),
          site,
          (first, second) -> ClusterMonitor.isAnswering(first) ? first : second);
    }
    // Relays can report false positions, but must not make a current node stale.
    long headPosition = Math.max(status.lagTracker.getHeadPosition(), status.getPosition());
    status.majority.recordPosition(
        Math.min(headPosition, MajorityProgress.computePosition(sites.values(), logId)));
  }
}
