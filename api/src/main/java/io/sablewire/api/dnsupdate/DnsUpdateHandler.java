package io.sablewire.api.dnsupdate;

import static io.sablewire.runtime.Counters.registerCounter;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.RateLimiter;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.auth.Authenticator;
import io.sablewire.api.http.ApiException;
import io.sablewire.api.http.ProblemResponses;
import io.sablewire.api.write.ArrivalClock;
import io.sablewire.core.model.DnsName;
import io.sablewire.runtime.dns.DnsExchange;
import io.sablewire.runtime.dns.DnsHandler;
import io.sablewire.zonedb.query.Credential;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Header;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.TSIGRecord;

/** Parses messages, verifies their TSIG (RFC 8945) and turns failures into response codes. */
public final class DnsUpdateHandler implements DnsHandler {
  private static final Logger LOG = LoggerFactory.getLogger(DnsUpdateHandler.class);
  private static final double MAX_LOG_LINES_PER_SECOND = 10;

  private final Authenticator authenticator;
  private final DnsOperations operations;
  private final Supplier<@Nullable String> refusalReason;
  private final Counter errorCounter;
  private final RateLimiter logLimiter = RateLimiter.create(MAX_LOG_LINES_PER_SECOND);

  /**
   * While {@code refusalReason} returns a text, this node is cut off and answers SERVFAIL at once.
   */
  public DnsUpdateHandler(
      Authenticator authenticator,
      DnsOperations operations,
      Supplier<@Nullable String> refusalReason,
      PrometheusRegistry metrics) {
    this.authenticator = authenticator;
    this.operations = operations;
    this.refusalReason = refusalReason;
    errorCounter =
        registerCounter(
            metrics,
            "sablewire_dns_update_errors_total",
            "Requests to the RFC 2136 listener that failed, by response code",
            "rcode");
  }

  @Override
  public void handleMessage(byte[] wire, DnsExchange exchange) {
    Message message = parseRequest(wire, exchange);
    if (message == null) {
      exchange.complete();
      return;
    }
    DnsRequest unsigned = new DnsRequest(message, exchange, null);
    CompletableFuture<?> result =
        message.getTSIG() == null ? runOperation(unsigned) : runSignedOperation(unsigned, wire);
    var _ =
        result.whenComplete(
            (_, failure) -> {
              try {
                if (failure != null) {
                  sendFailure(unsigned, failure);
                }
              } finally {
                exchange.complete();
              }
            });
  }

  /** Returns null, after a FORMERR response where one is possible, if {@code wire} is invalid. */
  private @Nullable Message parseRequest(byte[] wire, DnsExchange exchange) {
    Header header;
    try {
      header = new Header(Arrays.copyOf(wire, Math.min(wire.length, Header.LENGTH)));
    } catch (IOException e) {
      return null;
    }
    if (header.getFlag(Flags.QR)) {
      return null;
    }
    // With TC set, the parser would accept a prefix of the message as the whole.
    String reason = "The TC flag is set";
    if (!header.getFlag(Flags.TC)) {
      try {
        return MessageParser.parseMessage(header, wire);
      } catch (IOException | RuntimeException e) {
        reason = "Cannot parse the message: " + e.getMessage();
      }
    }
    recordError(exchange, Rcode.string(Rcode.FORMERR), reason);
    Message response = Responses.createResponse(header);
    response.getHeader().setRcode(Rcode.FORMERR);
    exchange.sendMessage(response.toWire(), Header.LENGTH);
    return null;
  }

  private CompletableFuture<?> runSignedOperation(DnsRequest unsigned, byte[] wire) {
    long arrivalNanos = ArrivalClock.getShared().getArrivalNanos();
    CompletableFuture<Optional<Credential>> lookup =
        authenticator.findTsigKey(
            DnsName.fromName(unsigned.message().getTSIG().getName()).key().toString());
    // Only a cached key can sign the refusal of a node that is cut off.
    return (lookup.isDone() ? lookup : checkConnected().thenCompose(_ -> lookup))
        .thenCompose(credential -> verifyAndRun(unsigned, wire, credential, arrivalNanos));
  }

