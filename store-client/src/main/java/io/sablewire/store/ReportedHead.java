package io.sablewire.store;

import com.google.common.base.Ticker;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import io.sablewire.store.proto.StoreRpc.Report;
import java.time.Duration;

/** The newest log that a root has reported, and its highest position. Not thread-safe. */
final class ReportedHead {
  private final LagTracker lagTracker;
  private long logId;
  private AppliedPosition checkedHead = AppliedPosition.getDefaultInstance();

  ReportedHead(Ticker ticker) {
    lagTracker = new LagTracker(ticker);
  }

  void recordReport(Report report) {
    if (report.getLogId() > logId) {
      logId = report.getLogId();
      lagTracker.clear();
    }
    if (report.getLogId() == logId) {
      lagTracker.recordHead(report.getPosition());
      if (report.hasFrameChecksum()
          && (checkedHead.getLogId() < logId || checkedHead.getPosition() < report.getPosition())) {
        checkedHead =
            AppliedPosition.newBuilder()
                .setLogId(logId)
                .setPosition(report.getPosition())
                .setFrameChecksum(report.getFrameChecksum())
                .build();
      }
    }
  }

  long getLogId() {
    return logId;
  }

  long getPosition() {
    return lagTracker.getHeadPosition();
  }

  /**
   * Returns the highest position that was reported with a frame checksum, which roots can check.
   */
  AppliedPosition getCheckedHead() {
    return checkedHead;
  }

  Duration getLag(long position) {
    return lagTracker.getLag(position);
  }
}
