package io.sablewire.changelog;

import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** Reads when events were appended to the change log. Not thread-safe. */
public final class EventTimeReader implements AutoCloseable {
  private final KafkaConsumer<byte[], byte[]> consumer;

  public EventTimeReader(KafkaOptions options) {
    Properties properties = options.createConsumerProperties("event-times");
    properties.put(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, 16 << 10);
    // A poll decompresses every record that it returns.
    properties.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 1);
    consumer = new KafkaConsumer<>(properties);
  }

  /** Returns the time of the event at each partition's offset, if it arrives within the timeout. */
  public Map<Integer, Instant> readTimes(Map<Integer, Long> offsets, Duration timeout) {
    Map<TopicPartition, Long> positions = new HashMap<>();
    offsets.forEach(
        (index, offset) -> positions.put(new TopicPartition(KafkaTopics.CHANGES, index), offset));
    consumer.assign(positions.keySet());
    positions.forEach(consumer::seek);
    consumer.resume(positions.keySet());
    Map<Integer, Instant> times = new HashMap<>();
    long deadline = System.nanoTime() + timeout.toNanos();
    while (times.size() < offsets.size() && System.nanoTime() - deadline < 0) {
      ConsumerRecords<byte[], byte[]> records = consumer.poll(timeout.dividedBy(10));
      for (TopicPartition partition : records.partitions()) {
        long timestamp = records.records(partition).getFirst().timestamp();
        times.put(partition.partition(), Instant.ofEpochMilli(timestamp));
        consumer.pause(List.of(partition));
      }
    }
    return times;
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }
}
