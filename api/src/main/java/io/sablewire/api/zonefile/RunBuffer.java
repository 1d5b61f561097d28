package io.sablewire.api.zonefile;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.annotations.VisibleForTesting;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The records of one run in one array, each after its 32-bit length. As objects they survived young
 * collections, and comparing them missed the cache, so they are sorted five bytes at a time, as
 * primitive longs (journal/zone-file-import.md).
 */
final class RunBuffer {
  private static final int OFFSET_BITS = 23;
  private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;
  private static final int DIGIT_BYTES = 5;

  /** Above the longest name key, type and line together. */
  private static final int MAX_RADIX_DEPTH = 1_000;

  private final Consumer<RunBuffer> overflowHandler;
  private ByteBuffer data;

  /** The offset of each record in the low bits. The sort keeps its current digit above them. */
  private long[] entries = new long[64];

  private int recordCount;

  @VisibleForTesting
  RunBuffer(int expectedBytes) {
    this(expectedBytes, _ -> {});
  }

  /** {@code overflowHandler} must empty the buffer, which is too full for another record. */
  RunBuffer(int expectedBytes, Consumer<RunBuffer> overflowHandler) {
    this.overflowHandler = overflowHandler;
    data = ByteBuffer.allocate(expectedBytes);
  }

  int getRecordCount() {
    return recordCount;
  }

  /** Returns the length of all keys and RDATA. */
  int getDataBytes() {
    return data.position() - recordCount * (Integer.BYTES + ParsedRecord.OVERHEAD_BYTES);
  }

  private boolean isFull() {
    return data.position() > OFFSET_MASK;
  }

  /** The key and the RDATA are the remaining bytes of their buffers, which stay unchanged. */
  void addRecord(ByteBuffer key, int type, long line, int ttl, ByteBuffer rdata) {
    startRecord(key.remaining() + rdata.remaining() + ParsedRecord.OVERHEAD_BYTES);
    ParsedRecord.encodeRecord(data, key, type, line, ttl, rdata);
  }

  @VisibleForTesting
  void addRecord(ParsedRecord record) {
    startRecord(record.getLength());
    record.copyTo(data);
  }

  private void startRecord(int length) {
    if (isFull()) {
      overflowHandler.accept(this);
      checkState(!isFull(), "The run is full with %s records", recordCount);
    }
    if (data.remaining() < Integer.BYTES + length) {
      int capacity = Math.min(2 * data.position(), OFFSET_MASK) + Integer.BYTES + length;
      data = ByteBuffer.allocate(capacity + (64 << 10)).put(data.flip());
    }
    if (recordCount == entries.length) {
      entries = Arrays.copyOf(entries, 2 * recordCount);
    }
    entries[recordCount++] = data.position();
    data.putInt(length);
  }

  void clearRecords() {
    data.clear();
    recordCount = 0;
  }

  ParsedRecord getRecord(int index) {
    int start = getOffset(index) + Integer.BYTES;
    return new ParsedRecord(Arrays.copyOfRange(data.array(), start, start + getLength(index)));
  }

  /** Appends a record and its preceding length to {@code target}. */
  void copyRecord(int index, ByteBuffer target) {
    target.put(data.array(), getOffset(index), Integer.BYTES + getLength(index));
  }

  void sortRecords() {
    sortRange(0, recordCount, 0);
  }

  /**
   * Sorts a range whose records agree in their first {@code depth} bytes. Records that agree in
   * name, type and line come from one {@code $GENERATE}, and may stay in any order.
   */
  private void sortRange(int from, int to, int depth) {
    if (to - from < 2 || depth > MAX_RADIX_DEPTH) {
      return;
    }
    boolean hasDigit = false;
    for (int i = from; i < to; i++) {
      hasDigit |= depth < getLength(i);
      entries[i] = readDigit(i, depth) << OFFSET_BITS | getOffset(i);
    }
    if (!hasDigit) {
      return;
    }
    Arrays.sort(entries, from, to);
    int groupStart = from;
    for (int i = from + 1; i <= to; i++) {
      if (i == to || entries[i] >> OFFSET_BITS != entries[groupStart] >> OFFSET_BITS) {
        sortRange(groupStart, i, depth + DIGIT_BYTES);
        groupStart = i;
      }
    }
  }

  private long readDigit(int index, int depth) {
    int start = getOffset(index) + Integer.BYTES;
    return ParsedRecord.readPrefix(data.array(), start + depth, start + getLength(index))
        >>> (Long.SIZE - Byte.SIZE * DIGIT_BYTES);
  }

  private int getOffset(int index) {
    return (int) entries[index] & OFFSET_MASK;
  }

  private int getLength(int index) {
    return data.getInt(getOffset(index));
  }
}
