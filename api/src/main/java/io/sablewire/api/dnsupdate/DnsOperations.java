package io.sablewire.api.dnsupdate;

import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.http.BlockingExecutor;
import io.sablewire.api.write.RetryGuard;
import io.sablewire.api.write.ScopeCheck;
import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.WriteResult;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.model.DnsName;
import io.sablewire.runtime.dns.DnsExchange;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.history.Actor;
import io.sablewire.zonedb.query.TokenScope;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.write.SignedUpdates;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.Opcode;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** Executes updates, queries and zone transfers whose signature, if any, is verified. */
public final class DnsOperations {
  private static final String TRANSFER_ONLY_REASON = "The key is transfer-only";
  private static final int MAX_SIGNED_QUERIES = 1024;
  // Unauthenticated clients must not occupy the database connections.
  private static final int MAX_UNSIGNED_QUERIES = 32;
  private static final int MAX_REFUSALS = 4096;

  /** By then a UDP client has retransmitted or left. It is longer than a database failover. */
  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(5);

  private final ZoneWriter writer;
  private final TransferResponder transfers;
  private final ZoneLocator locator;
  private final QueryResponder responder;
  private final BlockingExecutor signedQueries = new BlockingExecutor("query", MAX_SIGNED_QUERIES);
  private final BlockingExecutor unsignedQueries =
      new BlockingExecutor("unsigned query", MAX_UNSIGNED_QUERIES);

  private final BlockingExecutor refusals = new BlockingExecutor("update refusal", MAX_REFUSALS);
  private final SignedUpdates signedUpdates;

  public DnsOperations(ZoneWriter writer, ZoneDatabase database, PrometheusRegistry metrics) {
    ZoneQueries zones = new ZoneQueries(database);
    signedUpdates = new SignedUpdates(database);
    this.writer = writer;
    transfers = new TransferResponder(database, metrics);
    locator = new ZoneLocator(zones);
    responder = new QueryResponder(zones, locator);
  }

  /** Sends the response to {@code request}, or fails and leaves that to the caller. */
  CompletableFuture<@Nullable Void> executeRequest(DnsRequest request) {
    Message message = request.message();
    checkMessage(message);
    int type = message.getQuestion().getType();
    if (message.getHeader().getOpcode() == Opcode.UPDATE) {
      return executeUpdate(request);
    }
    if (request.exchange().isTcp() && (type == Type.AXFR || type == Type.IXFR)) {
      return transfers.submitTransfer(request);
    }
    if (type == Type.AXFR) {
      throw new RcodeException(Rcode.FORMERR, "AXFR requires TCP");
    }
    DnsRequest.Signer signer = request.signer();
    if (signer != null
        && signer.credential().getScope().isTransferOnly()
        && type != Type.SOA
        && type != Type.IXFR) {
      throw new RcodeException(Rcode.REFUSED, TRANSFER_ONLY_REASON);
    }
    return (signer == null ? unsignedQueries : signedQueries)
        .submit(signer == null ? null : signer.account(), () -> responder.answerQuery(request))
        .thenAccept(request::sendResponse);
  }

  private static void checkMessage(Message message) {
    int opcode = message.getHeader().getOpcode();
    if (opcode != Opcode.QUERY && opcode != Opcode.UPDATE) {
      throw new RcodeException(Rcode.NOTIMP, "Unsupported opcode=" + Opcode.string(opcode));
    }
    if (message.getOPT() != null && message.getOPT().getVersion() != 0) {
      throw new RcodeException(Rcode.BADVERS, "Only EDNS version 0 is supported");
    }
    if (message.getSection(Section.QUESTION).size() != 1) {
      throw new RcodeException(Rcode.FORMERR, "Expected exactly one question or zone");
    }
    if (message.getQuestion().getDClass() != DClass.IN) {
      throw new RcodeException(Rcode.NOTAUTH, "Only class IN is supported");
    }
  }

  private CompletableFuture<@Nullable Void> executeUpdate(DnsRequest request) {
    DnsRequest.Signer signer = request.requireSigner();
    DynamicUpdate update = new DynamicUpdate(request.message());
    checkScope(signer.credential().getScope(), request.message());
    BooleanSupplier isAbandoned = createAbandonmentCheck(request.exchange(), Ticker.systemTicker());
    return submitUpdate(request, update, isAbandoned)
        .exceptionallyCompose(
            failure -> {
              // The cached zone id may belong to a zone that was deleted and created again.
              if (Throwables.getRootCause(failure) instanceof WriteException e
                  && e.getReason() == WriteException.Reason.NOT_FOUND) {
                locator.evictZoneId(signer.account(), update.getDomain());
                return submitUpdate(request, update, isAbandoned);
              }
              return CompletableFuture.failedFuture(failure);
            })
        .exceptionallyCompose(
            failure ->
                settleFailure(request, DnsUpdateHandler.classifyFailure(failure))
                    .thenCompose(CompletableFuture::failedFuture))
        .thenAccept(_ -> request.sendResponse(Responses.createResponse(request.message())));
  }

