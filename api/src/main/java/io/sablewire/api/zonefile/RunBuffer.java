package io.sablewire.api.zonefile;

import static com.google.common.base.Preconditions.checkState;

import java.nio.ByteBuffer;
import java.util.Arrays;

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

  private ByteBuffer data;

  /** The offset of each record in the low bits. The sort keeps its current digit above them. */
  private long[] entries = new long[64];

  private int recordCount;

  RunBuffer(int expectedBytes) {
    data = ByteBuffer.allocate(expectedBytes);
  }

  int getRecordCount() {
    return recordCount;
  }

  boolean isFull() {
    return data.position() > OFFSET_MASK;
  }

  void addRecord(ParsedRecord record) {
    checkState(!isFull(), "The run is full with %s records", recordCount);
    byte[] bytes = record.getBytes();
    if (data.remaining() < Integer.BYTES + bytes.length) {
      int capacity = Math.min(2 * data.position(), OFFSET_MASK) + Integer.BYTES + bytes.length;
      data = ByteBuffer.allocate(capacity + (64 << 10)).put(data.flip());
    }
    if (recordCount == entries.length) {
      entries = Arrays.copyOf(entries, 2 * recordCount);
    }
    entries[recordCount++] = data.position();
    data.putInt(bytes.length).put(bytes);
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
    byte[] bytes = data.array();
    int start = getOffset(index) + Integer.BYTES;
    int length = getLength(index);
    long digit = 0;
    for (int i = depth; i < depth + DIGIT_BYTES; i++) {
      digit = digit << 8 | (i < length ? bytes[start + i] & 0xff : 0);
    }
    return digit;
  }

  private int getOffset(int index) {
    return (int) entries[index] & OFFSET_MASK;
  }

  private int getLength(int index) {
    return data.getInt(getOffset(index));
  }
}
