package io.sablewire.edge.replication;

import io.sablewire.core.model.Partitions;
import io.sablewire.store.proto.StoreRpc.AuditReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Lets a root win a tie of digests only once the auditors have compared each root with the database
 * since the first tie. Until then it may be the damaged node, which the others would copy.
 * Thread-safe.
 */
public final class TieBreaker {
  private static final int MAX_ROUND_COUNT = 8;

  // By logical partition, the position at which the last complete audit began.
  private final long[] auditPositions = new long[Partitions.COUNT];
  private long logId;
  // The position of the first tie, and then the end of each successive audit of all partitions.
  // Empty if no tie is open.
  private final List<Long> roundPositions = new ArrayList<>();
  private boolean hasTieInPass;

  /** {@code position} is the root's own, which includes the audit's repairs. */
  public synchronized void recordAudit(AuditReport report, long position) {
    followLog(report.getLogId());
    for (int partition : report.getPartitionsList()) {
      if (report.getLogId() == logId && partition >= 0 && partition < Partitions.COUNT) {
        auditPositions[partition] = Math.max(auditPositions[partition], report.getStartPosition());
      }
    }
    if (!roundPositions.isEmpty()
        && roundPositions.size() <= MAX_ROUND_COUNT
        && Arrays.stream(auditPositions).allMatch(start -> start >= roundPositions.getLast())) {
      roundPositions.add(position);
      Arrays.fill(auditPositions, 0);
    }
  }

  /**
   * Returns whether a root wins the tie at {@code position} of the log {@code tieLogId}. Successive
   * audits prefer each of the {@code rootCount} answering roots in turn.
   */
  synchronized boolean resolveTie(long tieLogId, long position, int rootCount) {
    followLog(tieLogId);
    hasTieInPass = true;
    if (roundPositions.isEmpty()) {
      roundPositions.add(position);
    }
    int roundCount = Math.min(rootCount, MAX_ROUND_COUNT);
    // A digest from before the end of an audit can hold damage that the audit has repaired.
    return tieLogId == logId
        && roundPositions.size() > roundCount
        && position > roundPositions.get(roundCount);
  }

  /** Ends a pass of digests over the store. After one without a tie, earlier audits are void. */
  synchronized void finishPass() {
    if (!hasTieInPass) {
      roundPositions.clear();
    }
    hasTieInPass = false;
  }

  private void followLog(long newLogId) {
    if (newLogId > logId) {
      logId = newLogId;
      roundPositions.clear();
      Arrays.fill(auditPositions, 0);
    }
  }
}
