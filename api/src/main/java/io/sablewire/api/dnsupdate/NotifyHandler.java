package io.sablewire.api.dnsupdate;

import static io.sablewire.runtime.Counters.registerCounter;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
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
    // Several accounts may have a zone of this name. One's slow lookups must not delay the others.
    Map<Long, CompletableFuture<Integer>> masksByZone = new HashMap<>();
    for (ZoneRow row : zones.listZonesOfDomains(List.of(DnsName.fromName(question.getName())))) {
      List<Primary> primaries = Primary.listPrimaries(row.zone().settings());
      masksByZone.put(
          row.zone().id(),
          signature == null
              ? secondaries.matchAddress(primaries, source)
              : CompletableFuture.completedFuture(matchKey(primaries, message, wire, response)));
    }
    while (!masksByZone.isEmpty()) {
      CompletableFuture.anyOf(masksByZone.values().toArray(CompletableFuture<?>[]::new)).join();
      for (long zoneId : List.copyOf(Maps.filterValues(masksByZone, Future::isDone).keySet())) {
        int primaryMask = requireNonNull(masksByZone.remove(zoneId)).join();
        if (primaryMask != 0) {
          secondaries.storeNotify(zoneId, primaryMask);
          response.getHeader().setRcode(Rcode.NOERROR);
          response.getHeader().setFlag(Flags.AA);
        }
      }
    }
    return response;
  }

  /**
   * Returns bit i if the key of primary i has signed {@code message}. That key signs {@code
   * response}.
   */
  private int matchKey(List<Primary> primaries, Message message, byte[] wire, Message response) {
    int primaryMask = 0;
    for (int i = 0; i < primaries.size(); i++) {
      TSIG key = primaries.get(i).decryptKey(cipher);
      if (key != null && key.verify(message, wire, null) == Rcode.NOERROR) {
        response.setTSIG(key, Rcode.NOERROR, message.getTSIG());
        primaryMask |= 1 << i;
      }
    }
    return primaryMask;
  }
}
