package io.sablewire.edge.replication;

import com.google.common.net.HostAndPort;
import io.sablewire.edge.log.CommittedLog;
import io.sablewire.edge.log.RootLog;
import io.sablewire.edge.replica.LogCursor;
import io.sablewire.store.ClusterMonitor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The upstream of a root that is a member of the log. It reads a peer's frames while it has no
 * contact with the leader, or if its own copy of the log starts after its replica.
 */
public final class RootLogUpstream extends RootUpstream {
  private static final int MAX_READ_BYTES = 4 << 20;

  /** A barrier that was requested while the replica had {@code position}. */
  private record LossCheck(long position, CompletableFuture<Long> barrier) {}

  private final CommittedLog log;
  private @Nullable LossCheck lossCheck;

  public RootLogUpstream(
      RootLog rootLog,
      ClusterMonitor peers,
      List<HostAndPort> peerAddresses,
      NodeStatus status,
      EdgeMetrics metrics) {
    super(rootLog.getWriter(), peers, peerAddresses, status, metrics);
    log = rootLog.getCommittedLog();
    metrics.addGauge(
        "log_leader", "1 on the root that leads the edge log.", () -> rootLog.isLeader() ? 1 : 0);
  }

  @Override
  Poll readLog(LogCursor cursor) throws InterruptedException {
    long position = cursor.position();
    Duration age = log.getAge();
    long commitPosition = log.awaitCommit(position, Duration.ZERO);
    boolean isCurrent = age != null && age.compareTo(STALL_TIMEOUT) < 0;
    status.isCutOffFromKafka = age != null && age.compareTo(CUT_OFF_TIMEOUT) > 0;
    if (age != null && commitPosition >= position) {
      status.getDataAge().recordLogEnd(commitPosition, age);
    } else if (isCurrent && confirmLoss(position)) {
      return reportLoss(position);
    }
    boolean needsPeer =
        commitPosition <= position ? !isCurrent : log.findFrame(position + 1) == null;
    if (needsPeer && position > 0) {
      List<byte[]> frames = readPeerFrames(cursor);
      if (!frames.isEmpty()) {
        return new Poll(frames, null);
      }
    }
    commitPosition = log.awaitCommit(position, POLL_TIMEOUT);
    if (commitPosition <= position) {
      return Poll.EMPTY;
    }
    Poll checkpoint =
        findCheckpointIfNeeded(
            position,
            new LogBounds(
                log.findStartPosition(), Math.max(commitPosition, peers.getHeadPosition())));
    if (checkpoint != null) {
      return checkpoint;
    }
    List<RawRecord> records = readRecords(position);
    byte[] lastApplied = log.findFrame(position);
    if (lastApplied != null) {
      records.addFirst(new RawRecord(position - 1, lastApplied));
    }
    status.lagTracker.recordHead(commitPosition);
    return convertRecords(cursor, records);
  }

  /** Like {@link LogBounds#confirmLoss}, over several calls that do not wait. */
  private boolean confirmLoss(long position) {
    LossCheck check = lossCheck;
    if (check == null) {
      lossCheck = new LossCheck(position, writer.appendBarrier());
    } else if (check.barrier().isDone()) {
      lossCheck = null;
      return check.position() == position
          && check.barrier().state() == Future.State.SUCCESS
          && check.barrier().resultNow() <= position;
    }
    return false;
  }

  @Override
  LogBounds readBounds() throws InterruptedException {
    // The commit position can be behind the log until this member has committed a new entry.
    long endOffset = LogBounds.awaitAppend(writer.appendBarrier());
    return new LogBounds(log.findStartPosition(), endOffset);
  }

  @Override
  List<RawRecord> readRecords(long offset) {
    List<RawRecord> records = new ArrayList<>();
    int byteCount = 0;
    while (byteCount < MAX_READ_BYTES) {
      long nextOffset = offset + records.size();
      byte[] frame = log.findFrame(nextOffset + 1);
      if (frame == null) {
        break;
      }
      records.add(new RawRecord(nextOffset, frame));
      byteCount += frame.length + 1;
    }
    return records;
  }

  @Override
  public void close() {}
}
