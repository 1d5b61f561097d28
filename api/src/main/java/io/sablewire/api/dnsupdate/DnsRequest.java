package io.sablewire.api.dnsupdate;

import com.google.common.base.Ascii;
import io.sablewire.api.auth.CredentialCheck;
import io.sablewire.runtime.dns.DnsExchange;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.EDNSOption;
import org.xbill.DNS.ExtendedErrorCodeOption;
import org.xbill.DNS.Message;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.TSIGRecord;

/**
 * A parsed request and its reply channel.
 *
 * @param signer the verified key of a signed request
 */
record DnsRequest(Message message, DnsExchange exchange, @Nullable Signer signer) {
  private static final int MIN_UDP_BYTES = 512;
  private static final int MAX_UDP_BYTES = 1232;
  private static final int MAX_ERROR_CHARACTERS = 120;

  /**
   * A TSIG key, its account, and the time at which the request arrived, before the key's lookup.
   */
  record Signer(TSIG key, String account, CredentialCheck credential, long arrivalNanos) {}

  Signer requireSigner() {
    if (signer == null) {
      throw new RcodeException(Rcode.REFUSED, "This request must be signed with a TSIG key");
    }
    return signer;
  }

  /** Sends {@code response}, signed if the request was. */
  void sendResponse(Message response) {
    addOptRecord(response, Rcode.NOERROR, List.of());
    sendSigned(response, Rcode.NOERROR);
  }

  /** Sends {@code rcode}, with {@code reason} as an extended error (RFC 8914) if EDNS is in use. */
  void sendError(int rcode, String reason) {
    Message response = Responses.createResponse(message);
    response.getHeader().setRcode(rcode & 0xf);
    String text = Ascii.truncate(reason, MAX_ERROR_CHARACTERS, "...");
    addOptRecord(
        response, rcode, List.of(new ExtendedErrorCodeOption(ExtendedErrorCodeOption.OTHER, text)));
    sendSigned(response, Rcode.NOERROR);
  }

  /** Reports a failed verification (RFC 8945 section 5.3.2). Only a known signer signs it. */
  void sendTsigError(int tsigError) {
    Message response = Responses.createResponse(message);
    response.getHeader().setRcode(Rcode.NOTAUTH);
    addOptRecord(response, Rcode.NOERROR, List.of());
    if (signer == null) {
      TSIGRecord request = message.getTSIG();
      response.addRecord(
          new TSIGRecord(
              request.getName(),
              request.getDClass(),
              0,
              request.getAlgorithm(),
              Instant.now(),
              request.getFudge(),
              new byte[0],
              request.getOriginalID(),
              tsigError,
              null),
          Section.ADDITIONAL);
    }
    sendSigned(response, tsigError);
  }

  private void addOptRecord(Message response, int rcode, List<EDNSOption> options) {
    if (message.getOPT() != null) {
      response.addRecord(
          new OPTRecord(MAX_UDP_BYTES, rcode >> 4, 0, 0, options), Section.ADDITIONAL);
    }
  }

  private void sendSigned(Message response, int tsigError) {
    if (signer != null) {
      response.setTSIG(signer.key(), tsigError, message.getTSIG());
    }
    OPTRecord opt = message.getOPT();
    int udpBytes = Math.clamp(opt == null ? 0 : opt.getPayloadSize(), MIN_UDP_BYTES, MAX_UDP_BYTES);
    byte[] wire = response.toWire(exchange.isTcp() ? Message.MAXLENGTH : udpBytes);
    exchange.sendMessage(wire, wire.length);
  }
}
