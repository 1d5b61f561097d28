package io.sablewire.store.image;

import io.sablewire.core.model.Bytes;
import java.util.Arrays;

/**
 * Encodes consecutive blocks into one buffer. An entry of a block is, with numbers in LEB128:
 *
 * <pre>
 * the length of the prefix that the key shares with the previous key
 * the length of the rest of the key
 * the length of the prefix that the value shares with an earlier, whole value of the block
 * if that is not 0, the offset of that value in the block
 * the length of the rest of the value
 * the rest of the key, and the rest of the value
 * </pre>
 *
 * A reader skips an entry without copying any of it. A block ends with its checksum.
 */
final class BlockEncoder {
  static final int CHECKSUM_BYTES = Integer.BYTES;

  private static final int MAX_HEADER_BYTES = 25;

  /** The type and TTL of a name's first RRset. A value that shares less is stored whole. */
  private static final int MIN_SHARED_VALUE_BYTES = 6;

  private static final int MAX_REFERENCE_COUNT = 8;

  byte[] buffer = new byte[4096];
  int length;
  int entryCount;

  private byte[] lastKey = new byte[64];
  private int lastKeyLength;
  private int blockStart;
  // The whole values of the open block that later values may refer to.
  private final int[] referenceStarts = new int[MAX_REFERENCE_COUNT];
  private final int[] referenceEnds = new int[MAX_REFERENCE_COUNT];
  private int referenceCount;

  int getOpenBlockLength() {
    return length - blockStart;
  }

  Bytes getLastKey() {
    return Bytes.wrap(Arrays.copyOf(lastKey, lastKeyLength));
  }

  /** {@code entry} has a key from {@code start}, and then a value from {@code valueStart}. */
  void addEntry(byte[] entry, int start, int valueStart, int end) {
    int capacity = length + MAX_HEADER_BYTES + end - start + CHECKSUM_BYTES;
    if (capacity > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(capacity, 2 * buffer.length));
    }
    int keyLength = valueStart - start;
    int valueLength = end - valueStart;
    int sharedKeyLength =
        entryCount == 0 ? 0 : Arrays.mismatch(lastKey, 0, lastKeyLength, entry, start, valueStart);
    int sharedValueLength = 0;
    int referenceStart = 0;
    for (int i = 0; i < referenceCount && sharedValueLength == 0; i++) {
      referenceStart = referenceStarts[i];
      int index = Arrays.mismatch(buffer, referenceStart, referenceEnds[i], entry, valueStart, end);
      sharedValueLength = index < 0 ? valueLength : index < MIN_SHARED_VALUE_BYTES ? 0 : index;
    }
    writeNumber(sharedKeyLength);
    writeNumber(keyLength - sharedKeyLength);
    writeNumber(sharedValueLength);
    if (sharedValueLength > 0) {
      writeNumber(referenceStart - blockStart);
    }
    writeNumber(valueLength - sharedValueLength);
    writeBytes(entry, start + sharedKeyLength, valueStart);
    if (sharedValueLength == 0 && referenceCount < MAX_REFERENCE_COUNT) {
      referenceStarts[referenceCount] = length;
      referenceEnds[referenceCount++] = length + valueLength;
    }
    writeBytes(entry, valueStart + sharedValueLength, end);
    if (keyLength > lastKey.length) {
      lastKey = new byte[2 * keyLength];
    }
    System.arraycopy(entry, start, lastKey, 0, keyLength);
    lastKeyLength = keyLength;
    entryCount++;
  }

  /** Reserves the open block's checksum, and returns the block's length. */
  int closeBlock() {
    length += CHECKSUM_BYTES;
    int blockLength = getOpenBlockLength();
    blockStart = length;
    entryCount = 0;
    referenceCount = 0;
    return blockLength;
  }

  /** Removes all blocks. None may be open. */
  void clearBuffer() {
    length = 0;
    blockStart = 0;
  }

  private void writeBytes(byte[] bytes, int from, int to) {
    System.arraycopy(bytes, from, buffer, length, to - from);
    length += to - from;
  }

  private void writeNumber(int number) {
    for (; number >= 0x80; number >>>= 7) {
      buffer[length++] = (byte) (number | 0x80);
    }
    buffer[length++] = (byte) number;
  }
}