  private CompletableFuture<Boolean> checkConnected() {
    String reason = refusalReason.get();
    return reason == null
        ? CompletableFuture.completedFuture(true)
        : CompletableFuture.failedFuture(new RcodeException(Rcode.SERVFAIL, reason));
  }

  private CompletableFuture<?> verifyAndRun(
      DnsRequest unsigned, byte[] wire, Optional<Credential> credential, long arrivalNanos) {
    Message message = unsigned.message();
    DnsRequest request = unsigned;
    int tsigError = Rcode.BADKEY;
    if (credential.isPresent()) {
      TSIG key =
          new TSIG(
              TSIG.algorithmToName(credential.get().identity().algorithm()),
              message.getTSIG().getName(),
              credential.get().secret().array());
      tsigError = key.verify(message, wire, null);
      if (tsigError == Rcode.NOERROR || tsigError == Rcode.BADTIME) {
        DnsRequest.Signer signer =
            new DnsRequest.Signer(
                key,
                credential.get().account(),
                authenticator.createTsigKeyCheck(credential.get()),
                arrivalNanos);
        request = new DnsRequest(message, unsigned.exchange(), signer);
      }
    }
    if (tsigError == Rcode.NOERROR) {
      try {
        authenticator.admitRequest(request.requireSigner().credential());
      } catch (ApiException e) {
        return reportFailure(request, operations.refuseRequest(request, e));
      }
      return runOperation(request);
    }
    DnsRequest refused = request;
    if (tsigError == Rcode.BADTIME && DynamicUpdate.hasUpdates(message)) {
      return reportFailure(
          refused,
          operations.recordBadTime(refused).thenRun(() -> sendTsigError(refused, Rcode.BADTIME)));
    }
    sendTsigError(refused, tsigError);
    return CompletableFuture.completedFuture(null);
  }

  private void sendTsigError(DnsRequest request, int tsigError) {
    TSIGRecord signature = request.message().getTSIG();
    recordError(
        request.exchange(),
        Rcode.TSIGstring(tsigError),
        "Cannot verify key=%s algorithm=%s"
            .formatted(signature.getName(), signature.getAlgorithm()));
    request.sendTsigError(tsigError);
  }

  private CompletableFuture<?> runOperation(DnsRequest request) {
    return reportFailure(
        request, checkConnected().thenCompose(_ -> operations.executeRequest(request)));
  }

  private CompletableFuture<?> reportFailure(
      DnsRequest request, CompletableFuture<@Nullable Void> result) {
    return result.exceptionally(
        failure -> {
          sendFailure(request, failure);
          return null;
        });
  }

  private void sendFailure(DnsRequest request, Throwable failure) {
    RcodeException error = classifyFailure(failure);
    if (error.getRcode() == Rcode.NOERROR) {
      request.sendResponse(Responses.createResponse(request.message()));
      return;
    }
    String reason = String.valueOf(error.getMessage());
    recordError(request.exchange(), Rcode.string(error.getRcode()), reason);
    request.sendError(error.getRcode(), reason);
  }

  /** Keeps the HTTP API's rule: only SERVFAIL leaves the outcome unknown or invites a retry. */
  static RcodeException classifyFailure(Throwable failure) {
    if (Throwables.getRootCause(failure) instanceof RcodeException error) {
      return error;
    }
    ApiException problem = ProblemResponses.classifyFailure(failure);
    int rcode =
        switch (problem.getStatus()) {
          case 401, 404 -> Rcode.NOTAUTH;
          case 403, 409, 413, 422 -> Rcode.REFUSED;
          default -> Rcode.SERVFAIL;
        };
    return new RcodeException(rcode, String.valueOf(problem.getMessage()));
  }

  private void recordError(DnsExchange exchange, String rcode, String reason) {
    errorCounter.labelValues(rcode).inc();
    if (logLimiter.tryAcquire()) {
      LOG.atInfo()
          .addKeyValue("client", exchange.getRemoteAddress())
          .addKeyValue("rcode", rcode)
          .log("DNS request failed: {}", reason);
    }
  }
}
