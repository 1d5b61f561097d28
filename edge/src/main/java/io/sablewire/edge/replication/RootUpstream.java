package io.sablewire.edge.replication;

import com.google.common.net.HostAndPort;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.edge.transfer.CheckpointPeer;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.ClusterMonitor;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.StoreUnavailableException;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.UnfilledPartitions;
import io.sablewire.store.proto.StoreRpc.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a root does with the edge log, wherever that is stored: it checks that the log continues its
 * replica, restarts a lost one, and takes frames and checkpoints from its peers.
 */
abstract class RootUpstream implements Upstream {
  private static final Logger LOG = LoggerFactory.getLogger(RootUpstream.class);
  private static final byte[] EMPTY_FRAME = Frames.encodeFrame(new byte[0]);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private static final int MAX_FAILED_PEER_READS = 3;

  /** A root reads a peer once the log has been silent for this long. */
  static final Duration STALL_TIMEOUT = Timeouts.scaleMillis(300);

  /** Children leave a root that has read its peers this long. A leader's failover is shorter. */
  static final Duration CUT_OFF_TIMEOUT = Timeouts.scaleMillis(5000);

  /** An empty node prefers a checkpoint to replaying more records than this. */
  static final long MAX_REPLAY_RECORDS = 20_000;

  /** The bytes that follow {@code offset} records of the log. They need not be a frame. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record RawRecord(long offset, byte @Nullable [] value) {}

  final EdgeLogWriter writer;
  final ClusterMonitor peers;
  final NodeStatus status;
  final EdgeMetrics metrics;
  private final List<HostAndPort> peerAddresses;
  // Set from the detection of a loss until the replica follows a later log.
  private @Nullable LogRestarter restarter;
  private int failedPeerReadCount;

  RootUpstream(
      EdgeLogWriter writer,
      ClusterMonitor peers,
      List<HostAndPort> peerAddresses,
      NodeStatus status,
      EdgeMetrics metrics) {
    this.writer = writer;
    this.peers = peers;
    this.peerAddresses = List.copyOf(peerAddresses);
    this.status = status;
    this.metrics = metrics;
  }

  /** Like {@link #poll}, while the log has no known loss. */
  abstract Poll readLog(LogCursor cursor) throws InterruptedException;

  abstract LogBounds readBounds() throws InterruptedException;

  /** Returns some committed records from {@code offset} on; none if they are unavailable. */
  abstract List<RawRecord> readRecords(long offset);

  /** Makes the next {@link #readLog} find its cursor in the log again. */
  void forgetCursor() {}

  @Override
  public Poll poll(LogCursor cursor) throws InterruptedException {
    long logId = status.store.getLogId();
    long peerLogId = peers.getLogId();
    long peerPosition = peers.getHeadPosition();
    if (peerLogId == logId && cursor.position() > 0) {
      status.lagTracker.recordHead(peerPosition);
    } else if (peerLogId > logId && cursor.position() >= peerPosition) {
      // This replica has passed the beginning of the later log without reading it.
      status.recordLoss(logId, cursor.position());
    }
    try {
      if (status.getLostPosition(logId) > 0) {
        return leaveLostLog(cursor, logId);
      }
      restarter = null;
      return readLog(cursor);
    } catch (StoreUnavailableException e) {
      return retryLater("Cannot read the edge log: " + e.getMessage());
    }
  }

  /** Takes the checkpoint of a node that follows a later log, or else restarts the log. */
  private Poll leaveLostLog(LogCursor cursor, long logId) throws InterruptedException {
    forgetCursor();
    Optional<Poll> checkpoint = findCheckpoint(site -> site.getLogId() > logId);
    if (checkpoint.isPresent()) {
      restarter = null;
      return checkpoint.get();
    }
    if (restarter == null) {
      restarter =
          new LogRestarter(
              this,
              logId,
              cursor.position(),
              Math.max(status.getLostPosition(logId), status.lagTracker.getHeadPosition()));
    }
    return restarter.runStep(Math.max(peers.getLogId(), status.minLogId));
  }

  final List<byte[]> readPeerFrames(LogCursor cursor) {
    return peers
        .findHealthyChannel()
        .map(peer -> PeerFrames.readFrames(peer, cursor))
        .orElse(List.of());
  }

  /** Returns whether a node that serves, below another root, is ahead of this one. */
  final boolean isBehindPeers() {
    return peers.listSites().stream()
        .anyMatch(site -> ClusterMonitor.isAnswering(site) && isAhead(site));
  }

  private boolean isAhead(Site site) {
    long logId = status.store.getLogId();
    return site.getLogId() > logId
        || (site.getLogId() == logId && site.getPosition() > status.getPosition());
  }

