package io.sablewire.changelog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.Backoff;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;

/** Writes events and dead letters to Kafka. Thread-safe. */
public final class ChangeLogProducer implements ChangePublisher, AutoCloseable {
  /** The builders' consumer group. The outbox reconciler reads its offsets. */
  public static final String CONSUMER_GROUP = "sablewire.builders";

  private static final int MAX_DEAD_LETTER_BYTES = KafkaTopics.MAX_RECORD_BYTES / 4;

  private final Producer<byte[], byte[]> producer;
  private volatile int partitionCount = KafkaTopics.CHANGE_PARTITION_COUNT;

  private ChangeLogProducer(Producer<byte[], byte[]> producer) {
    this.producer = producer;
  }

  /** Creates the topics if they are missing, and waits for their metadata. */
  public static ChangeLogProducer open(KafkaOptions options, String clientId)
      throws InterruptedException {
    KafkaTopics.ensureTopics(options);
    Properties properties = options.createProducerProperties(clientId);
    properties.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, "100");
    // A request carries one batch of a partition, so this raises the rate of a hot domain too.
    properties.putIfAbsent(ProducerConfig.COMPRESSION_TYPE_CONFIG, "lz4");
    // Holds the events of all admitted writes while a broker fails over.
    properties.put(ProducerConfig.BUFFER_MEMORY_CONFIG, 64 << 20);
    // The metadata never expires, so a send blocks only when the buffer is full.
    properties.put(ProducerConfig.METADATA_MAX_IDLE_CONFIG, Duration.ofDays(36_500).toMillis());
    ChangeLogProducer log = new ChangeLogProducer(new KafkaProducer<>(properties));
    Backoff backoff = new Backoff(Duration.ofMillis(10), Duration.ofMillis(500));
    while (!log.loadMetadata()) {
      backoff.sleep();
    }
    return log;
  }

  private boolean loadMetadata() {
    try {
      return !producer.partitionsFor(KafkaTopics.CHANGES).isEmpty()
          && !producer.partitionsFor(KafkaTopics.DEAD_LETTERS).isEmpty();
    } catch (TimeoutException e) {
      return false;
    }
  }

  /** Reads the producer's cached metadata. A stale count is harmless: builders forward events. */
  private int refreshPartitionCount() {
    try {
      partitionCount = producer.partitionsFor(KafkaTopics.CHANGES).size();
    } catch (KafkaException e) {
      // The sends that follow report the error.
    }
    return partitionCount;
  }

  /** Appends one event to {@code partition}. */
  public CompletableFuture<Void> publishChange(Change change, int partition) {
    return sendRecord(
        new ProducerRecord<>(
            KafkaTopics.CHANGES,
            partition,
            change.domain().toString().getBytes(UTF_8),
            EventCodec.encode(change)));
  }

  @Override
  public List<CompletableFuture<Void>> publishChanges(List<Change> changes) {
    List<CompletableFuture<Void>> acknowledgements = new ArrayList<>(changes.size());
    int count = refreshPartitionCount();
    for (Change change : changes) {
      // After one send has blocked and failed, each later one would block as long.
      boolean hasFailed =
          !acknowledgements.isEmpty() && acknowledgements.getLast().isCompletedExceptionally();
      acknowledgements.add(
          hasFailed
              ? acknowledgements.getLast()
              : publishChange(change, Partitions.getIndex(change.domain(), count)));
    }
    return acknowledgements;
  }

  /**
   * Copies an unreadable record to the dead-letter topic, with its origin and {@code reason} in
   * headers. The key and the value are each cut to 2 MiB, so that the copy always fits.
   */
  public CompletableFuture<Void> publishDeadLetter(
      ConsumerRecord<byte[], byte[]> unreadable, String reason) {
    ProducerRecord<byte[], byte[]> copy =
        new ProducerRecord<>(
            KafkaTopics.DEAD_LETTERS,
            unreadable.key() == null ? null : truncateBytes(unreadable.key()),
            unreadable.value() == null ? null : truncateBytes(unreadable.value()));
    copy.headers()
        .add("sablewire-partition", Integer.toString(unreadable.partition()).getBytes(UTF_8))
        .add("sablewire-offset", Long.toString(unreadable.offset()).getBytes(UTF_8))
        .add("sablewire-reason", Ascii.truncate(reason, 1000, "...").getBytes(UTF_8));
    return sendRecord(copy);
  }

  private static byte[] truncateBytes(byte[] bytes) {
    return Arrays.copyOf(bytes, Math.min(bytes.length, MAX_DEAD_LETTER_BYTES));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback reports the outcome.
  private CompletableFuture<Void> sendRecord(ProducerRecord<byte[], byte[]> record) {
    CompletableFuture<Void> acknowledgement = new CompletableFuture<>();
    try {
      producer.send(
          record,
          (_, error) -> {
            if (error == null) {
              acknowledgement.complete(null);
            } else {
              acknowledgement.completeExceptionally(error);
            }
          });
    } catch (KafkaException | IllegalStateException e) {
      acknowledgement.completeExceptionally(e);
    }
    return acknowledgement;
  }

  @Override
  public void close() {
    producer.close(Duration.ofSeconds(2));
  }
}
