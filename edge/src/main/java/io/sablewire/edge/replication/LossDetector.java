package io.sablewire.edge.replication;

import io.sablewire.store.ClusterMonitor;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.StoreUnavailableException;
import io.sablewire.store.format.LogIdentity;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.util.Collection;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out on a root that nodes have applied records that the edge log has lost. */
public record LossDetector(
    NodeStatus status,
    Subtree subtree,
    ClusterMonitor peers,
    ReportedHeads reportedHeads,
    EdgeLogWriter writer) {
  private static final Logger LOG = LoggerFactory.getLogger(LossDetector.class);
  private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);

  /** Runs until interrupted. */
  public void runChecks() throws InterruptedException {
    while (true) {
      long logId = status.store.getLogId();
      long lostPosition = findMaximum(subtree.listSites(), logId, Site::getLostPosition);
      if (lostPosition > 0) {
        status.recordLoss(logId, lostPosition);
      }
      long appliedPosition =
          Math.max(
              findMaximum(subtree.listSites(), logId, Site::getPosition),
              findMaximum(peers.listSites(), logId, Site::getPosition));
      AppliedPosition head = reportedHeads.compareHeads();
      Thread.sleep(CHECK_PERIOD);
      try {
        if (head != null) {
          checkHead(head);
        }
        if (status.store.isReady()
            && appliedPosition > status.getPosition()
            && LogBounds.confirmLoss(writer, appliedPosition)) {
          status.recordLoss(logId, appliedPosition);
        }
      } catch (StoreUnavailableException e) {
        LOG.warn("Cannot compare the applied positions with the edge log: {}", e.getMessage());
      }
    }
  }

  private void checkHead(AppliedPosition head) throws InterruptedException {
    if (LogIdentity.POSITION_ORDER.compare(status.store.getAppliedPosition(), head) >= 0) {
      return;
    }
    long barrierPosition = LogBounds.awaitAppend(writer.appendBarrier());
    status.store.awaitPosition(barrierPosition, LogBounds.READ_TIMEOUT).join();
    AppliedPosition applied = status.store.getAppliedPosition();
    if (applied.getLogId() == head.getLogId() && barrierPosition <= head.getPosition()) {
      status.recordLoss(head.getLogId(), head.getPosition());
    } else if (applied.getLogId() < head.getLogId() && applied.getPosition() >= barrierPosition) {
      // The log has lost its restart frame, or got its id from a clock that is behind.
      status.minLogId = head.getLogId();
      status.recordLoss(applied.getLogId(), applied.getPosition());
    }
  }

  private static long findMaximum(Collection<Site> sites, long logId, ToLongFunction<Site> field) {
    return sites.stream().filter(site -> site.getLogId() == logId).mapToLong(field).max().orElse(0);
  }
}
