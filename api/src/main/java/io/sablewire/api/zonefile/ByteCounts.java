package io.sablewire.api.zonefile;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Counts bytes eight at a time, because one thread examines the whole of a zone file. */
final class ByteCounts {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x7f7f7f7f7f7f7f7fL;

  private ByteCounts() {}

  /** Counts the bytes before {@code end} that equal {@code value}. */
  static int countByte(byte[] text, int end, char value) {
    long pattern = value * 0x0101010101010101L;
    int count = 0;
    int index = 0;
    for (; index <= end - Long.BYTES; index += Long.BYTES) {
      count += Long.bitCount(markZeros((long) LONGS.get(text, index) ^ pattern));
    }
    for (; index < end; index++) {
      count += text[index] == value ? 1 : 0;
    }
    return count;
  }

  /** Counts the line breaks before {@code end}, each of which is LF, CRLF or CR. */
  static int countLineBreaks(byte[] text, int end) {
    int carriageReturnCount = countByte(text, end, '\r');
    int count = countByte(text, end, '\n') + carriageReturnCount;
    for (int i = 1; carriageReturnCount > 0 && i < end; i++) {
      count -= text[i] == '\n' && text[i - 1] == '\r' ? 1 : 0;
    }
    return count;
  }

  /** Returns the high bit of each byte of {@code word} that is zero. */
  private static long markZeros(long word) {
    return ~(((word & LOW_BITS) + LOW_BITS) | word | LOW_BITS);
  }
}
