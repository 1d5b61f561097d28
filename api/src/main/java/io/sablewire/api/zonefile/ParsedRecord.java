package io.sablewire.api.zonefile;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * One record as bytes that sort by name, type and line: the name key, 0x00 (lower than the first
 * byte of any label), type (2 bytes), line (8), TTL (4), RDATA, and the key's length (2).
 */
final class ParsedRecord implements Comparable<ParsedRecord> {
  private static final int TYPE_OFFSET = 1;
  private static final int LINE_OFFSET = TYPE_OFFSET + Short.BYTES;
  private static final int TTL_OFFSET = LINE_OFFSET + Long.BYTES;
  private static final int RDATA_OFFSET = TTL_OFFSET + Integer.BYTES;

  private final byte[] bytes;

  ParsedRecord(byte[] bytes) {
    this.bytes = bytes;
  }

  static ParsedRecord encode(NameKey name, int type, long line, int ttl, Bytes rdata) {
    byte[] key = name.bytes().array();
    return new ParsedRecord(
        ByteBuffer.allocate(key.length + RDATA_OFFSET + rdata.length() + Short.BYTES)
            .put(key)
            .put((byte) 0)
            .putShort((short) type)
            .putLong(line)
            .putInt(ttl)
            .put(rdata.array())
            .putShort((short) key.length)
            .array());
  }

  byte[] getBytes() {
    return bytes;
  }

  boolean hasName(NameKey name) {
    byte[] key = name.bytes().array();
    return Arrays.equals(bytes, 0, getKeyLength(), key, 0, key.length);
  }

  boolean isNameBefore(Bytes nameKey) {
    return Arrays.compareUnsigned(bytes, nameKey.array()) < 0;
  }

  NameKey getName() {
    return new NameKey(Bytes.wrap(Arrays.copyOf(bytes, getKeyLength())));
  }

  int getType() {
    return ByteBuffer.wrap(bytes).getChar(getKeyLength() + TYPE_OFFSET);
  }

  long getLine() {
    return ByteBuffer.wrap(bytes).getLong(getKeyLength() + LINE_OFFSET);
  }

  int getTtl() {
    return ByteBuffer.wrap(bytes).getInt(getKeyLength() + TTL_OFFSET);
  }

  Bytes getRdata() {
    return Bytes.wrap(
        Arrays.copyOfRange(bytes, getKeyLength() + RDATA_OFFSET, bytes.length - Short.BYTES));
  }

  private int getKeyLength() {
    return ByteBuffer.wrap(bytes).getChar(bytes.length - Short.BYTES);
  }

  @Override
  public int compareTo(ParsedRecord other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }
}
