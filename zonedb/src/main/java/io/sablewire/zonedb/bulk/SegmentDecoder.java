package io.sablewire.zonedb.bulk;

import io.sablewire.core.keys.NameList;
import io.sablewire.core.model.Bytes;
import java.util.Arrays;

/** Reads the names of a {@link Segment}. Each key must be followed by a copy or a skip. */
final class SegmentDecoder {
  private final byte[] input;
  private int offset;
  private byte[] key = new byte[64];
  private int keyLength;

  SegmentDecoder(byte[] encoded) {
    input = SegmentCompression.decompressNames(encoded);
  }

  /** Advances to the next name, or returns false at the end. */
  boolean readKey() {
    if (offset == input.length) {
      return false;
    }
    int sharedLength = readNumber();
    int suffixLength = readNumber();
    keyLength = sharedLength + suffixLength;
    if (keyLength > key.length) {
      key = Arrays.copyOf(key, 2 * keyLength);
    }
    System.arraycopy(input, offset, key, sharedLength, suffixLength);
    offset += suffixLength;
    return true;
  }

  boolean isKeyBefore(Bytes other) {
    return Arrays.compareUnsigned(key, 0, keyLength, other.array(), 0, other.length()) < 0;
  }

  Bytes getKey() {
    return Bytes.wrap(Arrays.copyOf(key, keyLength));
  }

  void copyName(NameList names) {
    names.startName(key, 0, keyLength);
    for (int count = readNumber(); count > 0; count--) {
      int type = readNumber();
      int ttl = readNumber();
      int length = readNumber();
      names.addRRset(type, ttl, input, offset, offset + length);
      offset += length;
    }
  }

  void skipName() {
    for (int count = readNumber(); count > 0; count--) {
      var _ = readNumber();
      var _ = readNumber();
      int length = readNumber();
      offset += length;
    }
  }

  private int readNumber() {
    int value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = input[offset++];
      value |= (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
