package io.sablewire.edge.replication;

import com.google.protobuf.ByteString;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.LogIdentity;
import io.sablewire.store.proto.StoreRpc.LogEntry;
import java.util.Collections;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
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

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final EdgeLogWriter writer;
  private final long lostLogId;
  private final long minRestartOffset;

  // The records from the replica's position up to this offset hold no restart frame.
  private long scannedOffset;

  LogRestarter(
      KafkaConsumer<byte[], byte[]> consumer,
      EdgeLogWriter writer,
      long lostLogId,
      long replicaPosition,
      long lostPosition) {
    this.consumer = consumer;
    this.writer = writer;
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
   * @throws KafkaException if the step fails, after which it may be repeated
   */
  Upstream.Poll runStep(long knownLogId) throws InterruptedException {
    LogBounds bounds = LogBounds.read(consumer);
    scannedOffset = Math.max(scannedOffset, bounds.startOffset());
    if (scannedOffset < bounds.endOffset()) {
      consumer.seek(LogBounds.PARTITION, scannedOffset);
    }
    while (scannedOffset < bounds.endOffset()) {
      ConsumerRecords<byte[], byte[]> records = consumer.poll(LogBounds.READ_TIMEOUT);
      if (records.isEmpty()) {
        throw new KafkaException("No record arrived at offset=" + scannedOffset);
      }
      for (ConsumerRecord<byte[], byte[]> record : records) {
        byte[] frame = record.value();
        if (frame != null && Frames.isIntact(frame) && Frames.getRestartLogId(frame) > lostLogId) {
          return Upstream.Poll.createRestart(Frames.getRestartLogId(frame), record.offset() + 1);
        }
        scannedOffset = record.offset() + 1;
      }
    }
    long paddingCount = minRestartOffset - bounds.endOffset();
    if (paddingCount > MAX_PADDING_RECORDS) {
      throw new KafkaException(
          "It lacks recordCount=%d, above maxPaddingRecords=%d: follow 'Lost edge log' in docs/recovery.md"
              .formatted(paddingCount, MAX_PADDING_RECORDS));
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
    LogBounds.awaitAppend(writer.appendEntries(Collections.nCopies(count, entry)));
  }
}
