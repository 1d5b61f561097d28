package io.sablewire.api.dnsupdate;

import com.google.common.collect.ImmutableSet;
import io.sablewire.core.model.RRset;
import java.util.List;
import java.util.Objects;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Header;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Opcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** Creates the parts of response messages. */
final class Responses {
  private static final ImmutableSet<Integer> COMPRESSED_TYPES =
      ImmutableSet.of(Type.NS, Type.CNAME, Type.SOA, Type.PTR, Type.MX);

  private Responses() {}

  /** Returns a response with the id, opcode and question of {@code request}. */
  static Message createResponse(Message request) {
    Message response = createResponse(request.getHeader());
    if (request.getSection(Section.QUESTION).size() == 1) {
      response.addRecord(request.getQuestion(), Section.QUESTION);
    }
    return response;
  }

  static Message createResponse(Header request) {
    Message response = new Message(request.getID());
    response.getHeader().setFlag(Flags.QR);
    response.getHeader().setOpcode(request.getOpcode());
    if (request.getOpcode() == Opcode.QUERY && request.getFlag(Flags.RD)) {
      response.getHeader().setFlag(Flags.RD);
    }
    return response;
  }

  static List<Record> createRecords(Name owner, RRset rrset) {
    return rrset.rdata().stream()
        .map(
            rdata ->
                COMPRESSED_TYPES.contains(rrset.type())
                    ? Record.newRecord(owner, rrset.type(), DClass.IN, rrset.ttl(), rdata.array())
                    : new OpaqueRecord(owner, rrset.type(), DClass.IN, rrset.ttl(), rdata.array()))
        .map(Objects::requireNonNull)
        .toList();
  }
}
