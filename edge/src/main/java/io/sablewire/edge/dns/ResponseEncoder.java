package io.sablewire.edge.dns;

import io.sablewire.core.model.RRset;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.xbill.DNS.DClass;
import org.xbill.DNS.ExtendedFlags;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** Encodes responses into one reused buffer. Not thread-safe. */
final class ResponseEncoder {
  /** Avoids IP fragmentation on a path with the IPv6 minimum MTU of 1,280 bytes. */
  static final int MAX_UDP_BYTES = 1232;

  private static final int MIN_UDP_BYTES = 512;
  private static final int MAX_TCP_BYTES = 65_535;
  private static final int OPT_BYTES = 11;
  private static final int AUTHORITATIVE_FLAG = 0x0400;
  private static final int TRUNCATED_FLAG = 0x0200;
  // Opcode, RD and CD.
  private static final int COPIED_FLAGS = 0x7910;
  private static final int MAX_POINTER_OFFSET = 0x3fff;
  private static final int MAX_COMPRESSION_TARGETS = 256;

  /** Clients limit the pointers that they follow in one name; dnspython to 16. */
  private static final int MAX_POINTERS_PER_NAME = 8;

  // The size limit is checked after each record, so the buffer has room for one more.
  private final ByteBuffer buffer = ByteBuffer.allocate(2 * MAX_TCP_BYTES);
  private final int[] recordCounts = new int[4];

  // Each compression target is a name suffix: its uncompressed bytes and its message offset.
  private final byte[][] targetSources = new byte[MAX_COMPRESSION_TARGETS][];
  private final int[] targetStarts = new int[MAX_COMPRESSION_TARGETS];
  private final int[] targetLengths = new int[MAX_COMPRESSION_TARGETS];
  private final int[] targetOffsets = new int[MAX_COMPRESSION_TARGETS];
  private final int[] targetPointerCounts = new int[MAX_COMPRESSION_TARGETS];
  private int targetCount;

  /** Returns the buffer that holds the last encoded message. */
  byte[] getBuffer() {
    return buffer.array();
  }

  /**
   * Encodes the response to {@code query}, with the EDNS {@code options}, and returns its length.
   */
  int encodeResponse(Query query, Response response, byte[] options, boolean isTcp) {
    buffer.position(Query.HEADER_BYTES);
    Arrays.fill(recordCounts, 0);
    targetCount = 0;
    Query.Question question = query.question();
    if (question != null) {
      writeName(question.name(), 0);
      buffer.putChar((char) question.type()).putChar((char) question.queryClass());
      recordCounts[Section.QUESTION] = 1;
    }
    int flags = Query.RESPONSE_FLAG | (query.flags() & COPIED_FLAGS) | (response.rcode & 0xf);
    flags |= response.isAuthoritative ? AUTHORITATIVE_FLAG : 0;
    flags |= response.isTruncated ? TRUNCATED_FLAG : 0;
    Query.Edns edns = query.edns();
    int maxBytes =
        isTcp
            ? MAX_TCP_BYTES
            : Math.clamp(edns == null ? 0 : edns.payloadBytes(), MIN_UDP_BYTES, MAX_UDP_BYTES);
    // The largest RRset leaves no room for options over TCP, so there they are omitted instead.
    int reservedBytes = edns == null ? 0 : OPT_BYTES + (isTcp ? 0 : options.length);
    int questionEnd = buffer.position();
    for (Response.Entry entry : response.entries) {
      if (!writeEntry(entry, maxBytes - reservedBytes)) {
        // Any one RRset fits over TCP. What follows it is an alias target or glue, which the
        // client can query separately. That does not hold for signatures and proofs.
        boolean lacksProof =
            response.isSigned
                && (entry.section() == Section.AUTHORITY || buffer.position() == questionEnd);
        if (entry.isRequired() && (!isTcp || lacksProof)) {
          flags |= TRUNCATED_FLAG;
          buffer.position(questionEnd);
          Arrays.fill(recordCounts, Section.ANSWER, recordCounts.length, 0);
        }
        break;
      }
    }
    if (edns != null) {
      buffer.put((byte) 0).putChar((char) Type.OPT).putChar((char) MAX_UDP_BYTES);
      int echoedFlags = ExtendedFlags.DO | (response.isSigned ? Query.COMPACT_ANSWERS_FLAG : 0);
      buffer.putInt((response.rcode >> 4) << 24 | (edns.flags() & echoedFlags));
      boolean fits = buffer.position() + Character.BYTES + options.length <= maxBytes;
      int optionBytes = fits ? options.length : 0;
      buffer.putChar((char) optionBytes).put(options, 0, optionBytes);
      recordCounts[Section.ADDITIONAL]++;
    }
    int length = buffer.position();
    buffer.position(0).putChar((char) query.id()).putChar((char) flags);
    for (int count : recordCounts) {
      buffer.putChar((char) count);
    }
    return length;
  }

