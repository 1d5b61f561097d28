package io.sablewire.edge.dns;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.EDNSOption;
import org.xbill.DNS.ExtendedFlags;
import org.xbill.DNS.Type;

/**
 * A decoded request (RFC 1035 section 4.1, RFC 6891). Decoding follows no compression pointer, so
 * its time is linear in the message length.
 *
 * @param question null if the message is malformed or does not have exactly one question
 * @param edns null if no OPT record was found
 */
record Query(
    int id,
    int flags,
    int byteCount,
    boolean isWellFormed,
    @Nullable Question question,
    @Nullable Edns edns) {
  static final int HEADER_BYTES = 12;
  static final int MAX_NAME_BYTES = 255;
  static final int RESPONSE_FLAG = 0x8000;
  static final int POINTER_TAG = 0xc0;

  /** The EDNS flag "Compact Answers OK" (RFC 9824 section 5.1). */
  static final int COMPACT_ANSWERS_FLAG = 0x4000;

  private static final int MAX_LABEL_BYTES = 63;

  /** {@code name} is in wire format, in the client's letter case. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record Question(byte[] name, int type, int queryClass) {}

  /** {@code cookie} is the value of the first COOKIE option. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record Edns(
      int payloadBytes, int version, int flags, boolean requestsNsid, byte @Nullable [] cookie) {}

  /** Returns null if {@code message} must get no reply: it lacks a header or is a response. */
  static @Nullable Query decode(byte[] message) {
    if (message.length < HEADER_BYTES) {
      return null;
    }
    ByteBuffer buffer = ByteBuffer.wrap(message);
    int id = buffer.getChar();
    int flags = buffer.getChar();
    return (flags & RESPONSE_FLAG) != 0 ? null : decodeSections(id, flags, buffer);
  }

  boolean requestsDnssec() {
    return edns != null && (edns.flags() & ExtendedFlags.DO) != 0;
  }

  boolean acceptsCompactNxdomain() {
    return edns != null && (edns.flags() & COMPACT_ANSWERS_FLAG) != 0;
  }

  byte @Nullable [] getCookie() {
    return edns == null ? null : edns.cookie();
  }

  int getOpcode() {
    return flags >> 11 & 0xf;
  }

  private static Query decodeSections(int id, int flags, ByteBuffer buffer) {
    int questionCount = buffer.getChar();
    int firstAdditionalIndex = buffer.getChar() + buffer.getChar();
    int recordCount = firstAdditionalIndex + buffer.getChar();
    boolean isValid = questionCount <= 1;
    Question question = null;
    Edns edns = null;
    try {
      for (int index = 0; index < questionCount; index++) {
        int nameStart = buffer.position();
        isValid &= skipName(buffer);
        byte[] name = new byte[buffer.position() - nameStart];
        buffer.get(nameStart, name);
        question = new Question(name, buffer.getChar(), buffer.getChar());
      }
      for (int index = 0; index < recordCount; index++) {
        int ownerStart = buffer.position();
        skipName(buffer);
        int type = buffer.getChar();
        int recordClass = buffer.getChar();
        int ttl = buffer.getInt();
        ByteBuffer rdata = readLengthPrefixed(buffer);
        if (type == Type.OPT) {
          isValid &= edns == null && index >= firstAdditionalIndex && buffer.get(ownerStart) == 0;
          edns = new Edns(recordClass, ttl >> 16 & 0xff, ttl & 0xffff, false, null);
          // Another EDNS version may define another option format.
          if (edns.version() == 0 && rdata.hasRemaining()) {
            edns = decodeOptions(edns, rdata);
          }
        }
      }
    } catch (BufferUnderflowException e) {
      isValid = false;
    }
    isValid &= !buffer.hasRemaining();
    return new Query(id, flags, buffer.limit(), isValid, isValid ? question : null, edns);
  }

  private static Edns decodeOptions(Edns header, ByteBuffer options) {
    boolean requestsNsid = false;
    byte[] cookie = null;
    while (options.hasRemaining()) {
      int code = options.getChar();
      ByteBuffer value = readLengthPrefixed(options);
      requestsNsid |= code == EDNSOption.Code.NSID;
      if (code == EDNSOption.Code.COOKIE && cookie == null) {
        cookie = new byte[value.remaining()];
        value.get(cookie);
      }
    }
    return new Edns(header.payloadBytes(), header.version(), header.flags(), requestsNsid, cookie);
  }

  /** Skips a name and returns whether it is uncompressed and at most 255 bytes long. */
  private static boolean skipName(ByteBuffer buffer) {
    int start = buffer.position();
    while (true) {
      int length = Byte.toUnsignedInt(buffer.get());
      if (length == 0) {
        return buffer.position() - start <= MAX_NAME_BYTES;
      }
      if (length >= POINTER_TAG) {
        buffer.get();
        return false;
      }
      if (length > MAX_LABEL_BYTES) {
        // The label type is reserved, so the rest of the message cannot be read.
        throw new BufferUnderflowException();
      }
      skipBytes(buffer, length);
    }
  }

  private static ByteBuffer readLengthPrefixed(ByteBuffer buffer) {
    int length = buffer.getChar();
    skipBytes(buffer, length);
    return buffer.slice(buffer.position() - length, length);
  }

  private static void skipBytes(ByteBuffer buffer, int length) {
    if (length > buffer.remaining()) {
      throw new BufferUnderflowException();
    }
    buffer.position(buffer.position() + length);
  }
}
