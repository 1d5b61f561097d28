package io.sablewire.systemtests;

import static io.sablewire.systemtests.harness.TestCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sablewire.runtime.KafkaTopics;
import io.sablewire.systemtests.harness.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** With a long session, the metadata still names a crashed broker as the leader when it starts. */
class UncommittedTailTest {
  private static final TopicPartition TAIL = new TopicPartition("test.tail", 0);

  @AutoClose
  private final TestCluster cluster =
      TestCluster.start("--small", "--brokers=3", "--set=log:broker.session.timeout.ms=12000");

  @Test
  void truncatesTheUncommittedTailOfALeaderThatReturnsWithAnOldDisk() throws Exception {
    try (Admin admin =
        Admin.create(cluster.readFile().createKafkaOptions().createAdminProperties("test"))) {
      admin
          .createTopics(List.of(new NewTopic(TAIL.topic(), Map.of(0, List.of(1, 2, 3)))))
          .all()
          .get();
    }
    Path oldDisk = createUncommittedTail();
    await().atMost(TIMEOUT).ignoreExceptions().until(() -> describePartition().leader().id() > 1);
    appendCommittedRecords(5);
    cluster.startNode("log-1");
    waitUntilFirstBrokerLeads();
    appendCommittedRecords(1);

    BrokerRecoveryTest.crashBrokers(cluster);
    cluster.replaceDataDirectory("log-1", oldDisk);
    cluster.startAll();
    waitUntilFirstBrokerLeads();

    try (KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(
            cluster.readFile().createKafkaOptions().createConsumerProperties("test"))) {
      consumer.assign(List.of(TAIL));
      List<String> values = new ArrayList<>();
      await()
          .atMost(TIMEOUT)
          .until(
              () -> {
                consumer
                    .poll(Duration.ofSeconds(1))
                    .forEach(record -> values.add(new String(record.value(), UTF_8)));
                return Collections.frequency(values, "committed") >= 7;
              });
      assertThat(values).contains("committed").doesNotContain("uncommitted");
    }
  }

  /** Leaves the first broker killed, and returns a copy of its disk. */
  private Path createUncommittedTail() throws Exception {
    waitUntilFirstBrokerLeads();
    // Its acknowledgement shows that both followers fetch the new partition.
    appendCommittedRecords(1);
    Properties properties =
        cluster.readFile().createKafkaOptions().createProducerProperties("test");
    properties.put(ProducerConfig.ACKS_CONFIG, "1");
    try (Producer<byte[], byte[]> producer = new KafkaProducer<>(properties)) {
      appendRecord(producer, "first");
      cluster.pauseNode("log-2");
      cluster.pauseNode("log-3");
      // The followers' open fetches still get this one.
      appendRecord(producer, "in flight");
      Thread.sleep(Duration.ofMillis(500));
      appendRecord(producer, "uncommitted");
      cluster.killNode("log-1");
    } finally {
      cluster.resumeNode("log-2");
      cluster.resumeNode("log-3");
    }
    return cluster.copyDataDirectory("log-1");
  }

  private void appendCommittedRecords(int recordCount) throws Exception {
    try (Producer<byte[], byte[]> producer =
        new KafkaProducer<>(
            cluster.readFile().createKafkaOptions().createProducerProperties("test"))) {
      for (int index = 0; index < recordCount; index++) {
        appendRecord(producer, "committed");
      }
    }
  }

  private void appendRecord(Producer<byte[], byte[]> producer, String value) throws Exception {
    producer.send(new ProducerRecord<>(TAIL.topic(), value.getBytes(UTF_8))).get();
  }

  private void waitUntilFirstBrokerLeads() {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> {
              try (Admin admin =
                  Admin.create(
                      cluster.readFile().createKafkaOptions().createAdminProperties("test"))) {
                admin.electLeaders(ElectionType.PREFERRED, Set.of(TAIL)).partitions().get();
              }
              TopicPartitionInfo partition = describePartition();
              return partition.leader().id() == 1 && partition.isr().size() == 3;
            });
  }

  private TopicPartitionInfo describePartition() throws Exception {
    try (Admin admin =
        Admin.create(cluster.readFile().createKafkaOptions().createAdminProperties("test"))) {
      return KafkaTopics.describePartitions(admin, TAIL.topic()).getFirst();
    }
  }
}
