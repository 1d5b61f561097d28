package io.sablewire.store.format;

import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Partitions;
import io.sablewire.store.proto.LogFormat.LogRecord;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The logical partitions of a new store that may lack saved domains. While there are any, the
 * absence of a key proves nothing, so no node answers DNS queries (journal/store-fill.md).
 */
public final class UnfilledPartitions {
  /** Holds a bit for each such partition. It is absent once the store is filled. */
  public static final Bytes KEY = EdgeKeys.UNFILLED_PARTITIONS_KEY;

  private UnfilledPartitions() {}

  public static BitSet decodeValue(@Nullable Bytes value) {
    return value == null ? new BitSet() : BitSet.valueOf(value.array());
  }

  /**
   * Returns whether an empty replica may begin with {@code frame}. Only a barrier qualifies: any
   * other first record comes from a process that ran on a previous log, and would not mark the
   * store as unfilled.
   */
  public static boolean isValidFirstFrame(byte[] frame) {
    try {
      LogRecord record = Frames.decodeFrame(frame);
      // The barriers of release b055e2c have only a nonce.
      return record.getBeginsFill()
          || (record.getNonce() != 0
              && record.toBuilder().clearNonce().build().getSerializedSize() == 0);
    } catch (FormatException e) {
      return false;
    }
  }

  /**
   * Returns the set after {@code record}, which ends at {@code position} of the log {@code logId}.
   */
  public static BitSet applyRecord(BitSet unfilled, LogRecord record, long position, long logId) {
    BitSet next = (BitSet) unfilled.clone();
    if (position == 1 && record.getBeginsFill()) {
      next.set(0, Partitions.COUNT);
    }
    record.getFilledPartitionsList().stream()
        .filter(partition -> partition >= 0 && record.getLogId() == logId)
        .forEach(next::clear);
    return next;
  }
}