  /** Catches up without the log: by frames if a peer retains them, and else by a checkpoint. */
  final Poll copyFromPeers(LogCursor cursor) throws InterruptedException {
    List<byte[]> frames = cursor.position() == 0 ? List.of() : readPeerFrames(cursor);
    if (!frames.isEmpty()) {
      failedPeerReadCount = 0;
      return new Poll(frames, null);
    }
    if (cursor.position() > 0 && ++failedPeerReadCount < MAX_FAILED_PEER_READS) {
      return retryLater("No other root returns the frames after position=" + cursor.position());
    }
    failedPeerReadCount = 0;
    return findCheckpoint(this::isAhead).orElse(Poll.EMPTY);
  }

  /** Returns null if the replica should continue with the log's record at {@code position}. */
  final @Nullable Poll findCheckpointIfNeeded(long position, LogBounds bounds)
      throws InterruptedException {
    long startOffset = bounds.startOffset();
    if (position < startOffset || (position == 0 && bounds.endOffset() > MAX_REPLAY_RECORDS)) {
      Optional<Poll> checkpoint =
          findCheckpoint(
              site ->
                  site.getLogId() >= status.store.getLogId()
                      && site.getPosition() >= Math.max(startOffset, 1));
      if (checkpoint.isPresent()) {
        forgetCursor();
        return checkpoint.get();
      }
    }
    if (position < startOffset) {
      return retryLater(
          ("The replica has position=%d, the edge log starts at position=%d, and no node below"
                  + " --peers can provide a checkpoint")
              .formatted(position, startOffset));
    }
    return null;
  }

  private Optional<Poll> findCheckpoint(Predicate<Site> isSuitable) {
    List<Site> sites = new ArrayList<>(peers.listSites());
    Collections.shuffle(sites);
    return sites.stream()
        .filter(site -> ClusterMonitor.isAnswering(site) && isSuitable.test(site))
        .min(Comparator.comparing(site -> !site.getParent().isEmpty()))
        .map(site -> HostAndPort.fromString(site.getAddress()))
        .map(address -> new Poll(List.of(), new CheckpointPeer(address, 0)));
  }

  /**
   * Returns the frames after {@code start}, up to a restart frame. If {@code records} begins with
   * the last applied one, that shows whether this is still the same log.
   */
  final Poll convertRecords(LogCursor start, List<RawRecord> records) {
    List<byte[]> frames = new ArrayList<>();
    LogCursor cursor = start;
    for (RawRecord record : records) {
      byte[] frame = record.value();
      if (frame == null || !Frames.isIntact(frame)) {
        if (record.offset() >= cursor.position()) {
          LOG.warn("The record at offset={} is not a frame; skipping it", record.offset());
          metrics.batches.labelValues("malformed").inc();
        }
        frame = EMPTY_FRAME;
      }
      if (record.offset() == 0
          && cursor.position() == 0
          && !UnfilledPartitions.isValidFirstFrame(frame)) {
        return reportLoss(1);
      }
      long restartLogId = Frames.getRestartLogId(frame);
      if (restartLogId != 0) {
        // Only roots read restart frames. One that begins no later log has no effect.
        frame = Frames.encodePaddingFrame(restartLogId);
      }
      if (record.offset() < cursor.position()) {
        if (Frames.getChecksum(frame) != cursor.frameChecksum()) {
          return reportLoss(cursor.position());
        }
        continue;
      }
      if (restartLogId > status.store.getLogId()) {
        // The preceding frames are applied first, because the first of a log sets its id.
        return frames.isEmpty()
            ? Poll.createRestart(restartLogId, record.offset() + 1)
            : new Poll(frames, null);
      }
      // Transaction markers of a foreign Kafka producer leave gaps in the offsets.
      while (cursor.position() <= record.offset()) {
        frames.add(cursor.position() == record.offset() ? frame : EMPTY_FRAME);
        cursor = cursor.advance(frames.getLast());
      }
    }
    return new Poll(frames, null);
  }

  final Poll reportLoss(long position) {
    status.recordLoss(status.store.getLogId(), position);
    return Poll.EMPTY;
  }

  final Poll retryLater(String problem) throws InterruptedException {
    LOG.warn("{}", problem);
    forgetCursor();
    Thread.sleep(RETRY_DELAY);
    return Poll.EMPTY;
  }

  @Override
  public final CompletableFuture<Long> appendBarrier() {
    return new RootAnnouncer(status, writer).appendAnnouncement();
  }

  @Override
  public final List<HostAndPort> listRootAddresses() {
    return peerAddresses;
  }

  @Override
  public final List<Site> listPeerSites() {
    return peers.listSites();
  }
}
