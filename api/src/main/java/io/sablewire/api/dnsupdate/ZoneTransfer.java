package io.sablewire.api.dnsupdate;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.api.zonefile.ZoneSpool;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.RRset;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.TSIG;

/** Streams one version of a zone as AXFR (RFC 5936), with every message signed. */
final class ZoneTransfer {
  // Name compression only reaches the first 16 KiB of a message.
  private static final int TARGET_MESSAGE_BYTES = 16 << 10;
  private static final int RECORD_HEADER_BYTES = 10;
  // A transfer holds a slot and spill space, so a client must keep up.
  private static final long MAX_WAIT_NANOS_PER_BYTE = 1000;
  // For a client that has fallen behind to read the queued messages and the SERVFAIL.
  private static final Duration ERROR_DELIVERY_TIMEOUT = Duration.ofSeconds(30);

  private final DnsRequest request;
  private final TSIG.StreamGenerator signatures;
  private Message message;
  private int messageBytes;
  private long remainingWaitNanos;

  /** The client may fall behind the minimum rate by {@code gracePeriod} in total. */
  ZoneTransfer(DnsRequest request, Duration gracePeriod) {
    remainingWaitNanos = gracePeriod.toNanos();
    this.request = request;
    signatures =
        new TSIG.StreamGenerator(request.requireSigner().key(), request.message().getTSIG());
    message = Responses.createResponse(request.message());
  }

  /** Blocks until the socket has accepted the last message. */
  void sendZone(ZoneSpool spool) {
    DnsName domain = spool.getZone().domain();
    ApexRecords apex = ApexRecords.from(spool.getZone());
    addRRset(domain, apex.soa());
    addRRset(domain, apex.nameservers());
    spool.forEachName(
        records ->
            records.rrsets().forEach(rrset -> addRRset(domain.resolve(records.name()), rrset)));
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
    byte[] wire = message.toWire();
    long startNanos = System.nanoTime();
    remainingWaitNanos += wire.length * MAX_WAIT_NANOS_PER_BYTE;
    request.exchange().suspendIdleTimeout(ERROR_DELIVERY_TIMEOUT.plusNanos(remainingWaitNanos));
    try {
      Uninterruptibles.getUninterruptibly(
          request.exchange().streamMessage(wire), Duration.ofNanos(remainingWaitNanos));
    } catch (ExecutionException e) {
      throw new RcodeException(Rcode.SERVFAIL, "The client closed the connection");
    } catch (TimeoutException e) {
      throw new RcodeException(Rcode.SERVFAIL, "The client reads the transfer at less than 1 MB/s");
    }
    request.exchange().suspendIdleTimeout(Duration.ZERO);
    remainingWaitNanos -= System.nanoTime() - startNanos;
    message = Responses.createResponse(request.message().getHeader());
    messageBytes = 0;
  }
}
