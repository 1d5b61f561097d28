package io.sablewire.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.KafkaTopics;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.LogFormat.LogRecord;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Properties;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;

/**
 * Appends batches to the edge log. Thread-safe.
 *
 * <p>Each produce request costs an fsync on every broker, so one request is in flight, and what
 * arrives meanwhile is packed into the next. Small batches go first and share frames; bulk frames
 * fill the rest of the request. Batches of one domain keep the order of their calls.
 */
public final class EdgeLogWriter implements AutoCloseable {
  private static final int MAX_SMALL_BATCH_BYTES = 16 << 10;
  private static final int MAX_QUEUED_BYTES = 16 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 64;
  private static final int MAX_REQUEST_BULK_BYTES = 5 << 18;
  private static final int MAX_REQUEST_SMALL_FRAMES = 3;

  /**
   * Beside small batches, bulk payload is limited to less than an edge node can apply in the time
   * of one request, so that the next small frame does not wait for it.
   */
  private static final int SHARED_BULK_BYTES_PER_MICROSECOND = 48;

  private static final int PRODUCER_BATCH_BYTES = 2 << 20;

  /** A small payload, or a finished frame. {@code domain} is set on the last entry of a batch. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Entry(
      byte[] bytes,
      boolean isFrame,
      int payloadBytes,
      @Nullable DnsName domain,
      CompletableFuture<Long> position) {
    static Entry ofPayload(byte[] payload, @Nullable DnsName domain) {
      return new Entry(payload, false, payload.length, domain, new CompletableFuture<>());
    }

    static Entry ofFrame(byte[] frame, int payloadBytes, @Nullable DnsName domain) {
      return new Entry(frame, true, payloadBytes, domain, new CompletableFuture<>());
    }
  }

  /** A queue of entries, with their size and the domains of their batches. */
  private static final class Lane {
    final Queue<Entry> entries = new ArrayDeque<>();
    final Multiset<DnsName> domains = HashMultiset.create();
    long queuedBytes;
    int smallEntryCount;

    void addEntry(Entry entry) {
      entries.add(entry);
      smallEntryCount += entry.isFrame() ? 0 : 1;
      queuedBytes += entry.bytes().length + ENTRY_OVERHEAD_BYTES;
      if (entry.domain() != null) {
        domains.add(entry.domain());
      }
    }

    /**
     * Removes at least one entry, and more up to {@code maxBytes} of payload, stopping at a blocked
     * one.
     */
    List<Entry> removeEntries(int maxBytes, Predicate<Entry> isBlocked) {
      List<Entry> removed = new ArrayList<>();
      long removedBytes = 0;
      while (!entries.isEmpty() && !isBlocked.test(entries.element())) {
        removedBytes += entries.element().payloadBytes();
        if (removedBytes > maxBytes && !removed.isEmpty()) {
          break;
        }
        Entry entry = entries.remove();
        smallEntryCount -= entry.isFrame() ? 0 : 1;
        queuedBytes -= entry.bytes().length + ENTRY_OVERHEAD_BYTES;
        domains.remove(entry.domain());
        removed.add(entry);
      }
      return removed;
    }
  }

  private final Producer<byte[], byte[]> producer;
  private final Thread sender;
  // The fields below are guarded by this.
  private final Lane smallLane = new Lane();
  private final Lane bulkLane = new Lane();
  private boolean isClosed;

  /** Connects to the edge log, whose topic the caller has created. */
  public EdgeLogWriter(KafkaOptions kafka, String clientId) {
    this(new KafkaProducer<>(createProperties(kafka, clientId)));
  }

  EdgeLogWriter(Producer<byte[], byte[]> producer) {
    this.producer = producer;
    sender = Thread.ofPlatform().name("edge-log-writer").daemon().start(this::sendRequests);
  }

  private static Properties createProperties(KafkaOptions kafka, String clientId) {
    Properties properties = kafka.createProducerProperties(clientId);
    properties.put(ProducerConfig.ACKS_CONFIG, "all");
    properties.put(ProducerConfig.COMPRESSION_TYPE_CONFIG, "none");
    // The sender flushes each request, so the linger time only keeps its frames together.
    properties.put(ProducerConfig.LINGER_MS_CONFIG, "100");
    properties.put(ProducerConfig.BATCH_SIZE_CONFIG, PRODUCER_BATCH_BYTES);
    return properties;
  }

  /**
   * Encodes and queues {@code batches}, and blocks while the queue is full.
   *
   * @return a position at which every batch has been accepted or rejected. After a failure, any of
   *     them may still be appended. Callbacks run on the producer's thread and must not block.
   * @throws IllegalArgumentException if a batch exceeds {@link EdgeBatch.MAX_BYTES}
   */
  public CompletableFuture<Long> append(List<EdgeBatch> batches) {
    if (batches.isEmpty()) {
      return appendBarrier();
    }
    List<List<Entry>> encodedBatches = batches.stream().map(EdgeLogWriter::encodeBatch).toList();
    List<CompletableFuture<Long>> positions = new ArrayList<>();
    synchronized (this) {
      for (List<Entry> entries : encodedBatches) {
        enqueueEntries(entries);
        entries.forEach(entry -> positions.add(entry.position()));
      }
    }
    return CompletableFuture.allOf(positions.toArray(CompletableFuture[]::new))
        .thenApply(_ -> Collections.max(Lists.transform(positions, CompletableFuture::join)));
  }

