package io.sablewire.edge.replication;

import static java.util.Objects.requireNonNull;

import io.sablewire.runtime.KafkaTopics;
import io.sablewire.store.EdgeLogWriter;
import io.sablewire.store.StoreUnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** The offsets that the edge log retains. A deposed Kafka leader can report too low an end. */
record LogBounds(long startOffset, long endOffset) {
  static final TopicPartition PARTITION = new TopicPartition(KafkaTopics.EDGE_LOG, 0);
  static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

  static LogBounds read(KafkaConsumer<byte[], byte[]> consumer) {
    return new LogBounds(
        requireNonNull(consumer.beginningOffsets(List.of(PARTITION), READ_TIMEOUT).get(PARTITION)),
        requireNonNull(consumer.endOffsets(List.of(PARTITION), READ_TIMEOUT).get(PARTITION)));
  }

  /** Returns whether a new record proves that the log has lost the applied {@code position}. */
  static boolean confirmLoss(EdgeLogWriter writer, long position) throws InterruptedException {
    return awaitAppend(writer.appendBarrier()) <= position;
  }

  /** Returns the position of {@code append}, whose wait the writer's timeouts bound. */
  static long awaitAppend(CompletableFuture<Long> append) throws InterruptedException {
    try {
      return append.get();
    } catch (ExecutionException e) {
      throw new StoreUnavailableException("An append failed: " + e.getCause(), e);
    }
  }
}
