package io.sablewire.builder;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class WarmUpTest {
  @Test
  void decompressesAtMost64MiBInOnePoll() {
    KafkaOptions kafka =
        CommandLine.populateCommand(new KafkaOptions(), "--kafka-bootstrap=127.0.0.1:9092");
    int recordCount =
        (int)
            WarmUp.createConsumerProperties(kafka, "builder-1")
                .get(ConsumerConfig.MAX_POLL_RECORDS_CONFIG);
    assertThat((long) recordCount * KafkaTopics.MAX_RECORD_BYTES).isLessThanOrEqualTo(64 << 20);
  }
}
