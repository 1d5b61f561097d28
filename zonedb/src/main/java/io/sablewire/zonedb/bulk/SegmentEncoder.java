package io.sablewire.zonedb.bulk;

import io.sablewire.core.keys.NameList;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.ZoneTraits;
import java.util.Arrays;
import org.xbill.DNS.Type;

/** Encodes names that are added in key order, into one {@link Segment} after another. */
final class SegmentEncoder {
  /** Bounds what the first write to a name decodes and encodes again. */
  static final int MAX_NAME_COUNT = 192;

  /** Of the compressed names and the last key. Four such rows fit in a page, with some slack. */
  private static final int TARGET_BYTES = 1_900;

  /** Bounds the same for large records, unless one name alone is larger. */
  private static final int MAX_PLAIN_BYTES = 16 << 10;

  /** Above what a name's lengths and count add to its bytes in a {@link NameList}. */
  private static final int MAX_HEADER_BYTES = 8;

  private byte[] output = new byte[2 * TARGET_BYTES];
  private int length;

  /** The length that would have compressed to the target in the previous segment. */
  private int targetLength = TARGET_BYTES;

  private byte[] lastKey = new byte[64];
  private int lastKeyLength;
  private int nameCount;
  private int rrsetCount;
  private boolean hasWildcard;
  private boolean hasDelegation;
  private boolean hasDname;

  boolean isEmpty() {
    return nameCount == 0;
  }

  /** Returns whether the name fits. An empty segment takes a name of any size. */
  boolean hasCapacity(NameList names, int index) {
    int nameBytes = names.getValueEnd(index) - names.getKeyStart(index);
    // The row stores the last key a second time.
    int keyLength = Math.max(lastKeyLength, names.getValueStart(index) - names.getKeyStart(index));
    return isEmpty()
        || (nameCount < MAX_NAME_COUNT
            && length + MAX_HEADER_BYTES + nameBytes + keyLength <= targetLength);
  }

  void addName(NameList names, int index) {
    byte[] bytes = names.getArray();
    int keyStart = names.getKeyStart(index);
    int keyEnd = names.getValueStart(index);
    int end = names.getValueEnd(index);
    // An RRset's header has 8 bytes in the list, and at most 11 here.
    int maxLength = length + MAX_HEADER_BYTES + 2 * (end - keyStart);
    if (maxLength > output.length) {
      output = Arrays.copyOf(output, 2 * maxLength);
    }
    writeKey(bytes, keyStart, keyEnd);
    int count = 0;
    for (int offset = keyEnd; offset < end; offset = names.getRRsetEnd(offset)) {
      count++;
    }
    writeNumber(count);
    for (int offset = keyEnd; offset < end; offset = names.getRRsetEnd(offset)) {
      int type = names.getType(offset);
      writeNumber(type);
      writeNumber(names.getTtl(offset));
      writeBytes(bytes, names.getRdataStart(offset), names.getRRsetEnd(offset));
      hasDelegation |= type == Type.NS;
      hasDname |= type == Type.DNAME;
    }
    hasWildcard |= NameKey.hasWildcardLabel(bytes, keyStart, keyEnd);
    rrsetCount += count;
    nameCount++;
  }

  /** Returns the names since the last call. */
  Segment closeSegment() {
    byte[] stored = SegmentCompression.compressNames(output, length);
    targetLength = (int) Math.min(MAX_PLAIN_BYTES, (long) TARGET_BYTES * length / stored.length);
    Segment segment =
        new Segment(
            new NameKey(Bytes.wrap(Arrays.copyOf(lastKey, lastKeyLength))),
            rrsetCount,
            new ZoneTraits(hasWildcard, hasDelegation, hasDname),
            Bytes.wrap(stored));
    clearNames();
    return segment;
  }

  void clearNames() {
    length = 0;
    lastKeyLength = 0;
    nameCount = 0;
    rrsetCount = 0;
    hasWildcard = false;
    hasDelegation = false;
    hasDname = false;
  }

  private void writeKey(byte[] bytes, int from, int to) {
    int sharedLength = Math.max(0, Arrays.mismatch(lastKey, 0, lastKeyLength, bytes, from, to));
    writeNumber(sharedLength);
    writeBytes(bytes, from + sharedLength, to);
    lastKeyLength = to - from;
    if (lastKeyLength > lastKey.length) {
      lastKey = new byte[2 * lastKeyLength];
    }
    System.arraycopy(bytes, from, lastKey, 0, lastKeyLength);
  }

  private void writeBytes(byte[] bytes, int from, int to) {
    writeNumber(to - from);
    System.arraycopy(bytes, from, output, length, to - from);
    length += to - from;
  }

  private void writeNumber(int value) {
    for (; value >= 0x80; value >>>= 7) {
      output[length++] = (byte) (value | 0x80);
    }
    output[length++] = (byte) value;
  }
}
