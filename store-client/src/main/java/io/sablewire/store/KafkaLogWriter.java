package io.sablewire.store;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.runtime.ThreadPriority;
import io.sablewire.store.AppendQueue.Entry;
import io.sablewire.store.format.Frames;
import io.sablewire.store.proto.StoreRpc.LogEntry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
 * Commits entries to Kafka in groups: on a root, those of all builders. It never blocks its
 * callers.
 *
 * <p>Each produce request costs an fsync on every broker, so requests keep an interval, and what
 * arrives meanwhile is packed into the next. Small batches go first and share frames; bulk frames
 * fill the rest. A broker serves a connection's requests one after another, so each request in
 * flight has a connection of its own, and a domain is in at most one of them. See
 * journal/edge-log-designs.md.
 */
public final class KafkaLogWriter extends EdgeLogWriter {
  /** Builders limit what they send, so only a stalled log with dozens of builders reaches this. */
  private static final int MAX_QUEUED_BYTES = 96 << 20;

  private static final int MAX_REQUEST_BULK_BYTES = 5 << 18;
  private static final int MAX_REQUEST_SMALL_FRAMES = 3;

  /**
   * Beside small batches, bulk payload is limited to less than an edge node can apply, so that the
   * next small frame does not wait for it.
   */
  private static final int SHARED_BULK_BYTES_PER_MICROSECOND = 48;

  private static final int PRODUCER_BATCH_BYTES = 2 << 20;

  private final List<Producer<byte[], byte[]>> producers;
  private final long intervalNanos;
  private final List<Thread> senders = new ArrayList<>();
  // Its holder composes the next request, so that a new entry wakes at most one thread.
  private final Lock composerLock = new ReentrantLock();
  // Guarded by composerLock.
  private long nextRequestNanos = System.nanoTime();
  // The fields below are guarded by this.
  private final AppendQueue queue = new AppendQueue();
  private final Set<Integer> inFlightOrderKeys = new HashSet<>();
  private long lastBulkNanos = System.nanoTime();
  private boolean isClosed;

