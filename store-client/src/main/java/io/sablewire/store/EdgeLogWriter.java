package io.sablewire.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.UnsafeByteOperations;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.core.store.Mutation;
import io.sablewire.store.format.Frames;
import io.sablewire.store.format.LogIdentity;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.LogFormat.LogRecord;
import io.sablewire.store.proto.StoreRpc.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Appends batches to the edge log. Batches of one domain keep the order of their calls, and small
 * batches pass the large ones of other domains. Thread-safe.
 */
public abstract class EdgeLogWriter implements AutoCloseable {
  static final int MAX_SMALL_BATCH_BYTES = 16 << 10;
  private static final HashFunction ORDER_HASH = Hashing.murmur3_32_fixed();

  /**
   * Encodes and queues {@code batches}. It may block while the queue is full.
   *
   * @return a position at which every batch has been accepted or rejected. After a failure, any of
   *     them may still be appended. Callbacks run on an I/O thread and must not block.
   * @throws IllegalArgumentException if a batch exceeds {@link EdgeBatch#MAX_BYTES}
   */
  public final CompletableFuture<Long> append(List<EdgeBatch> batches) {
    return batches.isEmpty() ? appendBarrier() : appendEntries(encodeBatches(batches));
  }

  static List<LogEntry> encodeBatches(List<EdgeBatch> batches) {
    List<LogEntry> entries = new ArrayList<>(batches.size());
    // One value for all batches, so that the compression of a frame removes its copies.
    long builtAtMillis = System.currentTimeMillis();
    batches.forEach(batch -> encodeBatch(batch, builtAtMillis, entries));
    return entries;
  }

  /** Returns a position at or after every record that was committed before this call. */
  public final CompletableFuture<Long> appendBarrier() {
    return appendEntries(List.of(createBarrierEntry()));
  }

  /** Appends a small record that holds no batches. */
  public final CompletableFuture<Long> appendControlRecord(LogRecord record) {
    return appendEntries(List.of(createControlEntry(record)));
  }

  /** Like {@link #append}, for at least one encoded entry. */
  public abstract CompletableFuture<Long> appendEntries(List<LogEntry> entries);

  /** Fails the appends that have not been acknowledged. */
  @Override
  public abstract void close();

  /** Returns a record without effect, unless it is the first of the log. */
  public static LogRecord.Builder createBarrier() {
    return LogRecord.newBuilder()
        .setNonce(ThreadLocalRandom.current().nextLong())
        .setBeginsFill(true)
        .setLogId(LogIdentity.createLogId(0));
  }

  static LogEntry createBarrierEntry() {
    return createControlEntry(createBarrier().build());
  }

  private static LogEntry createControlEntry(LogRecord record) {
    return LogEntry.newBuilder().setPayload(record.toByteString()).build();
  }

  private static boolean putsImagePointer(EdgeBatch batch) {
    for (Mutation mutation : batch.mutations()) {
      if (mutation instanceof Mutation.Put && ImageKeys.ALL_POINTER_KEYS.contains(mutation.key())) {
        return true;
      }
    }
    return false;
  }

  private static void encodeBatch(EdgeBatch batch, long builtAtMillis, List<LogEntry> entries) {
    byte[] payload = StoreCodec.encodeRecord(batch, builtAtMillis);
    checkArgument(
        payload.length <= EdgeBatch.MAX_BYTES,
        "Batch of domain=%s has %s bytes, above maxBatchBytes=%s",
        batch.domain(),
        payload.length,
        EdgeBatch.MAX_BYTES);
    // All builders compute the same key for a domain. 0 stands for no domain.
    int orderKey = ORDER_HASH.hashBytes(batch.domain().key().bytes().array()).asInt() | 1;
    LogEntry.Builder entry = LogEntry.newBuilder().setOrderKey(orderKey);
    boolean putsPointer = putsImagePointer(batch);
    // Small batches share frames of the first format version.
    if (payload.length <= MAX_SMALL_BATCH_BYTES && !putsPointer) {
      entries.add(entry.setPayload(UnsafeByteOperations.unsafeWrap(payload)).build());
      return;
    }
    List<byte[]> frames =
        Frames.encodeFrames(
            payload,
            ThreadLocalRandom.current().nextLong(),
            putsPointer ? Frames.IMAGE_FORMAT_VERSION : Frames.FORMAT_VERSION);
    entry.setFramePayloadBytes(payload.length / frames.size());
    frames.forEach(
        frame -> entries.add(entry.setFrame(UnsafeByteOperations.unsafeWrap(frame)).build()));
  }
}
