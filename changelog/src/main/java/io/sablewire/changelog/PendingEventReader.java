package io.sablewire.changelog;

import com.google.common.base.Stopwatch;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Reads the events that the builders had not committed when it was opened. Not thread-safe. */
public final class PendingEventReader implements AutoCloseable {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Map<TopicPartition, Long> endOffsets = new HashMap<>();

  public PendingEventReader(KafkaOptions options) throws InterruptedException {
    consumer = new KafkaConsumer<>(options.createConsumerProperties("pending-events"));
    try (KafkaOffsetReader offsetReader = new KafkaOffsetReader(options)) {
      // An emptied Kafka has no topic until a node has started.
      if (!consumer.partitionsFor(KafkaTopics.CHANGES).isEmpty()) {
        assignPartitions(offsetReader.readOffsets());
      }
    } catch (RuntimeException | InterruptedException e) {
      close();
      throw e;
    }
  }

  private void assignPartitions(LogOffsets offsets) {
    for (int index = 0; index < offsets.end().size(); index++) {
      if (offsets.committed().get(index) < offsets.end().get(index)) {
        endOffsets.put(new TopicPartition(KafkaTopics.CHANGES, index), offsets.end().get(index));
      }
    }
    consumer.assign(List.copyOf(endOffsets.keySet()));
    for (TopicPartition partition : endOffsets.keySet()) {
      consumer.seek(partition, offsets.committed().get(partition.partition()));
    }
  }

  /** Returns each domain's highest version in the next events, or an empty map after the last. */
  public Map<DnsName, Long> readNextVersions() {
    Map<DnsName, Long> versions = new HashMap<>();
    Stopwatch sinceProgress = Stopwatch.createStarted();
    while (versions.isEmpty() && !endOffsets.isEmpty()) {
      if (sinceProgress.elapsed().compareTo(STALL_TIMEOUT) > 0) {
        throw new TimeoutException(
            "partitions=%s returned no event within timeout=%s"
                .formatted(endOffsets.keySet(), STALL_TIMEOUT));
      }
      for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
        sinceProgress.reset().start();
        try {
          Change change = EventCodec.decode(record.value());
          versions.merge(change.domain(), change.version().number(), Math::max);
        } catch (InvalidInputException _) {
          // No saved write has an unreadable event.
        }
      }
      pauseFinishedPartitions();
    }
    return versions;
  }

  private void pauseFinishedPartitions() {
    List<TopicPartition> finished =
        endOffsets.entrySet().stream()
            .filter(end -> consumer.position(end.getKey()) >= end.getValue())
            .map(Map.Entry::getKey)
            .toList();
    consumer.pause(finished);
    finished.forEach(endOffsets::remove);
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }
}