  /**
   * Connects to the edge log, whose topic the caller has created.
   *
   * @param connectionCount the most requests in flight
   * @param interval the least time between the starts of two requests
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
    this.producers = producers;
    intervalNanos = interval.toNanos();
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

  /** Cancelling the result discards the entries that have not been sent. */
  @Override
  public synchronized CompletableFuture<Long> appendEntries(List<LogEntry> entries) {
    if (entries.isEmpty() || !entries.stream().allMatch(KafkaLogWriter::hasValidSize)) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException("An append has no entries, or an entry of an invalid size"));
    }
    if (queue.getHeapBytes() >= MAX_QUEUED_BYTES) {
      queue.discardFailedEntries();
    }
    if (isClosed || queue.getHeapBytes() >= MAX_QUEUED_BYTES) {
      return CompletableFuture.failedFuture(
          new IllegalStateException(
              "Cannot append to the edge log: isClosed=%s queuedBytes=%d"
                  .formatted(isClosed, queue.getHeapBytes())));
    }
    notifyAll();
    return queue.addEntries(entries);
  }

  private static boolean hasValidSize(LogEntry entry) {
    return entry.getPayload().size() <= MAX_SMALL_BATCH_BYTES
        && entry.getFrame().size() <= Frames.MAX_FRAME_BYTES
        && entry.getFramePayloadBytes() >= 0;
  }

  private void sendRequests(Producer<byte[], byte[]> producer) {
    // Like the replication thread: DNS queries would otherwise delay every change.
    ThreadPriority.tryRaiseCurrentThread();
    try {
      while (true) {
        List<List<Entry>> frames = waitForRequest();
        try {
          frames.forEach(entries -> sendFrame(producer, entries));
          producer.flush();
        } finally {
          releaseOrderKeys(frames);
        }
      }
    } catch (InterruptedException | InterruptException e) {
      // Only close() interrupts this thread.
    }
  }

  /** Returns the entries of each frame of the next request. */
  private List<List<Entry>> waitForRequest() throws InterruptedException {
    composerLock.lockInterruptibly();
    try {
      Thread.sleep(Duration.ofNanos(nextRequestNanos - System.nanoTime()));
      synchronized (this) {
        List<List<Entry>> frames = composeRequest();
        while (frames.isEmpty()) {
          wait();
          frames = composeRequest();
        }
        nextRequestNanos = System.nanoTime() + intervalNanos;
        return frames;
      }
    } finally {
      composerLock.unlock();
    }
  }

  private List<List<Entry>> composeRequest() {
    List<List<Entry>> frames = new ArrayList<>();
    while (frames.size() < MAX_REQUEST_SMALL_FRAMES) {
      List<Entry> entries =
          queue.removeSmallEntries(Frames.MAX_PAYLOAD_BYTES, inFlightOrderKeys::contains);
      if (entries.isEmpty()) {
        break;
      }
      frames.add(entries);
    }
    long nowNanos = System.nanoTime();
    long sharedBulkBytes =
        TimeUnit.NANOSECONDS.toMicros(nowNanos - lastBulkNanos) * SHARED_BULK_BYTES_PER_MICROSECOND;
    // An edit that follows bulk frames of its domain would wait for a whole further request.
    int maxBulkBytes =
        frames.isEmpty() || queue.hasSmallBulkEntry()
            ? MAX_REQUEST_BULK_BYTES
            : Math.clamp(sharedBulkBytes, 0, MAX_REQUEST_BULK_BYTES);
    for (Entry entry : queue.removeBulkEntries(maxBulkBytes, inFlightOrderKeys::contains)) {
      frames.add(List.of(entry));
      lastBulkNanos = nowNanos;
    }
    Iterables.concat(frames).forEach(entry -> inFlightOrderKeys.add(entry.getOrderKey()));
    inFlightOrderKeys.remove(0);
    return frames;
  }

  private synchronized void releaseOrderKeys(List<List<Entry>> frames) {
    Iterables.concat(frames).forEach(entry -> inFlightOrderKeys.remove(entry.getOrderKey()));
    if (queue.getHeapBytes() > 0) {
      notifyAll();
    }
  }

  /** Sends one finished frame, or small payloads as one frame. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback receives the outcome.
  private static void sendFrame(Producer<byte[], byte[]> producer, List<Entry> entries) {
    LogEntry first = entries.getFirst().content();
    byte[] frame = first.hasFrame() ? first.getFrame().toByteArray() : packPayloads(entries);
    try {
      producer.send(
          new ProducerRecord<>(KafkaTopics.EDGE_LOG, 0, null, frame),
          (metadata, error) -> {
            if (error != null) {
              AppendQueue.failEntries(entries, error);
            } else if (!metadata.hasOffset()) {
              AppendQueue.failEntries(
                  entries, new KafkaException("A retried append returned no offset"));
            } else {
              AppendQueue.acknowledgeEntries(entries, metadata.offset() + 1);
            }
          });
    } catch (KafkaException e) {
      AppendQueue.failEntries(entries, e);
    }
  }

  private static byte[] packPayloads(List<Entry> entries) {
    ByteBuffer payload =
        ByteBuffer.allocate(entries.stream().mapToInt(Entry::getPayloadBytes).sum());
    entries.forEach(entry -> entry.content().getPayload().copyTo(payload));
    return Frames.encodeFrame(payload.array());
  }

  @Override
  public void close() {
    List<Entry> unsentEntries;
    synchronized (this) {
      isClosed = true;
      unsentEntries = queue.removeAllEntries();
    }
    AppendQueue.failEntries(
        unsentEntries, new IllegalStateException("The edge-log writer was closed"));
    senders.forEach(Thread::interrupt);
    senders.forEach(Uninterruptibles::joinUninterruptibly);
    producers.forEach(producer -> producer.close(Duration.ZERO));
  }
}
