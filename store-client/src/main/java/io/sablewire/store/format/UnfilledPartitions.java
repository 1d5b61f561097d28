package io.sablewire.store.format;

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
  public static final Bytes KEY = Bytes.parseHex("85");

  private UnfilledPartitions() {}

  public static BitSet decodeValue(@Nullable Bytes value) {
    return value == null ? new BitSet() : BitSet.valueOf(value.array());
  }

  /**
   * Returns the set after {@code record}, which ends at {@code position}. A log starts with a
   * root's barrier, because nothing else is appended before a root serves.
   */
  public static BitSet applyRecord(BitSet unfilled, LogRecord record, long position) {
    BitSet next = (BitSet) unfilled.clone();
    if (position == 1 && record.getBeginsFill()) {
      next.set(0, Partitions.COUNT);
    }
    record.getFilledPartitionsList().stream()
        .filter(partition -> partition >= 0)
        .forEach(next::clear);
    return next;
  }
}
