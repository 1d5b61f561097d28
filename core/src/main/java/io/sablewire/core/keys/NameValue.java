package io.sablewire.core.keys;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.xbill.DNS.Type;

/**
 * The value of a name key. For each RRset in type order: type (2 bytes), TTL (4), the length of
 * {@link RRset#encodedRdata} (2), then those bytes. The apex SOA has serial 0.
 */
public final class NameValue {
  static final int RRSET_HEADER_BYTES = 8;

  private NameValue() {}

  public static Bytes encode(NameRecords records) {
    ByteBuffer buffer =
        ByteBuffer.allocate(records.rrsets().size() * RRSET_HEADER_BYTES + records.getRdataBytes());
    for (RRset rrset : records.rrsets()) {
      Bytes rdata = rrset.encodedRdata();
      buffer
          .putShort((short) rrset.type())
          .putInt(rrset.ttl())
          .putShort((short) rdata.length())
          .put(rdata.array());
    }
    return Bytes.wrap(buffer.array());
  }

  /** Returns the RRsets that occlude the descendants of {@code name}; none of a corrupt value. */
  public static List<RRset> listCuts(NameKey name, Bytes value) {
    return decodeIfValid(value).stream()
        .filter(rrset -> rrset.type() == Type.DNAME || (rrset.type() == Type.NS && !name.isApex()))
        .toList();
  }

  /** Returns no RRsets for a corrupt value. */
  public static List<RRset> decodeIfValid(Bytes value) {
    try {
      return decode(value);
    } catch (BufferUnderflowException | InvalidInputException e) {
      return List.of();
    }
  }

  public static List<RRset> decode(Bytes value) {
    ByteBuffer buffer = ByteBuffer.wrap(value.array());
    List<RRset> rrsets = new ArrayList<>(2);
    while (buffer.hasRemaining()) {
      int type = Short.toUnsignedInt(buffer.getShort());
      int ttl = buffer.getInt();
      byte[] rdata = new byte[Short.toUnsignedInt(buffer.getShort())];
      buffer.get(rdata);
      rrsets.add(new RRset(type, ttl, Bytes.wrap(rdata)));
    }
    return rrsets;
  }
}
