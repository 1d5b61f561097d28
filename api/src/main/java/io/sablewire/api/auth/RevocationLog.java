package io.sablewire.api.auth;

import static io.sablewire.zonedb.query.RevocationKeys.formatKey;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.api.http.ApiException;
import io.sablewire.runtime.Backoff;
import io.sablewire.runtime.DamagedBatches;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.zonedb.query.Credential;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revoked credentials, in a compacted Kafka topic. A revocation also deletes the database row,
 * which a restore from backup brings back; this log then keeps the credential invalid. Thread-safe.
 */
public final class RevocationLog {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationLog.class);
  private static final TopicPartition PARTITION = new TopicPartition(KafkaTopics.REVOCATIONS, 0);
  private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(2);
  private static final int FETCH_WAIT_MILLIS = 5_000;

  private final KafkaOptions kafka;
  private final Set<String> revokedKeys = ConcurrentHashMap.newKeySet();
  private final CountDownLatch loaded = new CountDownLatch(1);

  public RevocationLog(KafkaOptions kafka) {
    this.kafka = kafka;
  }

  /** Reads the log until the thread is interrupted. */
  public void followLog() throws InterruptedException {
    Backoff backoff = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(5));
    while (true) {
      try (KafkaConsumer<byte[], byte[]> consumer = createConsumer()) {
        readToEnd(consumer);
        loaded.countDown();
        while (true) {
          pollKeys(consumer);
        }
      } catch (InterruptException _) {
        throw new InterruptedException();
      } catch (KafkaException e) {
        LOG.warn("Cannot read topic={}; retrying: {}", PARTITION.topic(), e.toString());
        DamagedBatches.tryMoveLeadership(kafka, e);
        backoff.sleep();
      }
    }
  }

  /** Reads the log once, and returns the keys for {@link #appendKeys}. */
  public Set<String> readKeys() {
    try (KafkaConsumer<byte[], byte[]> consumer = createConsumer()) {
      readToEnd(consumer);
      return Set.copyOf(revokedKeys);
    }
  }

  /**
   * Like {@link #readKeys}, but does not wait for a node to create the topic in an emptied Kafka.
   */
  public Set<String> readKeysIfPresent() {
    try (KafkaConsumer<byte[], byte[]> consumer = createConsumer()) {
      if (consumer.partitionsFor(PARTITION.topic()).isEmpty()) {
        return Set.of();
      }
    }
    return readKeys();
  }

  private KafkaConsumer<byte[], byte[]> createConsumer() {
    Properties properties = kafka.createConsumerProperties("revocations");
    properties.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, FETCH_WAIT_MILLIS);
    properties.put(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, 2 * FETCH_WAIT_MILLIS);
    return new KafkaConsumer<>(properties);
  }

  private void readToEnd(KafkaConsumer<byte[], byte[]> consumer) {
    consumer.assign(List.of(PARTITION));
    consumer.seekToBeginning(List.of(PARTITION));
    long endOffset = readEndOffset(consumer);
    while (consumer.position(PARTITION) < endOffset) {
      // After records, that request would queue behind the next fetch for FETCH_WAIT_MILLIS.
      if (pollKeys(consumer) == 0) {
        endOffset = readEndOffset(consumer);
      }
    }
  }

  /** Unlike a poll, this times out while Kafka is unavailable. */
  private static long readEndOffset(KafkaConsumer<byte[], byte[]> consumer) {
    return consumer.endOffsets(List.of(PARTITION)).getOrDefault(PARTITION, Long.MAX_VALUE);
  }

  private int pollKeys(KafkaConsumer<byte[], byte[]> consumer) {
    ConsumerRecords<byte[], byte[]> records = consumer.poll(Duration.ofMillis(FETCH_WAIT_MILLIS));
    records.forEach(record -> revokedKeys.add(new String(record.key(), UTF_8)));
    return records.count();
  }

  /** Returns when Kafka has acknowledged all {@code keys}. */
  public void appendKeys(Set<String> keys) throws ExecutionException, InterruptedException {
    // Revocations are too rare to keep a producer and its thread.
    try (KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(kafka.createProducerProperties("revocations"))) {
      List<Future<?>> acknowledgements = new ArrayList<>();
      for (String key : keys) {
        // A null value would be a tombstone, which compaction removes.
        acknowledgements.add(
            producer.send(
                new ProducerRecord<>(
                    PARTITION.topic(), PARTITION.partition(), key.getBytes(UTF_8), new byte[0])));
      }
      for (Future<?> acknowledgement : acknowledgements) {
        acknowledgement.get();
      }
    }
    revokedKeys.addAll(keys);
  }

  /** Returns when Kafka has acknowledged the revocation, or answers 503. */
  public void appendRevocation(String account, Credential.Kind kind, String id)
      throws InterruptedException {
    String key = formatKey(account, kind, id);
    try {
      appendKeys(Set.of(key));
    } catch (ExecutionException | KafkaException e) {
      LOG.warn("Cannot append the revocation of credential={}: {}", key, e.toString());
      throw new ApiException(
          503,
          "Credential id=%s is revoked, but Kafka is unavailable, so a restore from backup would undo that; repeat the request"
              .formatted(id));
    }
  }

  /** Returns whether this node has read the log once, and so accepts account credentials. */
  public boolean isLoaded() {
    return loaded.getCount() == 0;
  }

  /** Blocks until this node has read the log once, or answers 503. */
  public boolean isRevoked(Credential credential) {
    if (!Uninterruptibles.awaitUninterruptibly(loaded, LOAD_TIMEOUT)) {
      throw new ApiException(
          503, "This node has not yet read the revoked credentials from Kafka; retry later");
    }
    return revokedKeys.contains(
        formatKey(credential.account(), credential.kind(), credential.id()));
  }

  /** Blocks until this node has read the log once, and returns a live view of its keys. */
  Set<String> awaitKeys() throws InterruptedException {
    loaded.await();
    return Collections.unmodifiableSet(revokedKeys);
  }
}
