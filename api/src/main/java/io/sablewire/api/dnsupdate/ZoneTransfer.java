package io.sablewire.api.dnsupdate;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RRset;
import io.sablewire.zonedb.query.ZoneView;
import java.util.concurrent.CompletionException;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.TSIG;

/** Streams one snapshot of a zone as AXFR (RFC 5936), with every message signed. */
final class ZoneTransfer {
  private static final int PAGE_RRSETS = 10_000;
  // Name compression only reaches the first 16 KiB of a message.
  private static final int TARGET_MESSAGE_BYTES = 16 << 10;
  private static final int RECORD_HEADER_BYTES = 10;

  private final DnsRequest request;
  private final TSIG.StreamGenerator signatures;
  private Message message;
  private int messageBytes;

  ZoneTransfer(DnsRequest request) {
    this.request = request;
    signatures =
        new TSIG.StreamGenerator(request.requireSigner().key(), request.message().getTSIG());
    message = Responses.createResponse(request.message());
  }

  /** Blocks until the socket has accepted the last message. */
  void sendZone(ZoneView view) {
    DnsName domain = view.zone().domain();
    ApexRecords apex = ApexRecords.from(view.zone(), view.version());
    addRRset(domain, apex.soa());
    addRRset(domain, apex.nameservers());
    for (ZoneView.Cursor cursor = ZoneView.Cursor.START; cursor != null; ) {
      ZoneView.Page page = view.readPage(null, null, cursor, PAGE_RRSETS);
      page.rrsets().forEach(found -> addRRset(domain.resolve(found.name()), found.rrset()));
      cursor = page.next();
    }
    addRRset(domain, apex.soa());
    sendMessage();
  }

  private void addRRset(DnsName name, RRset rrset) {
    Name owner = name.toName();
    for (Record record : Responses.createRecords(owner, rrset)) {
      int recordBytes = owner.length() + RECORD_HEADER_BYTES + record.rdataToWireCanonical().length;
      if (messageBytes > 0 && messageBytes + recordBytes > TARGET_MESSAGE_BYTES) {
        sendMessage();
      }
      message.addRecord(record, Section.ANSWER);
      messageBytes += recordBytes;
    }
  }

  private void sendMessage() {
    message.getHeader().setFlag(Flags.AA);
    signatures.generate(message);
    try {
      request.exchange().streamMessage(message.toWire()).join();
    } catch (CompletionException e) {
      throw new RcodeException(Rcode.SERVFAIL, "The client closed the connection");
    }
    message = Responses.createResponse(request.message().getHeader());
    messageBytes = 0;
  }
}
