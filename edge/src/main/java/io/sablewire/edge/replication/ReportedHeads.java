package io.sablewire.edge.replication;

import io.sablewire.edge.replica.FrameCache;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.LogIdentity;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The positions that a root's clients and peers have seen on any root, until this root has compared
 * them with its log. They reveal lost records that no edge node still holds. Thread-safe.
 */
public final class ReportedHeads {
  private static final int MAX_HEAD_COUNT = 1024;

  private final NodeStatus status;
  private final FrameCache frames;
  private final NavigableSet<AppliedPosition> heads =
      new TreeSet<>(LogIdentity.POSITION_ORDER.thenComparingInt(AppliedPosition::getFrameChecksum));

  public ReportedHeads(NodeStatus status, FrameCache frames) {
    this.status = status;
    this.frames = frames;
  }

  /** Has no effect on a relay. */
  public synchronized void addHead(AppliedPosition head) {
    if (status.isRoot()
        && head.getPosition() > 0
        && heads.add(head)
        && heads.size() > MAX_HEAD_COUNT) {
      heads.removeFirst();
    }
  }

  /** Returns whether the replica has applied {@code head}, and its log has no known loss. */
  public synchronized boolean confirmHead(AppliedPosition head) {
    AppliedPosition applied = status.store.getAppliedPosition();
    addHead(head);
    var _ = compareHeads();
    return LogIdentity.POSITION_ORDER.compare(head, applied) <= 0
        && status.getLostPosition(applied.getLogId()) == 0;
  }

  /**
   * Compares the heads that the replica has reached with its frames, and records a loss if one
   * differs. Returns the highest other head, or null if there is none.
   */
  synchronized @Nullable AppliedPosition compareHeads() {
    AppliedPosition applied = status.store.getAppliedPosition();
    while (!heads.isEmpty() && LogIdentity.POSITION_ORDER.compare(heads.first(), applied) <= 0) {
      AppliedPosition head = heads.removeFirst();
      if (head.getLogId() < applied.getLogId() && status.store.isFillingFirstLog()) {
        // The log is not the first after all. Only a restart frame makes its sequences rise.
        status.recordLoss(applied.getLogId(), applied.getPosition());
      }
      byte[] frame =
          head.getLogId() == applied.getLogId() ? frames.findFrame(head.getPosition()) : null;
      if (frame != null && Frames.getChecksum(frame) != head.getFrameChecksum()) {
        status.recordLoss(head.getLogId(), head.getPosition());
      }
    }
    return heads.isEmpty() ? null : heads.last();
  }
}
