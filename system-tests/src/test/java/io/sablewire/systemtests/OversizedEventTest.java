package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.changelog.KafkaOffsetReader;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.ApiRequest;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.systemtests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** The change log is on a broker that accepts compressed events of any size. */
@Isolated("The producer needs a third of the heap that all test classes share")
class OversizedEventTest {
  /** Two copies exceed the heap of a small cluster's builder. */
  private static final int EVENT_BYTES = 300 << 20;

  @AutoClose private final TestCluster cluster = TestCluster.start("--small");
  private final KafkaOptions kafka = cluster.readFile().createKafkaOptions();

  @Test
  void passesAnEventThatDecompressesBeyondTheHeap() throws Exception {
    removeDecompressionLimit();
    long lastOffset = produceEvents(1, EVENT_BYTES);

    try (KafkaOffsetReader offsets = new KafkaOffsetReader(kafka)) {
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .until(() -> offsets.readOffsets().committed().getFirst() > lastOffset);
    }
    try (var consumer = new KafkaConsumer<byte[], byte[]>(kafka.createConsumerProperties("test"))) {
      consumer.assign(List.of(new TopicPartition(KafkaTopics.DEAD_LETTERS, 0)));
      assertThat(consumer.poll(TIMEOUT).iterator().next().value())
          .asString(UTF_8)
          .startsWith("Skipped the compressed records from offset=" + lastOffset);
    }
  }

  @Test
  void reportsTheLagOfABatchThatDecompressesBeyondTheHeap() throws Exception {
    cluster.stopNode("builder-1");
    produceEvents(80, 7 << 20);

    try (ApiClient api = cluster.createApiClient()) {
      await()
          .atMost(TIMEOUT)
          .until(
              () -> api.send(new ApiRequest("GET", "/v1/cluster", null)).join().parseJson(),
              status -> status.findValues("waiting_ms").stream().anyMatch(JsonNode::isNumber));
    }
  }

  private void removeDecompressionLimit() throws Exception {
    ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, KafkaTopics.CHANGES);
    ConfigEntry limit = new ConfigEntry(TopicConfig.MAX_DECOMPRESSED_MESSAGE_BYTES_CONFIG, "");
    try (Admin admin = Admin.create(kafka.createAdminProperties("test"))) {
      admin
          .incrementalAlterConfigs(
              Map.of(topic, List.of(new AlterConfigOp(limit, AlterConfigOp.OpType.DELETE))))
          .all()
          .get();
      await()
          .atMost(TIMEOUT)
          .until(
              () -> admin.describeConfigs(List.of(topic)).all().get().get(topic),
              config -> config.get(limit.name()).isDefault());
    }
  }

  /** Produces one compressed batch of zeros, and returns its last offset. */
  private long produceEvents(int eventCount, int eventBytes) throws Exception {
    int batchBytes = (eventCount * eventBytes) / 8 * 9;
    Properties properties = kafka.createProducerProperties("test");
    properties.put(ProducerConfig.COMPRESSION_TYPE_CONFIG, "zstd");
    properties.put(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, batchBytes);
    properties.put(ProducerConfig.BATCH_SIZE_CONFIG, batchBytes);
    properties.put(ProducerConfig.BUFFER_MEMORY_CONFIG, 2L * batchBytes);
    properties.put(ProducerConfig.LINGER_MS_CONFIG, (int) TIMEOUT.toMillis());
    properties.put(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, 2 * (int) TIMEOUT.toMillis());
    ProducerRecord<byte[], byte[]> event =
        new ProducerRecord<>(KafkaTopics.CHANGES, 0, null, new byte[eventBytes]);
    try (var producer = new KafkaProducer<byte[], byte[]>(properties)) {
      List<Future<RecordMetadata>> results =
          Stream.generate(() -> producer.send(event)).limit(eventCount).toList();
      producer.flush();
      return results.getLast().get().offset();
    }
  }
}
