package io.sablewire.changelog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.GroupIdNotFoundException;

/** Reads the change log's end offsets and the builders' offsets and partitions from Kafka. */
public final class KafkaOffsetReader implements LogOffsets.Reader, AutoCloseable {
  private final Admin admin;

  public KafkaOffsetReader(KafkaOptions options) {
    Properties properties = options.createAdminProperties("log-offsets");
    properties.put(
        CommonClientConfigs.DEFAULT_API_TIMEOUT_MS_CONFIG,
        properties.get(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG));
    admin = Admin.create(properties);
  }

  /** Returns the partitions of the change log, whose count can grow. */
  public List<TopicPartition> listPartitions() throws InterruptedException {
    try {
      return KafkaTopics.describePartitions(admin, KafkaTopics.CHANGES).stream()
          .map(info -> new TopicPartition(KafkaTopics.CHANGES, info.partition()))
          .toList();
    } catch (ExecutionException e) {
      throw new KafkaException("Cannot describe the change log: " + e.getCause(), e);
    }
  }

  @Override
  public LogOffsets readOffsets() throws InterruptedException {
    List<TopicPartition> partitions = listPartitions();
    try {
      ListOffsetsResult endQuery =
          admin.listOffsets(Maps.toMap(partitions, _ -> OffsetSpec.latest()));
      Map<TopicPartition, OffsetAndMetadata> committed =
          admin
              .listConsumerGroupOffsets(ChangeLogProducer.CONSUMER_GROUP)
              .partitionsToOffsetAndMetadata()
              .get();
      Map<TopicPartition, ListOffsetsResult.ListOffsetsResultInfo> ends = endQuery.all().get();
      return new LogOffsets(
          partitions.stream().map(committed::get).map(at -> at == null ? 0 : at.offset()).toList(),
          partitions.stream()
              .map(partition -> requireNonNull(ends.get(partition)).offset())
              .toList());
    } catch (ExecutionException e) {
      throw new KafkaException("Cannot read the offsets of the change log: " + e.getCause(), e);
    }
  }

  /** Returns the partitions of {@code topic} that have too few in-sync replicas for a write. */
  public List<Integer> listUnwritablePartitions(String topic) throws InterruptedException {
    try {
      return KafkaTopics.describePartitions(admin, topic).stream()
          .filter(
              info -> info.isr().size() < KafkaTopics.computeMinInSyncCount(info.replicas().size()))
          .map(TopicPartitionInfo::partition)
          .toList();
    } catch (ExecutionException e) {
      throw new KafkaException("Cannot describe topic=%s: %s".formatted(topic, e.getCause()), e);
    }
  }

  /** Returns the client id of the builder that consumes each assigned partition. */
  public Map<Integer, String> readOwners() throws InterruptedException {
    Map<Integer, String> owners = new HashMap<>();
    String groupId = ChangeLogProducer.CONSUMER_GROUP;
    try {
      for (var group : admin.describeConsumerGroups(List.of(groupId)).all().get().values()) {
        for (MemberDescription member : group.members()) {
          member
              .assignment()
              .topicPartitions()
              .forEach(assigned -> owners.put(assigned.partition(), member.clientId()));
        }
      }
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof GroupIdNotFoundException)) {
        throw new KafkaException(
            "Cannot describe group=%s: %s".formatted(groupId, e.getCause()), e);
      }
    }
    return owners;
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
