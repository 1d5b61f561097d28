package io.sablewire.edge.replication;

import com.google.protobuf.ByteString;
import io.sablewire.store.StoreUnavailableException;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.LogIdentity;
import io.sablewire.store.proto.StoreRpc.LogEntry;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restarts an edge log that has lost applied records, or finds the restart frame of another root.
 * Padding precedes that frame, so that positions keep rising for running builders and API nodes
 * (journal/log-restart.md). One instance handles one loss, on the replication thread.
 */
final class LogRestarter {
  private static final Logger LOG = LoggerFactory.getLogger(LogRestarter.class);

  /** Covers lost positions that a client has seen and this root has not: 30 s of appends. */
  private static final int MARGIN_RECORDS = 10_000;

  private static final int RECORDS_PER_APPEND = 20_000;

  /** About 300 MB on each broker. */
  private static final long MAX_PADDING_RECORDS = 10_000_000;

  private final RootUpstream log;
  private final long lostLogId;
  private final long minRestartOffset;

  // The records from the replica's position up to this offset hold no restart frame.
  private long scannedOffset;

  LogRestarter(RootUpstream log, long lostLogId, long replicaPosition, long lostPosition) {
    this.log = log;
    this.lostLogId = lostLogId;
    scannedOffset = replicaPosition;
    minRestartOffset = Math.max(replicaPosition, lostPosition) + MARGIN_RECORDS;
    LOG.error(
        "The edge log with logId={} has lost records up to position={}; the store will be filled again",
        lostLogId,
        lostPosition);
  }

  /**
   * Reads or appends some records, and returns the restart once the log has one.
   *
   * @param knownLogId the highest log id that another root has reported
   * @throws RuntimeException if the log is unavailable, after which the step may be repeated
   */
  Upstream.Poll runStep(long knownLogId) throws InterruptedException {
    LogBounds bounds = log.readBounds();
    scannedOffset = Math.max(scannedOffset, bounds.startOffset());
    while (scannedOffset < bounds.endOffset()) {
      List<RootUpstream.RawRecord> records = log.readRecords(scannedOffset);
      if (records.isEmpty()) {
        throw new StoreUnavailableException("No record arrived at offset=" + scannedOffset, null);
      }
      for (RootUpstream.RawRecord record : records) {
        byte[] frame = record.value();
        if (frame != null && Frames.isIntact(frame) && Frames.getRestartLogId(frame) > lostLogId) {
          return Upstream.Poll.createRestart(Frames.getRestartLogId(frame), record.offset() + 1);
        }
        scannedOffset = record.offset() + 1;
      }
    }
    long paddingCount = minRestartOffset - bounds.endOffset();
    if (paddingCount > MAX_PADDING_RECORDS) {
      throw new StoreUnavailableException(
          "It lacks recordCount=%d, above maxPaddingRecords=%d: follow 'Lost edge log' in docs/recovery.md"
              .formatted(paddingCount, MAX_PADDING_RECORDS),
          null);
    }
    long logId = LogIdentity.createLogId(Math.max(lostLogId, knownLogId));
    appendFrames(
        paddingCount > 0 ? Frames.encodePaddingFrame(logId) : Frames.encodeRestartFrame(logId),
        Math.clamp(paddingCount, 1, RECORDS_PER_APPEND));
    return Upstream.Poll.EMPTY;
  }

  private void appendFrames(byte[] frame, int count) throws InterruptedException {
    LogEntry entry =
        LogEntry.newBuilder()
            .setFrame(ByteString.copyFrom(frame))
            .setFramePayloadBytes(Frames.getPayloadBytes(frame))
            .build();
    LogBounds.awaitAppend(log.writer.appendEntries(Collections.nCopies(count, entry)));
  }
}
