package io.sablewire.builder;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;

/**
 * Records that are being copied to their own partition or to the dead-letter topic. Their offsets
 * stay uncommitted until the copy is acknowledged. Used by the consumer thread alone.
 */
final class RecordCopier {
  private static final long MAX_PENDING_BYTES = 16 << 20;
  private static final int RECORD_OVERHEAD_BYTES = 512;
  private static final int HEADER_OVERHEAD_BYTES = 128;

  private final List<Copy> copies = new ArrayList<>();
  private long pendingBytes;

  private record Copy(
      int partition,
      long offset,
      long sizeBytes,
      Supplier<CompletableFuture<Void>> sender,
      CompletableFuture<Void> acknowledgement) {
    Copy resendIfFailed() {
      return acknowledgement.isCompletedExceptionally()
          ? new Copy(partition, offset, sizeBytes, sender, sender.get())
          : this;
    }
  }

  static long estimateSizeBytes(ConsumerRecord<byte[], byte[]> record) {
    long sizeBytes =
        (long) RECORD_OVERHEAD_BYTES + record.serializedKeySize() + record.serializedValueSize();
    for (Header header : record.headers()) {
      byte[] value = header.value();
      sizeBytes +=
          HEADER_OVERHEAD_BYTES + header.key().length() + (value == null ? 0 : value.length);
    }
    return sizeBytes;
  }

  void startCopy(ConsumerRecord<byte[], byte[]> record, Supplier<CompletableFuture<Void>> sender) {
    long sizeBytes = estimateSizeBytes(record);
    copies.add(new Copy(record.partition(), record.offset(), sizeBytes, sender, sender.get()));
    pendingBytes += sizeBytes;
  }

  /**
   * Forgets acknowledged copies, resends failed ones, and lowers {@code offsets} to the oldest
   * pending.
   */
  void limitOffsets(Map<Integer, Long> offsets) {
    copies.removeIf(copy -> copy.acknowledgement().state() == Future.State.SUCCESS);
    copies.replaceAll(Copy::resendIfFailed);
    pendingBytes = copies.stream().mapToLong(Copy::sizeBytes).sum();
    copies.forEach(
        copy ->
            offsets.computeIfPresent(
                copy.partition(), (_, offset) -> Math.min(offset, copy.offset())));
  }

  boolean isFull() {
    return pendingBytes > MAX_PENDING_BYTES;
  }
}
