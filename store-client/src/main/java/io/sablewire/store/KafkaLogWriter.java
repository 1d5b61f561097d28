package io.sablewire.store;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.runtime.ThreadPriority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;

/**
 * Commits entries to Kafka in groups. A broker serves a connection's requests one after another, so
 * each request in flight has a connection of its own, and a domain is in at most one of them. See
 * journal/edge-log-designs.md.
 */
public final class KafkaLogWriter extends GroupingLogWriter {
  private static final int PRODUCER_BATCH_BYTES = 2 << 20;

  private final List<Producer<byte[], byte[]>> producers;
  private final List<Thread> senders = new ArrayList<>();
  // Its holder composes the next request, so that a new entry wakes at most one thread.
  private final Lock composerLock = new ReentrantLock();
  // Guarded by this.
  private final Set<Integer> inFlightOrderKeys = new HashSet<>();

  /**
   * Connects to the edge log, whose topic the caller has created.
   *
   * @param connectionCount the most requests in flight
   * @param interval the least mean time between the starts of two requests
   */
  public KafkaLogWriter(
      KafkaOptions kafka, String clientId, int connectionCount, Duration interval) {
    this(
        IntStream.range(0, connectionCount)
            .mapToObj(index -> createProducer(kafka, clientId + "-" + index))
            .toList(),
        interval);
  }

  KafkaLogWriter(List<Producer<byte[], byte[]>> producers, Duration interval) {
    super(interval);
    this.producers = producers;
    for (Producer<byte[], byte[]> producer : producers) {
      senders.add(
          Thread.ofPlatform().name("edge-log-writer").daemon().start(() -> sendRequests(producer)));
    }
  }

  private static Producer<byte[], byte[]> createProducer(KafkaOptions kafka, String clientId) {
    Properties properties = kafka.createProducerProperties(clientId);
    properties.put(ProducerConfig.COMPRESSION_TYPE_CONFIG, "none");
    // The sender flushes each request, so the linger time only keeps its frames together.
    properties.put(ProducerConfig.LINGER_MS_CONFIG, "100");
    properties.put(ProducerConfig.BATCH_SIZE_CONFIG, PRODUCER_BATCH_BYTES);
    return new KafkaProducer<>(properties);
  }

  private void sendRequests(Producer<byte[], byte[]> producer) {
    // Like the replication thread: DNS queries would otherwise delay every change.
    ThreadPriority.tryRaiseCurrentThread();
    try {
      while (true) {
        List<PendingFrame> frames = waitForRequest();
        try {
          frames.forEach(frame -> sendFrame(producer, frame));
          producer.flush();
        } finally {
          releaseOrderKeys(frames);
        }
      }
    } catch (InterruptedException | InterruptException e) {
      // Only close() interrupts this thread.
    }
  }

  private List<PendingFrame> waitForRequest() throws InterruptedException {
    composerLock.lockInterruptibly();
    try {
      Thread.sleep(Duration.ofNanos(computeDelayNanos()));
      synchronized (this) {
        List<PendingFrame> frames = composeFrames(inFlightOrderKeys::contains);
        while (frames.isEmpty()) {
          wait();
          frames = composeFrames(inFlightOrderKeys::contains);
        }
        frames.forEach(frame -> frame.listOrderKeys().forEach(inFlightOrderKeys::add));
        return frames;
      }
    } finally {
      composerLock.unlock();
    }
  }

  private synchronized void releaseOrderKeys(List<PendingFrame> frames) {
    frames.forEach(frame -> frame.listOrderKeys().forEach(inFlightOrderKeys::remove));
    if (hasQueuedEntries()) {
      notifyAll();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback receives the outcome.
  private static void sendFrame(Producer<byte[], byte[]> producer, PendingFrame frame) {
    try {
      producer.send(
          new ProducerRecord<>(KafkaTopics.EDGE_LOG, 0, null, frame.encodeFrame()),
          (metadata, error) -> {
            if (error != null) {
              frame.fail(error);
            } else if (!metadata.hasOffset()) {
              frame.fail(new KafkaException("A retried append returned no offset"));
            } else {
              frame.acknowledge(metadata.offset() + 1);
            }
          });
    } catch (KafkaException e) {
      frame.fail(e);
    }
  }

  @Override
  public void close() {
    super.close();
    senders.forEach(Thread::interrupt);
    senders.forEach(Uninterruptibles::joinUninterruptibly);
    producers.forEach(producer -> producer.close(Duration.ZERO));
  }
}
