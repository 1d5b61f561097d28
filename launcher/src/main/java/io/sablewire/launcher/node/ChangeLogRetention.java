package io.sablewire.launcher.node;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.sablewire.runtime.KafkaTopics;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the change log's total size on this broker when the topic gets more partitions, because
 * Kafka's limits are per partition. It only lowers them, so the smallest broker decides.
 */
record ChangeLogRetention(
    Path topicDirectory, Properties brokerProperties, Properties adminProperties)
    implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeLogRetention.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final ConfigResource TOPIC =
      new ConfigResource(ConfigResource.Type.TOPIC, KafkaTopics.CHANGES);

  /** The least segment size that Kafka accepts. */
  private static final long MIN_LIMIT_BYTES = 1 << 20;

  @Override
  public void run() {
    int limitedCount = KafkaTopics.CHANGE_PARTITION_COUNT;
    try {
      while (true) {
        Thread.sleep(CHECK_INTERVAL);
        try {
          int partitionCount = countPartitions();
          if (partitionCount > limitedCount) {
            lowerLimits(partitionCount);
            limitedCount = partitionCount;
          }
        } catch (IOException | DirectoryIteratorException | ExecutionException | KafkaException e) {
          LOG.warn("Cannot limit the size of topic={}: {}", TOPIC.name(), e.toString());
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private int countPartitions() throws IOException {
    try (DirectoryStream<Path> partitions =
        Files.newDirectoryStream(topicDirectory, TOPIC.name() + "-*[0-9]")) {
      return Iterables.size(partitions);
    }
  }

  private void lowerLimits(int partitionCount) throws ExecutionException, InterruptedException {
    try (Admin admin = Admin.create(adminProperties)) {
      Config config = requireNonNull(admin.describeConfigs(List.of(TOPIC)).all().get().get(TOPIC));
      List<AlterConfigOp> operations = new ArrayList<>();
      for (String name :
          List.of(TopicConfig.RETENTION_BYTES_CONFIG, TopicConfig.SEGMENT_BYTES_CONFIG)) {
        long brokerBytes = Long.parseLong(brokerProperties.getProperty("log." + name).strip());
        long limitBytes =
            Math.max(
                MIN_LIMIT_BYTES, brokerBytes / partitionCount * KafkaTopics.CHANGE_PARTITION_COUNT);
        if (brokerBytes > 0 && limitBytes < Long.parseLong(config.get(name).value())) {
          LOG.info("Setting {}={} on topic={}", name, limitBytes, TOPIC.name());
          operations.add(
              new AlterConfigOp(
                  new ConfigEntry(name, Long.toString(limitBytes)), AlterConfigOp.OpType.SET));
        }
      }
      admin.incrementalAlterConfigs(Map.of(TOPIC, operations)).all().get();
    }
  }
}
