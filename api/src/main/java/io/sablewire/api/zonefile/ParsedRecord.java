package io.sablewire.api.zonefile;

import io.sablewire.core.keys.NameList;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * One record as bytes that sort by name, type and line: the name key, 0x00 (lower than the first
 * byte of any label), type (2 bytes), line (8), TTL (4), RDATA, and the key's length (2). It is a
 * view of an array that nothing modifies.
 */
final class ParsedRecord implements Comparable<ParsedRecord> {
  private static final int TYPE_OFFSET = 1;
  private static final int LINE_OFFSET = TYPE_OFFSET + Short.BYTES;
  private static final int TTL_OFFSET = LINE_OFFSET + Long.BYTES;
  private static final int RDATA_OFFSET = TTL_OFFSET + Integer.BYTES;

  /** The bytes of a record beside its key and its RDATA. */
  static final int OVERHEAD_BYTES = RDATA_OFFSET + Short.BYTES;

  private static final VarHandle CHARS = createView(char[].class);
  private static final VarHandle INTS = createView(int[].class);
  private static final VarHandle LONGS = createView(long[].class);

  private final byte[] bytes;
  private final int start;
  private final int end;

  ParsedRecord(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  ParsedRecord(byte[] bytes, int start, int end) {
    this.bytes = bytes;
    this.start = start;
    this.end = end;
  }

  private static VarHandle createView(Class<?> arrayClass) {
    return MethodHandles.byteArrayViewVarHandle(arrayClass, ByteOrder.BIG_ENDIAN);
  }

  /** Encodes a record, whose key and RDATA are the remaining bytes of their buffers. */
  static void encodeRecord(
      ByteBuffer target, ByteBuffer key, int type, long line, int ttl, ByteBuffer rdata) {
    target
        .put(key.array(), key.arrayOffset() + key.position(), key.remaining())
        .put((byte) 0)
        .putShort((short) type)
        .putLong(line)
        .putInt(ttl)
        .put(rdata.array(), rdata.arrayOffset() + rdata.position(), rdata.remaining())
        .putShort((short) key.remaining());
  }

  /** Returns the eight bytes at {@code offset} as a number, with zeros from {@code end} on. */
  static long readPrefix(byte[] bytes, int offset, int end) {
    if (offset + Long.BYTES <= end) {
      return (long) LONGS.get(bytes, offset);
    }
    long prefix = 0;
    for (int i = offset; i < offset + Long.BYTES; i++) {
      prefix = prefix << 8 | (i < end ? bytes[i] & 0xff : 0);
    }
    return prefix;
  }

  /** Returns a number whose unsigned order, unless two are equal, is that of the records. */
  long getPrefix() {
    return readPrefix(bytes, start, end);
  }

  int getLength() {
    return end - start;
  }

  void copyTo(ByteBuffer target) {
    target.put(bytes, start, end - start);
  }

  /** Returns a record that does not keep the rest of the array reachable. */
  ParsedRecord copy() {
    return new ParsedRecord(Arrays.copyOfRange(bytes, start, end));
  }

  boolean hasName(NameKey name) {
    byte[] key = name.bytes().array();
    return Arrays.equals(bytes, start, getKeyEnd(), key, 0, key.length);
  }

  boolean hasSameName(ParsedRecord other) {
    return Arrays.equals(bytes, start, getKeyEnd(), other.bytes, other.start, other.getKeyEnd());
  }

  boolean isAtApex() {
    return getKeyEnd() == start;
  }

  boolean isNameBefore(Bytes nameKey) {
    return Arrays.compareUnsigned(bytes, start, getKeyEnd(), nameKey.array(), 0, nameKey.length())
        < 0;
  }

  NameKey getName() {
    return new NameKey(Bytes.wrap(Arrays.copyOfRange(bytes, start, getKeyEnd())));
  }

  int getType() {
    return (char) CHARS.get(bytes, getKeyEnd() + TYPE_OFFSET);
  }

  long getLine() {
    return (long) LONGS.get(bytes, getKeyEnd() + LINE_OFFSET);
  }

  int getTtl() {
    return (int) INTS.get(bytes, getKeyEnd() + TTL_OFFSET);
  }

  Bytes getRdata() {
    return Bytes.wrap(Arrays.copyOfRange(bytes, getKeyEnd() + RDATA_OFFSET, end - Short.BYTES));
  }

  /** Adds a name that has only this record. */
  void addAsName(NameList names) {
    int keyEnd = getKeyEnd();
    names.startName(bytes, start, keyEnd);
    names.addSingleRecord(getType(), getTtl(), bytes, keyEnd + RDATA_OFFSET, end - Short.BYTES);
  }

  private int getKeyEnd() {
    return start + (char) CHARS.get(bytes, end - Short.BYTES);
  }

  @Override
  public int compareTo(ParsedRecord other) {
    return Arrays.compareUnsigned(bytes, start, end, other.bytes, other.start, other.end);
  }
}