  /**
   * Writes the whole RRset and its signatures, or returns false and leaves the message as it was.
   */
  private boolean writeEntry(Response.Entry entry, int maxBytes) {
    int entryStart = buffer.position();
    int previousCount = recordCounts[entry.section()];
    // Addresses begin at a random record, because many clients use only the first.
    int length = entry.rrset().encodedRdata().length();
    int type = entry.rrset().type();
    int pivot =
        type == Type.A || type == Type.AAAA ? ThreadLocalRandom.current().nextInt(length) : 0;
    boolean fits =
        writeRecords(entry, entry.rrset(), pivot, length, maxBytes)
            && writeRecords(entry, entry.rrset(), 0, pivot, maxBytes)
            && (entry.signatures() == null
                || writeRecords(entry, entry.signatures(), 0, Integer.MAX_VALUE, maxBytes));
    if (!fits) {
      buffer.position(entryStart);
      recordCounts[entry.section()] = previousCount;
    }
    return fits;
  }

  /** Writes the records whose last byte in the encoded RDATA is from {@code from} to {@code to}. */
  private boolean writeRecords(Response.Entry entry, RRset rrset, int from, int to, int maxBytes) {
    return from == to
        || rrset.visitRecords(
            (records, start, end) -> {
              if (end > from && end <= to) {
                writeRecord(entry, rrset.type(), records, start, end);
              }
              return buffer.position() <= maxBytes;
            });
  }

  private void writeRecord(Response.Entry entry, int type, byte[] records, int start, int end) {
    writeName(entry.owner(), 0);
    buffer.putChar((char) type).putChar((char) DClass.IN).putInt(entry.ttl()).putChar((char) 0);
    int rdataStart = buffer.position();
    writeRdata(type, records, start, end);
    buffer.putChar(rdataStart - Character.BYTES, (char) (buffer.position() - rdataStart));
    recordCounts[entry.section()]++;
  }

  /** Compresses names only in types of RFC 1035, as RFC 3597 section 4 requires. */
  private void writeRdata(int type, byte[] records, int start, int end) {
    int offset =
        switch (type) {
          case Type.NS, Type.CNAME, Type.PTR -> writeName(records, start);
          case Type.SOA -> writeName(records, writeName(records, start));
          case Type.MX -> {
            buffer.put(records, start, Character.BYTES);
            yield writeName(records, start + Character.BYTES);
          }
          default -> start;
        };
    buffer.put(records, offset, end - offset);
  }

  /**
   * Writes the name at {@code start} and returns its end in {@code source}. Compression is
   * case-sensitive, so the letter case of the question never changes RDATA.
   */
  private int writeName(byte[] source, int start) {
    int end = start;
    while (source[end] != 0) {
      end += source[end] + 1;
    }
    end++;
    int firstNewTarget = targetCount;
    for (int label = start; source[label] != 0; label += source[label] + 1) {
      int target = findTargetIndex(source, label, end - label);
      if (target >= 0) {
        buffer.putChar((char) (Query.POINTER_TAG << 8 | targetOffsets[target]));
        Arrays.fill(
            targetPointerCounts, firstNewTarget, targetCount, targetPointerCounts[target] + 1);
        return end;
      }
      if (targetCount < MAX_COMPRESSION_TARGETS && buffer.position() <= MAX_POINTER_OFFSET) {
        targetSources[targetCount] = source;
        targetStarts[targetCount] = label;
        targetPointerCounts[targetCount] = 0;
        targetLengths[targetCount] = end - label;
        targetOffsets[targetCount++] = buffer.position();
      }
      buffer.put(source, label, source[label] + 1);
    }
    buffer.put((byte) 0);
    return end;
  }

  private int findTargetIndex(byte[] source, int start, int length) {
    for (int index = 0; index < targetCount; index++) {
      int from = targetStarts[index];
      if (targetLengths[index] == length
          && targetPointerCounts[index] < MAX_POINTERS_PER_NAME
          && Arrays.equals(
              source, start, start + length, targetSources[index], from, from + length)) {
        return index;
      }
    }
    return -1;
  }
}
