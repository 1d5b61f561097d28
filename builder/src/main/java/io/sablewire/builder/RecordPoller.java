package io.sablewire.builder;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;

/**
 * Reads the available records up to a limit of decoded bytes. Kafka's own limits count compressed
 * bytes, and a poll decompresses all the records that it returns, so this class makes many small
 * polls. Used by the consumer thread alone.
 */
final class RecordPoller {
  /** The consumer's {@code max.poll.records}. */
  static final int MAX_POLL_RECORDS = 8;

  static final long MAX_ROUND_BYTES = 8 << 20;
  private static final int MAX_ROUND_RECORDS = 5000;

  @FunctionalInterface
  interface Handler {
    void handleRecords(List<ConsumerRecord<byte[], byte[]>> records);
  }

  private final List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();

  /** Waits up to {@code timeout} for the first record, and returns the number that it handled. */
  int pollRecords(Consumer<byte[], byte[]> consumer, Duration timeout, Handler handler) {
    try {
      long sizeBytes = 0;
      ConsumerRecords<byte[], byte[]> polled;
      do {
        polled = consumer.poll(records.isEmpty() ? timeout : Duration.ZERO);
        for (ConsumerRecord<byte[], byte[]> record : polled) {
          records.add(record);
          sizeBytes += RecordCopier.estimateSizeBytes(record);
        }
      } while (polled.count() == MAX_POLL_RECORDS
          && records.size() < MAX_ROUND_RECORDS
          && sizeBytes < MAX_ROUND_BYTES);
      return records.size();
    } finally {
      // The consumer's position has passed these records, even if a later poll failed.
      handler.handleRecords(records);
      records.clear();
    }
  }

  /** Drops the unhandled records of partitions that a poll of this round revokes. */
  void removePartitions(Set<Integer> partitions) {
    records.removeIf(record -> partitions.contains(record.partition()));
  }
}
