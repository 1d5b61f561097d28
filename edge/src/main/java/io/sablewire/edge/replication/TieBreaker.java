package io.sablewire.edge.replication;

import io.sablewire.core.model.Partitions;
import io.sablewire.store.proto.StoreRpc.AuditReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;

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
  private long verdictPosition;
  private int verdictCount;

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
   * Returns the index of the root that wins the tie at {@code position} of the log {@code
   * tieLogId}, if there has been an audit for each of {@code rootCount} roots since the first tie
   * or the last verdict. The roots win in turn: a loser that differs again after replaying the log
   * was the intact one.
   */
  synchronized OptionalInt resolveTie(long tieLogId, long position, int rootCount) {
    followLog(tieLogId);
    hasTieInPass = true;
    if (roundPositions.isEmpty()) {
      roundPositions.add(position);
    }
    int roundCount = Math.min(rootCount, MAX_ROUND_COUNT);
    // A digest from before the end of an audit can hold damage that the audit has repaired.
    if (tieLogId == logId
        && roundPositions.size() > roundCount
        && position > roundPositions.get(roundCount)) {
      verdictPosition = position;
      verdictCount++;
      roundPositions.clear();
      roundPositions.add(position);
    }
    return position == verdictPosition
        ? OptionalInt.of((verdictCount - 1) % rootCount)
        : OptionalInt.empty();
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
      verdictPosition = 0;
      roundPositions.clear();
      Arrays.fill(auditPositions, 0);
    }
  }
}
