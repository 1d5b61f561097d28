package io.sablewire.store.image;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Decodes a verified copy of one block of {@link BlockEncoder}. Not thread-safe. */
final class BlockDecoder {
  private byte[] block = new byte[1280];
  private int end;
  private int position;

  // The current entry.
  private byte[] key = new byte[64];
  private int sharedKeyLength;
  private int keySuffixLength;
  private int keySuffixStart;
  private int sharedValueLength;
  private int referenceStart;
  private int valueSuffixLength;

  /**
   * Copies and verifies a block, and returns the copy. The copy is the only access to the mapping,
   * because the JVM survives a SIGBUS in it (after a truncation or a disk error), but not in
   * CRC32C.
   */
  ByteBuffer loadBlock(MemorySegment file, BlockAddress address) {
    if (block.length < address.length()) {
      block = new byte[address.length()];
    }
    position = 0;
    end = address.length() - BlockEncoder.CHECKSUM_BYTES;
    // A copy that faults must not leave an earlier copy of the same block.
    ByteBuffer copy = ByteBuffer.wrap(block).putInt(0, -1).putInt(end, 0);
    try {
      MemorySegment.copy(file, ValueLayout.JAVA_BYTE, address.offset(), block, 0, address.length());
      if (copy.getInt(end) == address.computeChecksum(block, 0)) {
        return copy;
      }
      // Compiled code gets the InternalError of a SIGBUS late, at the latest after a native call.
      yieldThread();
    } catch (InternalError e) {
      throw new DamagedImageException("Cannot read the block at offset=" + address.offset(), e);
    }
    throw new DamagedImageException("Wrong checksum of the block at offset=" + address.offset());
  }

  @SuppressWarnings("ThreadPriorityCheck")
  private static void yieldThread() {
    Thread.yield();
  }

  /** Moves from the block's start to the first key at or after {@code target}, if there is one. */
  boolean seekEntry(byte[] target) {
    // Invariant: the previous key is below target, and shares exactly matchLength bytes with it.
    int matchLength = 0;
    while (position < end) {
      readHeader();
      if (sharedKeyLength > matchLength) {
        continue;
      }
      if (sharedKeyLength == matchLength) {
        int limit = Math.min(keySuffixLength, target.length - matchLength);
        int index = 0;
        while (index < limit && block[keySuffixStart + index] == target[matchLength + index]) {
          index++;
        }
        matchLength += index;
        if (index < limit
            ? Byte.compareUnsigned(block[keySuffixStart + index], target[matchLength]) < 0
            : matchLength < target.length) {
          continue;
        }
      }
      assembleKey();
      System.arraycopy(target, 0, key, 0, sharedKeyLength);
      return true;
    }
    return false;
  }

  /** Moves to the next entry, if there is one. */
  boolean advanceEntry() {
    if (position == end) {
      return false;
    }
    readHeader();
    assembleKey();
    return true;
  }

  byte[] copyKey() {
    return Arrays.copyOf(key, sharedKeyLength + keySuffixLength);
  }

  boolean hasKey(byte[] expected) {
    return Arrays.equals(key, 0, sharedKeyLength + keySuffixLength, expected, 0, expected.length);
  }

  byte[] copyValue() {
    byte[] value = new byte[sharedValueLength + valueSuffixLength];
    System.arraycopy(block, referenceStart, value, 0, sharedValueLength);
    System.arraycopy(
        block, keySuffixStart + keySuffixLength, value, sharedValueLength, valueSuffixLength);
    return value;
  }

  BlockAddress getChildAddress() {
    return BlockAddress.decode(ByteBuffer.wrap(copyValue()));
  }

  private void readHeader() {
    sharedKeyLength = readNumber();
    keySuffixLength = readNumber();
    sharedValueLength = readNumber();
    referenceStart = sharedValueLength == 0 ? 0 : readNumber();
    valueSuffixLength = readNumber();
    keySuffixStart = position;
    position += keySuffixLength + valueSuffixLength;
  }

  private void assembleKey() {
    if (key.length < sharedKeyLength + keySuffixLength) {
      key = Arrays.copyOf(key, 2 * (sharedKeyLength + keySuffixLength));
    }
    System.arraycopy(block, keySuffixStart, key, sharedKeyLength, keySuffixLength);
  }

  private int readNumber() {
    int next = block[position++];
    if (next >= 0) {
      return next;
    }
    int number = next & 0x7f;
    for (int shift = 7; next < 0; shift += 7) {
      next = block[position++];
      number |= (next & 0x7f) << shift;
    }
    return number;
  }
}
