package io.sablewire.api.dnsupdate;

import static io.sablewire.runtime.Counters.registerCounter;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.http.BlockingExecutor;
import io.sablewire.api.secondary.Primary;
import io.sablewire.api.secondary.SecondaryZones;
import io.sablewire.core.model.DnsName;
import io.sablewire.runtime.SecretCipher;
import io.sablewire.runtime.dns.DnsExchange;
import io.sablewire.runtime.dns.DnsHandler;
import io.sablewire.zonedb.ConnectionShares;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Header;
import org.xbill.DNS.Message;
import org.xbill.DNS.Opcode;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.TSIGRecord;
import org.xbill.DNS.Type;

/**
 * Answers NOTIFY messages (RFC 1996), and passes all others on. A NOTIFY counts if it has a
 * primary's TSIG key, or is unsigned and from a primary's address. It only causes an SOA query.
 */
public final class NotifyHandler implements DnsHandler {
  private static final int MAX_RUNNING_COUNT = 2048;
  private static final int OPCODE_OFFSET = 2;
  private static final int QR_AND_OPCODE_SHIFT = 3;

  /** No account has this name. All senders together get one share of the database connections. */
  private static final String CONNECTION_SHARE = "";

  private final DnsHandler delegate;
  private final ZoneQueries zones;
  private final SecondaryZones secondaries;
  private final SecretCipher cipher;
  private final Counter rcodeCounter;
  private final BlockingExecutor executor = new BlockingExecutor("NOTIFY", MAX_RUNNING_COUNT);

  public NotifyHandler(
      DnsHandler delegate,
      ZoneQueries zones,
      SecondaryZones secondaries,
      SecretCipher cipher,
      PrometheusRegistry metrics) {
    this.delegate = delegate;
    this.zones = zones;
    this.secondaries = secondaries;
    this.cipher = cipher;
    rcodeCounter =
        registerCounter(
            metrics,
            "sablewire_secondary_notifies_total",
            "Received NOTIFY messages, by response code",
            "rcode");
  }

  @Override
  public void handleMessage(byte[] wire, DnsExchange exchange) {
    if (wire.length < Header.LENGTH
        || (wire[OPCODE_OFFSET] & 0xff) >> QR_AND_OPCODE_SHIFT != Opcode.NOTIFY) {
      delegate.handleMessage(wire, exchange);
      return;
    }
    Message message;
    try {
      message = new Message(wire);
    } catch (IOException | RuntimeException _) {
      // It answers FORMERR.
      delegate.handleMessage(wire, exchange);
      return;
    }
    InetAddress source = exchange.getRemoteAddress().getAddress();
    var _ =
        executor
            .submit(
                source.getHostAddress(),
                () ->
                    ConnectionShares.callAsAccount(
                        CONNECTION_SHARE, () -> answerNotify(message, wire, source)))
            .whenComplete(
                (response, _) -> {
                  // Primaries repeat a NOTIFY that has no response, but not one that got SERVFAIL.
                  rcodeCounter
                      .labelValues(response == null ? "none" : Rcode.string(response.getRcode()))
                      .inc();
                  try {
                    if (response != null) {
                      byte[] responseWire = response.toWire(Message.MAXLENGTH);
                      exchange.sendMessage(responseWire, responseWire.length);
                    }
                  } finally {
                    exchange.complete();
                  }
                });
  }

  private Message answerNotify(Message message, byte[] wire, InetAddress source) throws Exception {
    Message response = Responses.createResponse(message);
    Record question = message.getQuestion();
    if (message.getSection(Section.QUESTION).size() != 1
        || question.getType() != Type.SOA
        || question.getDClass() != DClass.IN) {
      response.getHeader().setRcode(Rcode.FORMERR);
      return response;
    }
    TSIGRecord signature = message.getTSIG();
    response.getHeader().setRcode(signature == null ? Rcode.REFUSED : Rcode.NOTAUTH);
    // Several accounts may have a zone of this name.
    for (ZoneRow row : zones.listZonesOfDomains(List.of(DnsName.fromName(question.getName())))) {
      List<Primary> primaries = Primary.listPrimaries(row.zone().settings());
      int primaryMask = 0;
      for (int i = 0; i < primaries.size(); i++) {
        TSIG key = signature == null ? null : primaries.get(i).decryptKey(cipher);
        if (key != null && key.verify(message, wire, null) == Rcode.NOERROR) {
          response.setTSIG(key, Rcode.NOERROR, signature);
          primaryMask |= 1 << i;
        } else if (signature == null && secondaries.hasAddress(primaries.get(i), source)) {
          primaryMask |= 1 << i;
        }
      }
      if (primaryMask != 0) {
        secondaries.storeNotify(row.zone().id(), primaryMask);
        response.getHeader().setRcode(Rcode.NOERROR);
        response.getHeader().setFlag(Flags.AA);
      }
    }
    return response;
  }
}
