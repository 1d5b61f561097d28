package io.sablewire.core.model;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.xbill.DNS.Type;

/**
 * The records of one type at one name.
 *
 * @param encodedRdata each record's canonical RDATA after a 16-bit length, sorted and distinct. The
 *     database and the edge store both hold these bytes.
 */
public record RRset(int type, int ttl, Bytes encodedRdata) {
  /** Leaves room for the header, the question and OPT in a message of 65,535 bytes. */
  public static final int MAX_WIRE_BYTES = 65_000;

  /** Compressed owner, type, class, TTL and RDLENGTH. */
  public static final int RECORD_HEADER_BYTES = 12;

  public RRset {
    if (type < 1 || type > 0xffff || ttl < 0) {
      throw new InvalidInputException(
          "Invalid RRset type=%d ttl=%d: type must be 1 to 65535 and ttl 0 to 2147483647"
              .formatted(type, ttl));
    }
    byte[] encoded = encodedRdata.array();
    int offset = 0;
    int wireBytes = 0;
    while (offset + 2 <= encoded.length) {
      int length = readLength(encoded, offset);
      offset += 2 + length;
      wireBytes += RECORD_HEADER_BYTES + length;
    }
    if (offset == 0 || offset != encoded.length) {
      throw new InvalidInputException(
          "The %s RRset has no records or malformed record lengths".formatted(Type.string(type)));
    }
    checkWireBytes(wireBytes);
  }

  /** Sorts {@code rdata} and removes duplicates. */
  public RRset(int type, int ttl, Collection<Bytes> rdata) {
    this(type, ttl, encodeRdata(rdata));
  }

  private static Bytes encodeRdata(Collection<Bytes> rdata) {
    Collection<Bytes> sorted = rdata.size() == 1 ? rdata : new TreeSet<>(rdata);
    int length = 0;
    for (Bytes record : sorted) {
      length += 2 + record.length();
    }
    checkWireBytes(length + (RECORD_HEADER_BYTES - 2) * sorted.size());
    ByteBuffer buffer = ByteBuffer.allocate(length);
    for (Bytes record : sorted) {
      buffer.putShort((short) record.length()).put(record.array());
    }
    return Bytes.wrap(buffer.array());
  }

  private static void checkWireBytes(int wireBytes) {
    if (wireBytes > MAX_WIRE_BYTES) {
      throw new InvalidInputException(
          "RRset is too large to serve: it needs %d bytes in a DNS message and the limit is %d"
              .formatted(wireBytes, MAX_WIRE_BYTES));
    }
  }

  private static int readLength(byte[] encoded, int offset) {
    return (encoded[offset] & 0xff) << 8 | (encoded[offset + 1] & 0xff);
  }

  /** Receives one record's RDATA, which it must not modify, and returns whether to continue. */
  @FunctionalInterface
  public interface RdataVisitor {
    boolean visitRdata(byte[] bytes, int start, int end);
  }

  /** Visits the records in order without copying them. Returns false if the visitor stopped. */
  public boolean visitRecords(RdataVisitor visitor) {
    byte[] encoded = encodedRdata.array();
    for (int end = 0; end < encoded.length; ) {
      int start = end + 2;
      end = start + readLength(encoded, end);
      if (!visitor.visitRdata(encoded, start, end)) {
        return false;
      }
    }
    return true;
  }

  public int countRecords() {
    byte[] encoded = encodedRdata.array();
    int recordCount = 0;
    for (int offset = 0; offset < encoded.length; offset += 2 + readLength(encoded, offset)) {
      recordCount++;
    }
    return recordCount;
  }

  public static int countRecords(Collection<RRset> rrsets) {
    int recordCount = 0;
    for (RRset rrset : rrsets) {
      recordCount += rrset.countRecords();
    }
    return recordCount;
  }

  /** Returns each record's RDATA. */
  public List<Bytes> rdata() {
    List<Bytes> records = new ArrayList<>(1);
    visitRecords((_, start, end) -> records.add(encodedRdata.slice(start, end)));
    return records;
  }
}
