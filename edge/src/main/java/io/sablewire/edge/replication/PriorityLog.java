package io.sablewire.edge.replication;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.store.format.StoreCodec;
import io.sablewire.store.proto.LogFormat.Batch;
import io.sablewire.store.proto.LogFormat.LogRecord;
import io.sablewire.store.proto.LogFormat.Write;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The small accepted batches of recent positions, which a lagging child gets ahead of the frames
 * (journal/priority-batches.md). Anything omitted only waits for its frame. Thread-safe.
 */
public final class PriorityLog {
  private static final int MAX_BATCH_WRITES = 64;
  private static final int MAX_BATCH_BYTES = 16 << 10;
  private static final int MAX_POSITION_BYTES = 64 << 10;

  /** More new domains than this at one position are a backfill. */
  private static final int MAX_NEW_DOMAINS = 8;

  /**
   * Above this rate a child lags because of the small batches themselves, and sending them twice
   * would keep it from catching up.
   */
  static final int MAX_BATCHES_PER_SECOND = 4000;

  private static final long MAX_BYTES = 8 << 20;

  // Encoded LogRecord messages by position.
  private final NavigableMap<Long, byte[]> records = new TreeMap<>();
  private final Ticker ticker;
  private long byteCount;
  // Only the replication thread uses the fields below.
  private long second;
  private int batchCount;
  private int previousBatchCount;

  public PriorityLog(Ticker ticker) {
    this.ticker = ticker;
  }

  /** Records the small ones of the batches that were accepted at {@code position}. */
  void recordBatches(long position, List<Batch> acceptedBatches) {
    if (exceedsRate(acceptedBatches)) {
      return;
    }
    boolean isBackfill =
        acceptedBatches.stream().filter(PriorityLog::isNewDomain).count() > MAX_NEW_DOMAINS;
    Set<ByteString> bulkDomains =
        acceptedBatches.stream()
            .filter(
                batch ->
                    (isBackfill && isNewDomain(batch))
                        || batch.getWritesCount() > MAX_BATCH_WRITES
                        || batch.getSerializedSize() > MAX_BATCH_BYTES
                        || needsFrameVersion(batch))
            .map(batch -> batch.getState().getDomain())
            .collect(toSet());
    LogRecord.Builder builder = LogRecord.newBuilder();
    for (Batch batch : acceptedBatches) {
      if (!bulkDomains.contains(batch.getState().getDomain())) {
        builder.addBatches(batch);
      }
    }
    LogRecord record = builder.build();
    if (record.getBatchesCount() > 0 && record.getSerializedSize() <= MAX_POSITION_BYTES) {
      addRecord(position, record.toByteArray());
    }
  }

  /** Counts the batches other than a backfill's, and checks this second and the one before. */
  private boolean exceedsRate(List<Batch> batches) {
    long now = TimeUnit.NANOSECONDS.toSeconds(ticker.read());
    if (now != second) {
      previousBatchCount = now == second + 1 ? batchCount : 0;
      batchCount = 0;
      second = now;
    }
    for (Batch batch : batches) {
      batchCount += isNewDomain(batch) ? 0 : 1;
    }
    return Math.max(batchCount, previousBatchCount) > MAX_BATCHES_PER_SECOND;
  }

  /** A child without image support must stop at such a batch's frame, and not apply it early. */
  private static boolean needsFrameVersion(Batch batch) {
    for (Write write : batch.getWritesList()) {
      if (write.hasPutValue()
          && ImageKeys.ALL_POINTER_KEYS.contains(StoreCodec.decodeBytes(write.getKey()))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isNewDomain(Batch batch) {
    return batch.getParentBatchId() == 0;
  }

  private synchronized void addRecord(long position, byte[] record) {
    if (records.putIfAbsent(position, record) == null) {
      byteCount += record.length;
    }
    while (byteCount > MAX_BYTES) {
      byteCount -= records.pollFirstEntry().getValue().length;
    }
  }

  synchronized void clear() {
    records.clear();
    byteCount = 0;
  }

  /** Returns the first position after {@code position}, with its encoded {@link LogRecord}. */
  synchronized Map.@Nullable Entry<Long, byte[]> findNextRecord(long position) {
    return records.higherEntry(position);
  }
}
