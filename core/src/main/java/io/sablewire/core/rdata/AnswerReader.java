package io.sablewire.core.rdata;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.RecordTypes;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Header;

/**
 * A cursor over the answer records of one DNS message. It decodes only what is asked for, and keeps
 * RDATA as sent, which dnsjava does not. Bad input throws {@link InvalidInputException}.
 */
public final class AnswerReader {
  public static final int ANSWER_COUNT_OFFSET = 6;

  private static final int QUESTION_COUNT_OFFSET = 4;
  private static final int QUESTION_FIELD_BYTES = 4;
  private static final int RECORD_FIELD_BYTES = 10;
  private static final int MAX_NAME_BYTES = 255;
  private static final int MAX_LABEL_BYTES = 63;
  private static final int MAX_POINTER_COUNT = 127;
  private static final int POINTER_FLAGS = 0xc0;

  private final byte[] wire;
  private final byte[] name = new byte[MAX_NAME_BYTES];
  private int nameLength;
  private int remainingCount;
  private int ownerStart;
  private int rdataStart;
  private int recordEnd = Header.LENGTH;

  public AnswerReader(byte[] wire) {
    this.wire = wire;
    checkOffset(Header.LENGTH, wire.length);
    for (int i = readUint16(QUESTION_COUNT_OFFSET); i > 0; i--) {
      recordEnd = checkOffset(skipName(recordEnd) + QUESTION_FIELD_BYTES, wire.length);
    }
    remainingCount = readUint16(ANSWER_COUNT_OFFSET);
  }

  /** Moves to the next record, and returns false if there is none. */
  public boolean readRecord() {
    if (remainingCount == 0) {
      return false;
    }
    remainingCount--;
    ownerStart = recordEnd;
    rdataStart = checkOffset(skipName(ownerStart) + RECORD_FIELD_BYTES, wire.length);
    recordEnd = checkOffset(rdataStart + readUint16(rdataStart - Short.BYTES), wire.length);
    if (readUint16(getTypeOffset() + Short.BYTES) != DClass.IN) {
      throw new InvalidInputException("A record has a class other than IN");
    }
    return true;
  }

  public int getTypeOffset() {
    return rdataStart - RECORD_FIELD_BYTES;
  }

  public int getRdataOffset() {
    return rdataStart;
  }

  public int getEndOffset() {
    return recordEnd;
  }

  public int getType() {
    return readUint16(getTypeOffset());
  }

  /** A TTL with the high bit is 0 (RFC 2181 section 8). */
  public int getTtl() {
    return Math.max(0, readInt32(getTypeOffset() + 2 * Short.BYTES));
  }

  /** Returns the serial of an SOA record. */
  public long readSerial() {
    int offset = skipName(skipName(rdataStart));
    checkOffset(offset + Integer.BYTES, recordEnd);
    return Integer.toUnsignedLong(readInt32(offset));
  }

  public DnsName readOwner() {
    expandName(ownerStart);
    return new DnsName(NameKey.fromWire(name, 0));
  }

  /** Returns the validated, canonical RDATA, as {@link RdataCodec#parseImported} does. */
  public Bytes readRdata() {
    int type = getType();
    RecordTypes.checkDataType(type);
    try {
      byte[] rdata = expandRdata(RdataField.getFields(type));
      RdataWireReader.canonicalizeRdata(type, rdata);
      return Bytes.wrap(rdata);
    } catch (InvalidInputException e) {
      throw new InvalidInputException(
          "Invalid %s record at %s: %s"
              .formatted(RecordTypes.formatType(type), readOwner(), e.getMessage()),
          e);
    }
  }

  /**
   * In each type whose names may be compressed (RFC 3597 section 4), only these fields precede
   * them.
   */
  private byte[] expandRdata(List<RdataField> fields) {
    if (!fields.contains(RdataField.NAME)) {
      return Arrays.copyOfRange(wire, rdataStart, recordEnd);
    }
    ByteArrayOutputStream rdata = new ByteArrayOutputStream(64);
    int offset = rdataStart;
    for (RdataField field : fields.subList(0, fields.lastIndexOf(RdataField.NAME) + 1)) {
      if (field == RdataField.NAME) {
        expandName(offset);
        rdata.write(name, 0, nameLength);
        offset = checkOffset(skipName(offset), recordEnd);
      } else {
        int length =
            switch (field) {
              case UINT8, ALGORITHM -> 1;
              case UINT16, RECORD_TYPE -> 2;
              case UINT32, DATE, TIMESTAMP -> 4;
              case STRING -> 1 + readUint8(offset);
              default -> throw new IllegalStateException("field=" + field + " precedes a name");
            };
        rdata.write(wire, offset, checkOffset(offset + length, recordEnd) - offset);
        offset += length;
      }
    }
    rdata.write(wire, offset, recordEnd - offset);
    return rdata.toByteArray();
  }

  private int skipName(int start) {
    int offset = start;
    for (int length = readUint8(offset); length != 0; length = readUint8(offset)) {
      if (length >= POINTER_FLAGS) {
        return offset + Short.BYTES;
      }
      offset += 1 + length;
    }
    return offset + 1;
  }

  /** Stores the uncompressed name in {@link #name}. */
  private void expandName(int start) {
    nameLength = 0;
    int offset = start;
    for (int pointerCount = 0, length = -1; length != 0; ) {
      length = readUint8(offset);
      if (length >= POINTER_FLAGS && ++pointerCount <= MAX_POINTER_COUNT) {
        offset = readUint16(offset) & ~(POINTER_FLAGS << Byte.SIZE);
      } else if (length > MAX_LABEL_BYTES || nameLength + 1 + length > MAX_NAME_BYTES) {
        throw new InvalidInputException(
            "The name at offset=%d of a message is malformed or too long".formatted(start));
      } else {
        checkOffset(offset + 1 + length, wire.length);
        System.arraycopy(wire, offset, name, nameLength, 1 + length);
        nameLength += 1 + length;
        offset += 1 + length;
      }
    }
  }

  private int readUint8(int offset) {
    checkOffset(offset + 1, wire.length);
    return wire[offset] & 0xff;
  }

  private int readUint16(int offset) {
    return readUint8(offset) << Byte.SIZE | readUint8(offset + 1);
  }

  private int readInt32(int offset) {
    return readUint16(offset) << Short.SIZE | readUint16(offset + Short.BYTES);
  }

  private static int checkOffset(int offset, int limit) {
    if (offset > limit) {
      throw new InvalidInputException(
          "A message is malformed: a field ends at offset=%d, after limit=%d"
              .formatted(offset, limit));
    }
    return offset;
  }
}
