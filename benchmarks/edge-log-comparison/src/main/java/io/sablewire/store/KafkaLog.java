package io.sablewire.store;

import io.sablewire.runtime.KafkaOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * A flushed Kafka topic. With several partitions each builder writes to one, which is the best case
 * for that design. With several connections, requests are not ordered.
 */
final class KafkaLog implements FrameLog {
  private static final int MAX_PARTITION_COUNT = 8;

  private final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final String topic;
  private final int partition;
  private final boolean isPipelined;

  KafkaLog(RootSettings settings, int partition, int connectionCount, String acks, int depth) {
    topic = getTopic(settings);
    this.partition = partition;
    isPipelined = depth > 1;
    for (int i = 0; i < connectionCount; i++) {
      Properties properties = createOptions(settings).createProducerProperties("writer");
      properties.put("acks", acks);
      properties.put("linger.ms", isPipelined ? "0" : "100");
      properties.put("batch.size", 2 << 20);
      producers.add(new KafkaProducer<>(properties));
    }
  }

  private static String getTopic(RootSettings settings) {
    return "comparison-" + settings.basePort();
  }

  private static KafkaOptions createOptions(RootSettings settings) {
    return KafkaOptions.of(
        System.getenv("KAFKA_BOOTSTRAP"),
        settings.nodeDirectory().resolve("kafka-client.properties"));
  }

  static void createTopic(RootSettings settings, int partitionCount, boolean isFlushed)
      throws Exception {
    try (Admin admin = Admin.create(createOptions(settings).createAdminProperties("setup"))) {
      for (int i = 0; i < 60 && countBrokers(admin) < 3; i++) {
        Thread.sleep(500);
      }
      NewTopic definition =
          new NewTopic(getTopic(settings), partitionCount, (short) 3)
              .configs(
                  Map.of(
                      "flush.messages", "" + (isFlushed ? 1 : Long.MAX_VALUE),
                      "max.message.bytes", "" + (8 << 20),
                      "retention.bytes", "" + (128 << 20)));
      admin.createTopics(List.of(definition)).all().get();
    }
  }

  private static int countBrokers(Admin admin) throws InterruptedException {
    try {
      return admin.describeCluster().nodes().get().size();
    } catch (java.util.concurrent.ExecutionException e) {
      return 0;
    }
  }

  /** Returns the index of the broker that leads partition 0. */
  static int findLeaderIndex(RootSettings settings) throws Exception {
    try (Admin admin = Admin.create(createOptions(settings).createAdminProperties("setup"))) {
      var topics = admin.describeTopics(List.of(getTopic(settings))).allTopicNames().get();
      return topics.get(getTopic(settings)).partitions().getFirst().leader().id() - 1;
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public List<CompletableFuture<Long>> appendFrames(List<byte[]> frames) {
    var producer = producers.get(requestCount.getAndIncrement() % producers.size());
    List<CompletableFuture<Long>> indexes = new ArrayList<>();
    for (byte[] frame : frames) {
      CompletableFuture<Long> index = new CompletableFuture<>();
      indexes.add(index);
      producer.send(
          new ProducerRecord<>(topic, partition, null, frame),
          (metadata, error) -> {
            if (error == null) {
              index.complete(metadata.offset() * MAX_PARTITION_COUNT + partition);
            } else {
              index.completeExceptionally(error);
            }
          });
    }
    if (!isPipelined) {
      producer.flush();
    }
    return indexes;
  }

  /** Runs a root. */
  public static void main(String[] arguments) throws Exception {
    RootSettings settings = RootSettings.parseArguments(arguments);
    ArrivalTimes times = settings.openTimes();
    try (KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(createOptions(settings).createConsumerProperties("root"))) {
      consumer.assign(
          IntStream.range(0, consumer.partitionsFor(getTopic(settings)).size())
              .mapToObj(partition -> new TopicPartition(getTopic(settings), partition))
              .toList());
      times.setLeaderIndex(0);
      while (true) {
        for (var record : consumer.poll(Duration.ofMillis(100))) {
          times.recordFrame(
              settings.index(), record.offset() * MAX_PARTITION_COUNT + record.partition());
        }
      }
    }
  }
}