  /** Returns a position at or after every record that was committed before this call. */
  public CompletableFuture<Long> appendBarrier() {
    return appendControlRecord(
        LogRecord.newBuilder()
            .setNonce(ThreadLocalRandom.current().nextLong())
            .setBeginsFill(true)
            .build());
  }

  /** Appends a small record that holds no batches. */
  public CompletableFuture<Long> appendControlRecord(LogRecord record) {
    Entry entry = Entry.ofPayload(record.toByteArray(), null);
    enqueueEntries(List.of(entry));
    return entry.position();
  }

  private static List<Entry> encodeBatch(EdgeBatch batch) {
    byte[] payload = StoreCodec.encodeRecord(batch);
    checkArgument(
        payload.length <= EdgeBatch.MAX_BYTES,
        "Batch of domain=%s has %s bytes, above maxBatchBytes=%s",
        batch.domain(),
        payload.length,
        EdgeBatch.MAX_BYTES);
    if (payload.length <= MAX_SMALL_BATCH_BYTES) {
      return List.of(Entry.ofPayload(payload, batch.domain()));
    }
    List<byte[]> frames = Frames.encodeFrames(payload, ThreadLocalRandom.current().nextLong());
    List<Entry> entries = new ArrayList<>();
    for (byte[] frame : frames) {
      entries.add(
          Entry.ofFrame(
              frame,
              payload.length / frames.size(),
              entries.size() == frames.size() - 1 ? batch.domain() : null));
    }
    return entries;
  }

  private synchronized void enqueueEntries(List<Entry> entries) {
    Entry last = entries.getLast();
    Lane lane = last.isFrame() || bulkLane.domains.contains(last.domain()) ? bulkLane : smallLane;
    try {
      while (lane.queuedBytes >= MAX_QUEUED_BYTES && !isClosed) {
        wait();
      }
      if (!isClosed) {
        entries.forEach(lane::addEntry);
        notifyAll();
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    failEntries(entries, new IllegalStateException("Cannot append: closed or interrupted"));
  }

  private void sendRequests() {
    long requestMicros = 0;
    try {
      while (true) {
        List<List<Entry>> smallFrames = new ArrayList<>();
        List<Entry> bulkEntries;
        synchronized (this) {
          while (smallLane.entries.isEmpty() && bulkLane.entries.isEmpty()) {
            wait();
          }
          while (!smallLane.entries.isEmpty() && smallFrames.size() < MAX_REQUEST_SMALL_FRAMES) {
            smallFrames.add(smallLane.removeEntries(Frames.MAX_PAYLOAD_BYTES, _ -> false));
          }
          // An edit that follows bulk frames of its domain would wait for a whole further request.
          int maxBulkBytes =
              smallFrames.isEmpty() || bulkLane.smallEntryCount > 0
                  ? MAX_REQUEST_BULK_BYTES
                  : Math.clamp(
                      requestMicros * SHARED_BULK_BYTES_PER_MICROSECOND, 0, MAX_REQUEST_BULK_BYTES);
          bulkEntries =
              bulkLane.removeEntries(
                  maxBulkBytes, entry -> smallLane.domains.contains(entry.domain()));
          notifyAll();
        }
        Stopwatch request = Stopwatch.createStarted();
        smallFrames.forEach(this::sendFrame);
        bulkEntries.forEach(entry -> sendFrame(List.of(entry)));
        producer.flush();
        requestMicros = request.elapsed(TimeUnit.MICROSECONDS);
      }
    } catch (InterruptedException | InterruptException e) {
      // Only close() interrupts this thread.
    }
  }

  /** Sends one finished frame, or small payloads as one frame. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback receives the outcome.
  private void sendFrame(List<Entry> entries) {
    byte[] frame = entries.getFirst().bytes();
    if (!entries.getFirst().isFrame()) {
      ByteArrayOutputStream payload = new ByteArrayOutputStream();
      entries.forEach(entry -> payload.writeBytes(entry.bytes()));
      frame = Frames.encodeFrame(payload.toByteArray());
    }
    try {
      producer.send(
          new ProducerRecord<>(KafkaTopics.EDGE_LOG, 0, null, frame),
          (metadata, error) -> {
            if (error != null) {
              failEntries(entries, error);
            } else if (!metadata.hasOffset()) {
              failEntries(entries, new KafkaException("A retried append returned no offset"));
            } else {
              entries.forEach(entry -> entry.position().complete(metadata.offset() + 1));
            }
          });
    } catch (KafkaException e) {
      failEntries(entries, e);
    }
  }

  private static void failEntries(Collection<Entry> entries, Exception error) {
    entries.forEach(entry -> entry.position().completeExceptionally(error));
  }

  /** Fails the appends that have not been acknowledged. */
  @Override
  public void close() {
    List<Entry> unsentEntries = new ArrayList<>();
    synchronized (this) {
      isClosed = true;
      unsentEntries.addAll(smallLane.removeEntries(Integer.MAX_VALUE, _ -> false));
      unsentEntries.addAll(bulkLane.removeEntries(Integer.MAX_VALUE, _ -> false));
      notifyAll();
    }
    failEntries(unsentEntries, new IllegalStateException("The edge-log writer was closed"));
    sender.interrupt();
    Uninterruptibles.joinUninterruptibly(sender);
    producer.close(Duration.ZERO);
  }
}
