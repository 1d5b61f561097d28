package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sablewire.changelog.EventCodec;
import io.sablewire.changelog.KafkaOffsetReader;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.cli.client.RRsetEdit;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.systemtests.harness.TestCluster;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The change log and the outbox on real Kafka, as an internal product sees them. */
class ChangeLogTest {
  private final TestCluster cluster = TestCluster.getSharedSmall();
  private final KafkaOptions kafka = cluster.readFile().createKafkaOptions();
  private final ApiClient api = cluster.createApiClient();
  private final String domain = TestCluster.createDomainName();
  private final String zoneId = api.createActiveZone(domain, "product").join().get("id").asText();
  private final int partition =
      Partitions.getIndex(DnsName.parse(domain), KafkaTopics.CHANGE_PARTITION_COUNT);

  @AfterEach
  void closeClient() {
    api.close();
  }

  @Test
  void logsEachSavedWriteOnItsDomainsPartition() {
    long version =
        api.editRRsets(zoneId, List.of(RRsetEdit.replace("www." + domain, "A", 60, "192.0.2.1")))
            .join();
    assertThat(readRecords(KafkaTopics.CHANGES, partition, domain + "."))
        .map(record -> EventCodec.decode(record.value()))
        .anyMatch(
            change ->
                change.version().number() == version && change.kind() == Change.Kind.EDIT_RECORDS);
  }

  @Test
  void deliversAChangeWhoseProductNeverProducesTheEvent() throws Exception {
    api.waitUntilInSync(zoneId, 1, TIMEOUT);
    Change change = EventCodec.decode(updateSettings("{\"min_ttl\": 60}"));
    api.waitUntilInSync(zoneId, change.version().number(), TIMEOUT);
    assertThat(readRecords(KafkaTopics.CHANGES, partition, domain + "."))
        .map(record -> EventCodec.decode(record.value()))
        .contains(change);
  }

  @Test
  void keepsAnUnreadableEventAndForwardsOneFromTheWrongPartition() throws Exception {
    api.waitUntilInSync(zoneId, 1, TIMEOUT);
    int otherPartition = (partition + 1) % KafkaTopics.CHANGE_PARTITION_COUNT;
    byte[] key = domain.getBytes(UTF_8);
    byte[] event = updateSettings("{\"future_setting\": true}");
    long lastOffset;
    try (var producer = new KafkaProducer<byte[], byte[]>(kafka.createProducerProperties("test"))) {
      producer.send(new ProducerRecord<>(KafkaTopics.CHANGES, otherPartition, key, key)).get();
      lastOffset =
          producer
              .send(new ProducerRecord<>(KafkaTopics.CHANGES, otherPartition, key, event))
              .get()
              .offset();
    }
    try (KafkaOffsetReader offsets = new KafkaOffsetReader(kafka)) {
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .until(() -> offsets.readOffsets().committed().get(otherPartition) > lastOffset);
    }
    assertThat(readRecords(KafkaTopics.DEAD_LETTERS, 0, domain))
        .isNotEmpty()
        .allSatisfy(
            record -> {
              assertThat(record.value()).isEqualTo(key);
              assertThat(record.headers().lastHeader("sablewire-reason").value())
                  .asString(UTF_8)
                  .contains("Invalid event");
            });
    api.waitUntilInSync(zoneId, 2, TIMEOUT);
    assertThat(api.listBuilds(zoneId).join().findValuesAsText("scope"))
        .containsOnly("full")
        .hasSize(2);
  }

  @Test
  void refusesAnEventThatDecompressesBeyondTheRecordLimit() {
    Properties properties = kafka.createProducerProperties("test");
    properties.put(ProducerConfig.COMPRESSION_TYPE_CONFIG, "zstd");
    properties.put(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, 4 * KafkaTopics.MAX_RECORD_BYTES);
    byte[] event = new byte[2 * KafkaTopics.MAX_RECORD_BYTES];
    try (var producer = new KafkaProducer<byte[], byte[]>(properties)) {
      assertThatThrownBy(
              () ->
                  producer
                      .send(new ProducerRecord<>(KafkaTopics.CHANGES, partition, null, event))
                      .get())
          .hasCauseInstanceOf(InvalidRecordException.class);
    }
  }

  private byte[] updateSettings(String patch) throws Exception {
    try (ZoneDatabase database = ZoneDatabase.open(cluster.readFile().databaseUrls())) {
      database.awaitSchema();
      try (Connection connection =
          database.getShard(DnsName.parse(domain)).getPrimaryConnection()) {
        return Pipeline.queryRows(
                connection,
                "SELECT update_zone_settings(?::bigint, ?::jsonb)",
                row -> row.getString(1).getBytes(UTF_8),
                zoneId,
                patch)
            .getFirst();
      }
    }
  }

  private List<ConsumerRecord<byte[], byte[]>> readRecords(String topic, int index, String key) {
    TopicPartition source = new TopicPartition(topic, index);
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    try (var consumer = new KafkaConsumer<byte[], byte[]>(kafka.createConsumerProperties("test"))) {
      consumer.assign(List.of(source));
      long endOffset = consumer.endOffsets(List.of(source), TIMEOUT).get(source);
      while (consumer.position(source) < endOffset) {
        consumer.poll(Duration.ofMillis(100)).forEach(records::add);
      }
    }
    records.removeIf(record -> !Arrays.equals(record.key(), key.getBytes(UTF_8)));
    return records;
  }
}
