package io.sablewire.api.zonefile;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;

/**
 * Sorts records five bytes at a time, as primitive longs. Comparing the records themselves misses
 * the cache on almost every comparison (journal/zone-file-import.md).
 */
final class RunSorter {
  private static final int INDEX_BITS = 23;
  private static final int DIGIT_BYTES = 5;
  private static final int MIN_RADIX_COUNT = 16;
  private static final int MAX_RADIX_DEPTH = 100;

  private RunSorter() {}

  static void sortRecords(ParsedRecord[] records) {
    checkArgument(
        records.length <= 1 << INDEX_BITS, "A run of %s records is too long", records.length);
    sortRange(records, 0, records.length, 0);
  }

  /** Sorts a range whose records agree in their first {@code depth} bytes. */
  private static void sortRange(ParsedRecord[] records, int from, int to, int depth) {
    if (to - from < MIN_RADIX_COUNT || depth > MAX_RADIX_DEPTH) {
      Arrays.sort(records, from, to);
      return;
    }
    ParsedRecord[] unsorted = Arrays.copyOfRange(records, from, to);
    long[] keys = new long[unsorted.length];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = readDigit(unsorted[i].getBytes(), depth) << INDEX_BITS | i;
    }
    Arrays.sort(keys);
    int groupStart = 0;
    for (int i = 0; i < keys.length; i++) {
      records[from + i] = unsorted[(int) keys[i] & ((1 << INDEX_BITS) - 1)];
      if (i + 1 == keys.length || keys[i + 1] >> INDEX_BITS != keys[i] >> INDEX_BITS) {
        sortRange(records, from + groupStart, from + i + 1, depth + DIGIT_BYTES);
        groupStart = i + 1;
      }
    }
  }

  private static long readDigit(byte[] bytes, int offset) {
    long digit = 0;
    for (int i = offset; i < offset + DIGIT_BYTES; i++) {
      digit = digit << 8 | (i < bytes.length ? bytes[i] & 0xff : 0);
    }
    return digit;
  }
}
