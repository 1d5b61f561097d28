package io.sablewire.launcher.node;

import io.sablewire.runtime.DamagedBatches;
import io.sablewire.runtime.KafkaOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.storage.internals.log.FetchDataInfo;
import org.apache.kafka.storage.internals.log.LocalLog;

/**
 * Checks the fields of stored batches that Kafka's checksum does not cover: the base offset, the
 * length and the magic byte. With a wrong offset, consumers would skip records and followers would
 * copy the gap. Public for {@link KafkaPatches}. See journal/damaged-batch-headers.md.
 */
public final class BatchHeaders {
  private static final int LAST_OFFSET_DELTA_POSITION = 23;
  private static final int CHECKED_BYTES = LAST_OFFSET_DELTA_POSITION + Integer.BYTES;
  private static final Duration MOVE_INTERVAL = Duration.ofMillis(500);
  private static final Set<TopicPartition> DAMAGED_PARTITIONS = ConcurrentHashMap.newKeySet();

  private BatchHeaders() {}

  /**
   * Returns {@code result}, which {@code log} has read from {@code startOffset}, if it is intact.
   */
  public static FetchDataInfo checkRead(FetchDataInfo result, LocalLog log, long startOffset)
      throws IOException {
    // The metadata log has no leader that an admin client could move.
    if (!log.topicPartition().equals(Topic.CLUSTER_METADATA_TOPIC_PARTITION)
        && !isIntact(result, log, startOffset)) {
      DAMAGED_PARTITIONS.add(log.topicPartition());
      throw new CorruptRecordException(
          "A batch header of partition=%s is damaged at or after offset=%d"
              .formatted(log.topicPartition(), startOffset));
    }
    return result;
  }

  private static boolean isIntact(FetchDataInfo result, LocalLog log, long startOffset)
      throws IOException {
    boolean allowsGaps = log.config().compact;
    if (!(result.records instanceof FileRecords records)) {
      // A length that exceeds the segment hides the batches from there to its end.
      return result.fetchOffsetMetadata.messageOffset <= startOffset
          || (allowsGaps && log.segments().activeSegment().size() == 0);
    }
    ByteBuffer header = ByteBuffer.allocate(CHECKED_BYTES);
    long nextOffset = startOffset;
    for (long position = 0; position + CHECKED_BYTES <= records.sizeInBytes(); ) {
      records.readInto(header.clear(), (int) position);
      if (header.remaining() < CHECKED_BYTES) {
        // The segment has been truncated since the read.
        return true;
      }
      long baseOffset = header.getLong(Records.OFFSET_OFFSET);
      long endOffset = baseOffset + header.getInt(LAST_OFFSET_DELTA_POSITION) + 1;
      int length = header.getInt(Records.SIZE_OFFSET);
      if (header.get(Records.MAGIC_OFFSET) != RecordBatch.MAGIC_VALUE_V2
          || length < CHECKED_BYTES
          || endOffset > log.logEndOffset()
          || (baseOffset < nextOffset && position > 0)
          || (baseOffset > nextOffset && !allowsGaps)) {
        return false;
      }
      nextOffset = endOffset;
      position += Records.LOG_OVERHEAD + (long) length;
    }
    return true;
  }

  /**
   * Gives up the partitions whose reads fail, because followers and coordinators cannot ask for
   * that.
   */
  static void moveDamagedPartitions(KafkaOptions kafka, int brokerId) {
    try {
      while (true) {
        for (TopicPartition partition : Set.copyOf(DAMAGED_PARTITIONS)) {
          DAMAGED_PARTITIONS.remove(partition);
          DamagedBatches.tryMoveLeadership(kafka, partition, leaderId -> leaderId == brokerId);
        }
        Thread.sleep(MOVE_INTERVAL);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