  /** The write path checks the types that a deletion of a whole name removes. */
  private static void checkScope(TokenScope scope, Message update) {
    if (scope.isTransferOnly()) {
      throw new RcodeException(Rcode.REFUSED, TRANSFER_ONLY_REASON);
    }
    if (scope.limitsRRsets()) {
      update
          .getSection(Section.UPDATE)
          .forEach(
              record ->
                  ScopeCheck.checkRRset(
                      scope, DnsName.fromName(record.getName()), record.getType()));
    }
  }

  /** Fails with {@code failure}, once no copy of the signed {@code request} can apply. */
  CompletableFuture<@Nullable Void> refuseRequest(DnsRequest request, Throwable failure) {
    return settleFailure(request, DnsUpdateHandler.classifyFailure(failure))
        .thenCompose(CompletableFuture::failedFuture);
  }

  /** Makes a refusal final before the client gets it. A copy may have had another outcome first. */
  private CompletableFuture<RcodeException> settleFailure(
      DnsRequest request, RcodeException error) {
    if (error.getRcode() == Rcode.SERVFAIL
        || error.getRcode() == Rcode.NOERROR
        || !DynamicUpdate.hasUpdates(request.message())) {
      return CompletableFuture.completedFuture(error);
    }
    return recordRefusal(request, error.getRcode(), String.valueOf(error.getMessage()))
        .thenApply(
            outcome ->
                outcome.isSaved()
                    ? new RcodeException(Rcode.SERVFAIL, DynamicUpdate.CHANGED_COPY_REASON)
                    : new RcodeException(outcome.rcode(), outcome.reason()));
  }

  /**
   * Keeps an update from applying when its signing time has come, or on a node with another time.
   */
  CompletableFuture<?> recordBadTime(DnsRequest request) {
    return DynamicUpdate.readSignature(request.message()).deadlineEpochMillis()
            < System.currentTimeMillis()
        ? CompletableFuture.completedFuture(true)
        : recordRefusal(
            request, Rcode.NOTAUTH, "A copy of this message got BADTIME; sign it again");
  }

  private CompletableFuture<SignedUpdates.Outcome> recordRefusal(
      DnsRequest request, int rcode, String reason) {
    return refusals.submit(
        request.requireSigner().account(),
        () ->
            signedUpdates.recordRefusal(
                DynamicUpdate.readSignature(request.message()),
                new SignedUpdates.Outcome(rcode, reason)));
  }

  /** A UDP client cannot signal that it has left, and a TCP client may have only half-closed. */
  static BooleanSupplier createAbandonmentCheck(DnsExchange exchange, Ticker ticker) {
    long deadlineNanos = ticker.read() + CLIENT_TIMEOUT.toNanos();
    return () ->
        ticker.read() - deadlineNanos > 0 && (!exchange.isTcp() || exchange.isInputClosed());
  }

  private CompletableFuture<WriteResult> submitUpdate(
      DnsRequest request, DynamicUpdate update, BooleanSupplier isAbandoned) {
    DnsRequest.Signer signer = request.requireSigner();
    String account = signer.account();
    RetryGuard guard =
        new RetryGuard(
            null,
            update.getSignature().deadlineEpochMillis(),
            signer.arrivalNanos(),
            signer
                .credential()
                .withClient(
                    request.exchange().getRemoteAddress().getAddress(), Actor.Interface.RFC2136));
    return locator
        .findZoneId(account, update.getDomain())
        .thenApply(
            zoneId ->
                zoneId
                    .filter(signer.credential().getScope()::allowsZone)
                    .orElseThrow(() -> createNotAuthError(update.getDomain())))
        .thenCompose(
            zoneId ->
                writer.submit(
                    update.createRequest(
                        new ZoneTarget(zoneId, account, null, isAbandoned, guard))));
  }

  private static RcodeException createNotAuthError(DnsName domain) {
    return new RcodeException(Rcode.NOTAUTH, "The key's account has no zone " + domain);
  }
}
