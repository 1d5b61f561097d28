package io.sablewire.builder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;

class RecordPollerTest {
  private static final TopicPartition PARTITION = new TopicPartition("changes", 0);

  private final MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("earliest");
  private final RecordPoller poller = new RecordPoller();
  private final List<Long> offsets = new ArrayList<>();

  @Test
  void endsARoundAtTheLimitOfDecodedBytes() {
    addRecords(100, (int) RecordPoller.MAX_ROUND_BYTES / 16);
    assertThat(pollRecords()).isEqualTo(16);
  }

  @Test
  void combinesPollsOfSmallRecords() {
    addRecords(100, 200);
    assertThat(pollRecords()).isEqualTo(100);
  }

  @Test
  void handlesTheRecordsBeforeAFailedPoll() {
    addRecords(100, 200);
    consumer.scheduleNopPollTask();
    consumer.schedulePollTask(() -> consumer.setPollException(new KafkaException("injected")));
    assertThatThrownBy(this::pollRecords).hasMessage("injected");
    assertThat(offsets).hasSize(RecordPoller.MAX_POLL_RECORDS);
  }

  private void addRecords(int count, int valueBytes) {
    consumer.assign(List.of(PARTITION));
    consumer.seek(PARTITION, 0);
    consumer.setMaxPollRecords(RecordPoller.MAX_POLL_RECORDS);
    byte[] value = new byte[valueBytes];
    for (int offset = 0; offset < count; offset++) {
      consumer.addRecord(
          new ConsumerRecord<>(
              PARTITION.topic(),
              0,
              offset,
              0,
              TimestampType.CREATE_TIME,
              0,
              valueBytes,
              new byte[0],
              value,
              new RecordHeaders(),
              Optional.empty()));
    }
  }

  private int pollRecords() {
    return poller.pollRecords(
        consumer,
        Duration.ZERO,
        records -> records.forEach(record -> offsets.add(record.offset())));
  }
}
