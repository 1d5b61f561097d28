package io.sablewire.api.operations;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import io.sablewire.changelog.ChangeLogProducer;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the builders' committed offsets from Kafka, which works while no builder runs. */
public final class PartitionLagReader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionLagReader.class);
  private static final String GROUP = ChangeLogProducer.CONSUMER_GROUP;
  private static final Duration CACHE_DURATION = Duration.ofSeconds(1);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);
  private static final List<TopicPartition> PARTITIONS =
      IntStream.range(0, KafkaTopics.CHANGE_PARTITION_COUNT)
          .mapToObj(index -> new TopicPartition(KafkaTopics.CHANGES, index))
          .toList();

  /**
   * One change-log partition.
   *
   * @param lag the events after the committed offset
   * @param builder the node that consumes the partition, if any
   */
  record PartitionLag(int partition, long lag, @Nullable String builder) {}

  private final Admin admin;
  private final Supplier<Optional<List<PartitionLag>>> cache =
      Suppliers.memoizeWithExpiration(this::loadPartitions, CACHE_DURATION);

  public PartitionLagReader(KafkaOptions kafka) {
    Properties properties = kafka.createAdminProperties("api-operations");
    String timeoutMillis = Long.toString(READ_TIMEOUT.toMillis());
    properties.put(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, timeoutMillis);
    properties.put(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, timeoutMillis);
    admin = Admin.create(properties);
  }

  /** Blocks. Returns empty if Kafka does not answer. */
  Optional<List<PartitionLag>> readPartitions() {
    return cache.get();
  }

  private Optional<List<PartitionLag>> loadPartitions() {
    try {
      Map<TopicPartition, OffsetAndMetadata> committed =
          admin.listConsumerGroupOffsets(GROUP).partitionsToOffsetAndMetadata().get();
      Map<TopicPartition, ListOffsetsResultInfo> ends =
          admin.listOffsets(Maps.toMap(PARTITIONS, _ -> OffsetSpec.latest())).all().get();
      Map<TopicPartition, String> owners = readOwners();
      return Optional.of(
          PARTITIONS.stream()
              .map(
                  partition -> {
                    OffsetAndMetadata offset = committed.get(partition);
                    long end = Objects.requireNonNull(ends.get(partition)).offset();
                    long lag = Math.max(0, end - (offset == null ? 0 : offset.offset()));
                    return new PartitionLag(partition.partition(), lag, owners.get(partition));
                  })
              .toList());
    } catch (ExecutionException e) {
      LOG.warn("Cannot read the offsets of group={}: {}", GROUP, e.getMessage());
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  private Map<TopicPartition, String> readOwners() throws InterruptedException, ExecutionException {
    Map<TopicPartition, String> owners = new HashMap<>();
    try {
      for (var group : admin.describeConsumerGroups(List.of(GROUP)).all().get().values()) {
        for (MemberDescription member : group.members()) {
          member.assignment().topicPartitions().forEach(key -> owners.put(key, member.clientId()));
        }
      }
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof GroupIdNotFoundException)) {
        throw e;
      }
    }
    return owners;
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
