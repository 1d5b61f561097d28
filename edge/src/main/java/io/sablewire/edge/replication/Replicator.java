package io.sablewire.edge.replication;

import com.google.common.base.Stopwatch;
import io.sablewire.edge.replica.AppliedCommit;
import io.sablewire.edge.replica.EdgeStore;
import io.sablewire.edge.replica.FrameCache;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.edge.replica.ReplicaException;
import io.sablewire.edge.transfer.CheckpointInstaller;
import io.sablewire.edge.transfer.CheckpointPeer;
import io.sablewire.runtime.Backoff;
import io.sablewire.runtime.ThreadPriority;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.format.Frames;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replication thread: it receives frames, forwards them, applies them and repairs the replica.
 */
public final class Replicator {
  private static final Logger LOG = LoggerFactory.getLogger(Replicator.class);

  /** Lets the running clients and relays of a restarted root reconnect and report their heads. */
  private static final Duration HEAD_REPORT_TIME = Timeouts.scaleMillis(1500);

  private final Stopwatch uptime = Stopwatch.createStarted();
  private final Upstream upstream;
  private final NodeStatus status;
  private final EdgeStore store;
  private final FrameCache frameCache;
  private final Subtree subtree;
  private final ReportedHeads reportedHeads;
  private final CheckpointInstaller installer;
  private final StartupGate gate;
  private final DigestChecker digestChecker;
  private final EdgeMetrics metrics;
  private final Backoff backoff = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(2));
  private final ImageBarrier imageBarrier = new ImageBarrier();
  private long applyStartNanos;
  // Null while the replica serves.
  private @Nullable StartupBarrier barrier;

  public Replicator(
      Upstream upstream,
      NodeStatus status,
      FrameCache frameCache,
      Subtree subtree,
      ReportedHeads reportedHeads,
      CheckpointInstaller installer,
      StartupGate gate,
      EdgeMetrics metrics) {
    this.upstream = upstream;
    this.status = status;
    this.store = status.store;
    this.frameCache = frameCache;
    this.subtree = subtree;
    this.reportedHeads = reportedHeads;
    this.installer = installer;
    this.gate = gate;
    this.metrics = metrics;
    digestChecker = new DigestChecker(status, metrics);
    store.setLogChangeListener(this::forgetLog);
    requireNewBarrier(StartupBarrier.CURRENT_TIME_AFTER_REPLAY);
  }

  /** Replicates until interrupted. */
  public void runReplication() throws InterruptedException {
    // Like the DNS threads, which would otherwise delay every change on a busy node.
    ThreadPriority.tryRaiseCurrentThread();
    while (!Thread.interrupted()) {
      try {
        replicateFrames();
      } catch (ReplicaException e) {
        recoverReplica(e);
        subtree.publishChange();
        backoff.sleep();
      }
    }
  }

  private void replicateFrames() throws InterruptedException {
    store.ensureOpen();
    frameCache.ensureOpen();
    LogCursor cursor = store.getCursor();
    Upstream.Poll poll = upstream.poll(cursor);
    if (poll.checkpointSource() != null) {
      installCheckpoint(poll.checkpointSource());
      return;
    }
    if (poll.restart() != null) {
      LOG.warn(
          "The edge log restarts with logId={} at position={}",
          poll.restart().logId(),
          poll.restart().cursor().position());
      requireNewBarrier(StartupBarrier.CURRENT_TIME_AFTER_REPLAY);
      store.restartLog(poll.restart().logId(), poll.restart().cursor());
      subtree.publishChange();
      return;
    }
    if (!poll.frames().isEmpty()) {
      if (store.isReady()) {
        gate.raiseBound(
            AppliedPosition.newBuilder()
                .setLogId(store.getLogId())
                .setPosition(cursor.position() + poll.frames().size())
                .setFrameChecksum(Frames.getChecksum(poll.frames().getLast().bytes()))
                .build());
      }
      applyStartNanos = System.nanoTime();
      // Children get the frames once they have verdicts, before this node has written them.
      store.applyFrames(poll.frames(), frameCache, this::handleAppliedCommit);
      backoff.reset();
    }
    if (barrier != null
        && hasAllServedRecords(barrier)
        && gate.tryRaiseBound(store.getAppliedPosition())
        && imageBarrier.checkReady(
            store.getImageStatus().incompleteDomains().size(), System.nanoTime())) {
      LOG.info(
          "Serving at position={} {}",
          store.getCursor().position(),
          barrier.hasPassed() ? "after a barrier" : "without the origin");
      barrier = null;
      gate.reset();
      store.startServing();
      subtree.publishChange();
      installer.deleteDownloads();
    }
    store.releasePreviousReplica();
  }

  /** The proof is a barrier, or while the origin is away the node's served bound. */
  private boolean hasAllServedRecords(StartupBarrier pending) {
    boolean hasPassed = pending.checkReady(store.getCursor().position(), status.isLagging());
    if (status.isRoot() && uptime.elapsed().compareTo(HEAD_REPORT_TIME) <= 0) {
      return false;
    }
    // A barrier follows all that the node has served only if the log has lost nothing.
    boolean hasReportedHeads = reportedHeads.compareHeads() == null;
    if (status.getLostPosition(store.getLogId()) > 0) {
      return false;
    }
    if (!pending.isLogUnavailable(status.hasHealthyParent())) {
      gate.clearWaitReason();
      return hasPassed && hasReportedHeads;
    }
    if (!upstream.hasCaughtUpWithPeers()) {
      gate.recordCatchUp();
      return false;
    }
    return gate.checkProof(store.getAppliedPosition(), store.isAheadOfCursor());
  }

  /** Drops everything that refers to positions of the replica's log. */
  private void forgetLog() {
    frameCache.deleteFrames();
    status.forgetPositions();
  }

  private void requireNewBarrier(Duration minCurrentTime) {
    gate.reset();
    barrier = new StartupBarrier(minCurrentTime, upstream::appendBarrier, System::nanoTime);
  }

  private void handleAppliedCommit(AppliedCommit applied) {
    subtree.publishChange();
    metrics.recordCommit(applied, applyStartNanos);
    applyStartNanos = System.nanoTime();
    status.recordBuilds(applied.newBuilds());
    digestChecker.handleRecord(applied.record());
    // A replay could bring back a retired root.
    if (status.isRoot() && store.isReady()) {
      RootAnnouncer.listRoots(applied.record()).forEach(subtree::rememberSite);
    }
  }

  private void installCheckpoint(CheckpointPeer source) throws InterruptedException {
    if (installer.tryInstallCheckpoint(source)) {
      metrics.installedCheckpoints.inc();
    } else {
      backoff.sleep();
    }
    if (!store.isReady()) {
      requireNewBarrier(StartupBarrier.CURRENT_TIME_AFTER_CHECKPOINT);
    }
  }

  private void recoverReplica(ReplicaException failure) {
    // Under an exhausted quota or on a read-only disk, a closed replica could not be opened again.
    boolean mustStayOpen =
        failure.getKind() == ReplicaException.Kind.OTHER
            && store.isReady()
            && !store.isDiskWritable();
    switch (mustStayOpen ? ReplicaException.Kind.DISK_FULL : failure.getKind()) {
      case CORRUPTION -> {
        LOG.error("Discarding the replica to bootstrap again: {}", failure.getMessage());
        metrics.quarantines.inc();
        requireNewBarrier(StartupBarrier.CURRENT_TIME_AFTER_REPLAY);
        store.discardReplica();
        forgetLog();
      }
      case OTHER -> {
        LOG.error("Reopening the replica: {}", failure.getMessage());
        requireNewBarrier(StartupBarrier.CURRENT_TIME_AFTER_REPLAY);
        store.closeReplica();
        frameCache.close();
      }
      case DISK_FULL, UNSUPPORTED_FORMAT -> LOG.error("Retrying: {}", failure.getMessage());
    }
  }
}
