package io.sablewire.edge.replication;

import io.sablewire.core.model.Partitions;
import io.sablewire.store.proto.StoreRpc.AuditReport;
import java.util.Arrays;

/**
 * Lets a lone root win a tie of digests only once the auditors have compared it with the database
 * since the first tie. Until then it may be the damaged node, which its relay would copy.
 * Thread-safe.
 */
public final class TieBreaker {
  // By logical partition, the position at which the last complete audit began.
  private final long[] auditPositions = new long[Partitions.COUNT];
  private long logId;
  // 0 if no tie is open.
  private long firstTiePosition;
  // The position at which the last audit since that tie was reported; 0 until all have been.
  private long auditEndPosition;
  private boolean hasTieInPass;

  /** {@code position} is the root's own, which includes the audit's repairs. */
  public synchronized void recordAudit(AuditReport report, long position) {
    followLog(report.getLogId());
    for (int partition : report.getPartitionsList()) {
      if (report.getLogId() == logId && partition >= 0 && partition < Partitions.COUNT) {
        auditPositions[partition] = Math.max(auditPositions[partition], report.getStartPosition());
      }
    }
    if (firstTiePosition > 0
        && auditEndPosition == 0
        && Arrays.stream(auditPositions).allMatch(audited -> audited >= firstTiePosition)) {
      auditEndPosition = position;
    }
  }

  /** Returns whether the root wins the tie at {@code position} of the log {@code tieLogId}. */
  synchronized boolean resolveTie(long tieLogId, long position) {
    followLog(tieLogId);
    hasTieInPass = true;
    if (firstTiePosition == 0) {
      firstTiePosition = position;
    }
    // A digest from before the end of an audit can hold damage that the audit has repaired.
    return tieLogId == logId && auditEndPosition > 0 && position > auditEndPosition;
  }

  /** Ends a pass of digests over the store. After one without a tie, earlier audits are void. */
  synchronized void finishPass() {
    if (!hasTieInPass) {
      closeTie();
    }
    hasTieInPass = false;
  }

  private void followLog(long newLogId) {
    if (newLogId > logId) {
      logId = newLogId;
      closeTie();
      Arrays.fill(auditPositions, 0);
    }
  }

  private void closeTie() {
    firstTiePosition = 0;
    auditEndPosition = 0;
  }
}
