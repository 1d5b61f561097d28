package io.sablewire.api.dnsupdate;

import com.google.common.collect.ImmutableSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.xbill.DNS.DNSInput;
import org.xbill.DNS.Header;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/**
 * Parses a request and keeps the RDATA of its prerequisites and updates as sent. dnsjava refuses
 * some valid RDATA and rewrites other, so it gets a copy in which those records have type NULL.
 */
final class MessageParser {
  /** Types whose names clients compress (RFC 3597 section 4), and those that frame a message. */
  private static final ImmutableSet<Integer> DECODED_TYPES =
      ImmutableSet.of(
          Type.NS,
          Type.CNAME,
          Type.SOA,
          Type.MB,
          Type.MG,
          Type.MR,
          Type.PTR,
          Type.MINFO,
          Type.MX,
          Type.RP,
          Type.AFSDB,
          Type.RT,
          Type.SIG,
          Type.PX,
          Type.NXT,
          Type.NAPTR,
          Type.SRV,
          Type.KX,
          Type.DNAME,
          Type.OPT,
          Type.TSIG);

  private MessageParser() {}

  static Message parseMessage(Header header, byte[] wire) throws IOException {
    DNSInput input = new DNSInput(wire);
    input.readByteArray(Header.LENGTH);
    for (int i = 0; i < header.getCount(Section.ZONE); i++) {
      var _ = new Name(input);
      input.readU32(); // Type and class.
    }
    ByteBuffer copy = ByteBuffer.wrap(wire.clone());
    Queue<Integer> types = new ArrayDeque<>();
    for (int i = 0; i < header.getCount(Section.PREREQ) + header.getCount(Section.UPDATE); i++) {
      var _ = new Name(input);
      int type = input.readU16();
      if (!DECODED_TYPES.contains(type)) {
        types.add(type);
        copy.putShort(input.current() - Short.BYTES, (short) Type.NULL);
      }
      input.readByteArray(6); // Class and TTL.
      input.readByteArray(input.readU16());
    }
    Message message = new Message(copy);
    for (int section : List.of(Section.PREREQ, Section.UPDATE)) {
      List<Record> records = List.copyOf(message.getSection(section));
      message.removeAllRecords(section);
      for (Record record : records) {
        message.addRecord(
            record.getType() == Type.NULL
                ? new OpaqueRecord(
                    record.getName(),
                    types.remove(),
                    record.getDClass(),
                    record.getTTL(),
                    record.rdataToWireCanonical())
                : record,
            section);
      }
    }
    return message;
  }
}
