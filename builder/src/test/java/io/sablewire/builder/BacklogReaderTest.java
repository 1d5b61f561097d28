package io.sablewire.builder;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.runtime.KafkaTopics;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BacklogReaderTest {
  private static final TopicPartition LAGGING = new TopicPartition(KafkaTopics.CHANGES, 0);
  private static final TopicPartition CURRENT = new TopicPartition(KafkaTopics.CHANGES, 1);

  private final Map<TopicPartition, OffsetAndTimestamp> recentOffsets = new HashMap<>();
  private final MockConsumer<byte[], byte[]> live =
      new MockConsumer<>("earliest") {
        @Override
        public Map<TopicPartition, OffsetAndTimestamp> offsetsForTimes(
            Map<TopicPartition, Long> times, Duration timeout) {
          return Map.copyOf(recentOffsets);
        }
      };
  private final MockConsumer<byte[], byte[]> second = new MockConsumer<>("earliest");
  private final BacklogReader reader = new BacklogReader(() -> second);
  private final Map<Integer, Long> consumedOffsets = new HashMap<>();
  private final List<Long> readOffsets = new ArrayList<>();

  @BeforeEach
  void skipBacklog() {
    live.assign(List.of(LAGGING, CURRENT));
    live.seek(LAGGING, 100);
    live.seek(CURRENT, 990);
    live.updateEndOffsets(Map.of(LAGGING, 1200L, CURRENT, 1000L));
    recentOffsets.put(LAGGING, new OffsetAndTimestamp(1000, 0));
    reader.skipBacklog(live, consumedOffsets, Instant.now());
  }

  @Test
  void readsExactlyTheSkippedEventsAndHoldsTheirOffsets() {
    assertThat(live.position(LAGGING)).isEqualTo(1000);
    assertThat(live.position(CURRENT)).isEqualTo(990);
    assertThat(computeCommittableOffset()).isEqualTo(100);
    readRecords(100, 600);
    assertThat(computeCommittableOffset()).isEqualTo(600);
    readRecords(600, 1200);
    assertThat(readOffsets).isEqualTo(LongStream.range(100, 1000).boxed().toList());
    assertThat(computeCommittableOffset()).isEqualTo(1000);
    assertThat(reader.hasUnreadEvents()).isFalse();
    assertThat(second.closed()).isTrue();
  }

  @Test
  void skipsNoFurtherUntilTheFirstRangeIsRead() {
    live.updateEndOffsets(Map.of(LAGGING, 9000L));
    recentOffsets.clear();
    reader.skipBacklog(live, consumedOffsets, Instant.now());
    assertThat(live.position(LAGGING)).isEqualTo(1000);
    assertThat(computeCommittableOffset()).isEqualTo(100);
  }

  @Test
  void endsWhereTheLiveConsumerResumesAfterATruncation() {
    reader.recordLiveOffset(0, 300);
    readRecords(100, 300);
    assertThat(readOffsets).hasSize(200);
    assertThat(reader.hasUnreadEvents()).isFalse();
  }

  /** A transaction's marker, or an event that retention has deleted, is never returned. */
  @Test
  void endsARangeWhoseLastOffsetHasNoRecord() {
    readRecords(100, 999);
    second.seek(LAGGING, 1000);
    readRecords(1000, 1000);
    assertThat(computeCommittableOffset()).isEqualTo(1000);
    assertThat(reader.hasUnreadEvents()).isFalse();
    assertThat(second.closed()).isTrue();
  }

  @Test
  void dropsTheRangeOfARevokedPartition() {
    reader.removePartitions(Set.of(0));
    assertThat(reader.hasUnreadEvents()).isFalse();
    assertThat(second.closed()).isTrue();
  }

  private long computeCommittableOffset() {
    Map<Integer, Long> offsets = new HashMap<>(consumedOffsets);
    reader.limitOffsets(offsets);
    return offsets.getOrDefault(0, -1L);
  }

  private void readRecords(long from, long to) {
    for (long offset = from; offset < to; offset++) {
      second.addRecord(new ConsumerRecord<>(LAGGING.topic(), 0, offset, null, new byte[1]));
    }
    reader.pollRecords(records -> records.forEach(record -> readOffsets.add(record.offset())));
  }
}
