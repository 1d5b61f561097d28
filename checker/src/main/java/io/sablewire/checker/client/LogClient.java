package io.sablewire.checker.client;

import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/** Uses Kafka as an internal product or an operator does. */
public final class LogClient implements AutoCloseable {
  public static final String CHANGE_TOPIC = "sablewire.changes";
  public static final String DEAD_LETTER_TOPIC = "sablewire.changes.dead-letter";
  public static final String EDGE_TOPIC = "sablewire.edge-log";
  public static final int CHANGE_PARTITION_COUNT = 16;
  private static final String BUILDER_GROUP = "sablewire.builders";

  private final KafkaProducer<String, String> producer;
  private final Admin admin;

  public LogClient(Cluster cluster) throws IOException {
    Properties properties = new Properties();
    if (cluster.kafkaConfig() != null) {
      try (Reader reader = Files.newBufferedReader(Path.of(cluster.kafkaConfig()))) {
        properties.load(reader);
      }
    }
    properties.put("bootstrap.servers", cluster.kafkaBootstrap());
    admin = Admin.create(properties);
    properties.put("max.block.ms", "5000");
    producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
  }

  /** Uses Kafka's default partitioner, which is not Sablewire's. */
  public Future<RecordMetadata> publishEvent(String domain, String event) {
    return producer.send(new ProducerRecord<>(CHANGE_TOPIC, domain, event));
  }

  public long countRecords(String topic) throws ExecutionException, InterruptedException {
    return listEndOffsets(topic).values().stream().mapToLong(ListOffsetsResultInfo::offset).sum();
  }

  /** Waits for {@code retention}, then deletes the records of {@code topic} that are older. */
  public void deleteRecords(String topic, Duration retention)
      throws ExecutionException, InterruptedException {
    Map<TopicPartition, ListOffsetsResultInfo> ends = listEndOffsets(topic);
    Thread.sleep(retention);
    admin
        .deleteRecords(
            Maps.transformValues(ends, end -> RecordsToDelete.beforeOffset(end.offset())))
        .all()
        .get();
  }

  /** Returns a value that changes when a partition's leader or a group member is replaced. */
  public String describeLeaders() throws ExecutionException, InterruptedException {
    TreeSet<String> leaders = new TreeSet<>();
    for (String topic : List.of(CHANGE_TOPIC, EDGE_TOPIC)) {
      listEndOffsets(topic)
          .forEach((partition, end) -> leaders.add(partition + "@" + end.leaderEpoch().orElse(-1)));
    }
    admin.describeConsumerGroups(List.of(BUILDER_GROUP)).all().get().values().stream()
        .flatMap(group -> group.members().stream())
        .map(MemberDescription::consumerId)
        .forEach(leaders::add);
    leaders.add("controller@" + admin.describeMetadataQuorum().quorumInfo().get().leaderEpoch());
    return leaders.toString();
  }

  /** Returns the Kafka client id of the builder that owns {@code partition}; empty if none does. */
  public String findBuilderClientId(int partition) throws ExecutionException, InterruptedException {
    TopicPartition expected = new TopicPartition(CHANGE_TOPIC, partition);
    return admin.describeConsumerGroups(List.of(BUILDER_GROUP)).all().get().values().stream()
        .flatMap(group -> group.members().stream())
        .filter(member -> member.assignment().topicPartitions().contains(expected))
        .map(MemberDescription::clientId)
        .findAny()
        .orElse("");
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
    admin.close(Duration.ZERO);
  }

  private Map<TopicPartition, ListOffsetsResultInfo> listEndOffsets(String topic)
      throws ExecutionException, InterruptedException {
    Map<TopicPartition, OffsetSpec> request =
        admin.describeTopics(List.of(topic)).allTopicNames().get().values().stream()
            .flatMap(description -> description.partitions().stream())
            .collect(
                toMap(
                    info -> new TopicPartition(topic, info.partition()), _ -> OffsetSpec.latest()));
    return admin.listOffsets(request).all().get();
  }
}
