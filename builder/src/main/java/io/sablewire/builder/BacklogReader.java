package io.sablewire.builder;

import com.google.common.collect.Maps;
import io.sablewire.runtime.KafkaTopics;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a consumer that is far behind skip to the end of the change log, and reads the skipped
 * events with a second one, so that new events do not wait for them. Builds accept events in any
 * order. Used by the consumer thread alone. See journal/fairness.md.
 */
final class BacklogReader implements AutoCloseable {
  static final int MIN_SKIPPED_EVENTS = 256;

  private static final Logger LOG = LoggerFactory.getLogger(BacklogReader.class);
  private static final Duration OFFSET_TIMEOUT = Duration.ofMillis(500);

  /** Covers the events that were saved during the rebalance that assigned a partition. */
  private static final Duration RECENT_AGE = Duration.ofSeconds(2);

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(2);

  /** The unread offsets of one partition, which exclude {@code endOffset}. */
  private record Range(long nextOffset, long endOffset) {}

  private final Supplier<Consumer<byte[], byte[]>> consumerFactory;
  private final RecordPoller poller = new RecordPoller();
  private final Map<Integer, Range> ranges = new HashMap<>();
  // Open while there are ranges.
  private @Nullable Consumer<byte[], byte[]> consumer;

  /** {@code consumerFactory} returns consumers without a group. */
  BacklogReader(Supplier<Consumer<byte[], byte[]>> consumerFactory) {
    this.consumerFactory = consumerFactory;
  }

  boolean hasUnreadEvents() {
    return !ranges.isEmpty();
  }

  /**
   * Moves {@code live} to the recent events of each partition in which it lags, unless an earlier
   * range of that partition is unread. {@code consumedOffsets} follows the new positions.
   */
  void skipBacklog(Consumer<byte[], byte[]> live, Map<Integer, Long> consumedOffsets, Instant now) {
    try {
      for (var recent : findRecentOffsets(live, now).entrySet()) {
        TopicPartition partition = recent.getKey();
        Range range = new Range(live.position(partition, OFFSET_TIMEOUT), recent.getValue());
        long eventCount = range.endOffset() - range.nextOffset();
        if (eventCount >= MIN_SKIPPED_EVENTS && !ranges.containsKey(partition.partition())) {
          if (consumer == null) {
            consumer = consumerFactory.get();
          }
          ranges.put(partition.partition(), range);
          updateAssignment();
          consumer.seek(partition, range.nextOffset());
          live.seek(partition, range.endOffset());
          consumedOffsets.put(partition.partition(), range.endOffset());
          LOG.info(
              "Reading event_count={} of partition={} as a backlog",
              eventCount,
              partition.partition());
        }
      }
    } catch (TimeoutException e) {
      LOG.debug("Cannot read the end of the change log", e);
    }
  }

  /** Returns the first offset after {@code now - RECENT_AGE} of each partition, or its end. */
  private static Map<TopicPartition, Long> findRecentOffsets(
      Consumer<byte[], byte[]> live, Instant now) {
    Map<TopicPartition, Long> offsets =
        new HashMap<>(live.endOffsets(live.assignment(), OFFSET_TIMEOUT));
    long startMillis = now.minus(RECENT_AGE).toEpochMilli();
    live.offsetsForTimes(Maps.toMap(offsets.keySet(), _ -> startMillis), OFFSET_TIMEOUT)
        .forEach(
            (partition, first) -> {
              if (first != null) {
                offsets.merge(partition, first.offset(), Math::min);
              }
            });
    return offsets;
  }

  /** Passes the next skipped records to {@code handler}, and returns how many it read. */
  int pollRecords(RecordPoller.Handler handler) {
    if (consumer == null) {
      return 0;
    }
    int recordCount =
        poller.pollRecords(
            consumer,
            POLL_TIMEOUT,
            records -> handler.handleRecords(records.stream().filter(this::advanceRange).toList()));
    if (recordCount == 0) {
      skipOffsetsWithoutRecords(consumer);
    }
    if (ranges.values().removeIf(range -> range.nextOffset() >= range.endOffset())) {
      updateAssignment();
    }
    return recordCount;
  }

  /** A range can end with a transaction's marker, or with events that retention has deleted. */
  private void skipOffsetsWithoutRecords(Consumer<byte[], byte[]> reader) {
    for (TopicPartition partition : reader.assignment()) {
      try {
        long position = reader.position(partition, Duration.ZERO);
        ranges.computeIfPresent(
            partition.partition(), (_, range) -> new Range(position, range.endOffset()));
      } catch (TimeoutException e) {
        LOG.debug("The position of partition={} is being reset", partition.partition(), e);
      }
    }
  }

  /** Returns false for a record that the live consumer reads. */
  private boolean advanceRange(ConsumerRecord<byte[], byte[]> record) {
    Range range = ranges.get(record.partition());
    if (range == null) {
      return false;
    }
    ranges.put(record.partition(), new Range(record.offset() + 1, range.endOffset()));
    return record.offset() < range.endOffset();
  }

  /** After a truncation of the log, the live consumer reads from {@code offset} on by itself. */
  void recordLiveOffset(int partition, long offset) {
    Range range = ranges.get(partition);
    if (range != null && offset < range.endOffset()) {
      ranges.put(partition, new Range(range.nextOffset(), offset));
    }
  }

  /** Lowers {@code offsets} to the first unread one of each partition. */
  void limitOffsets(Map<Integer, Long> offsets) {
    ranges.forEach(
        (partition, range) ->
            offsets.computeIfPresent(
                partition, (_, offset) -> Math.min(offset, range.nextOffset())));
  }

  void removePartitions(Set<Integer> partitions) {
    if (ranges.keySet().removeAll(partitions)) {
      updateAssignment();
    }
  }

  private void updateAssignment() {
    if (ranges.isEmpty()) {
      close();
    } else if (consumer != null) {
      List<TopicPartition> partitions =
          ranges.keySet().stream()
              .map(index -> new TopicPartition(KafkaTopics.CHANGES, index))
              .toList();
      consumer.assign(partitions);
    }
  }

  @Override
  public void close() {
    if (consumer != null) {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
      consumer = null;
    }
  }
}
