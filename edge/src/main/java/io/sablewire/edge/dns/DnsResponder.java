package io.sablewire.edge.dns;

import static io.sablewire.runtime.Counters.registerCounter;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.RateLimiter;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.edge.alias.PendingLookupException;
import io.sablewire.edge.alias.TargetSource;
import io.sablewire.runtime.SecretCipher;
import io.sablewire.runtime.dns.DnsExchange;
import io.sablewire.runtime.dns.DnsHandler;
import io.sablewire.runtime.dns.ReadScheduler;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Opcode;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** Answers each query authoritatively from one store snapshot. It never recurses. Thread-safe. */
public final class DnsResponder implements DnsHandler {
  private static final Logger LOG = LoggerFactory.getLogger(DnsResponder.class);

  private static final int SLOW_QUERY_THREAD_COUNT = 2;
  private static final int MAX_SLOW_QUERY_COUNT = 16_384;
  private static final Duration MAX_TCP_BACKLOG_DELAY = Duration.ofSeconds(1);

  /** What a query may wait for. */
  private enum Stage {
    /** Only the lookup of an ALIAS target, for which it leaves the thread. */
    QUERY_THREAD,
    /** Also slow reads. */
    DEFERRED,
    /** Slow reads, but no second lookup. */
    AFTER_LOOKUP
  }

  private final DnsStore store;
  private final TargetSource aliasTargets;
  private final ResponseSigner signer;
  private final ThreadPoolExecutor slowQueries =
      new ThreadPoolExecutor(
          SLOW_QUERY_THREAD_COUNT,
          SLOW_QUERY_THREAD_COUNT,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_SLOW_QUERY_COUNT),
          Thread.ofPlatform().name("dns-slow-", 1).daemon().factory());
  private final ZoneTaskQueue longSearches = new ZoneTaskQueue(slowQueries);
  private final ResponseSender sender;
  private final Counter discardedQueries;
  private final Counter aliasFailures;
  private final AtomicLong udpCpuNanos = new AtomicLong();
  private final RateLimiter logLimiter = RateLimiter.create(1);
  private volatile boolean isPriorityAllowed = true;

  /** {@code cipher} decrypts the keys of signed zones, and yields the secrets of DNS cookies. */
  public DnsResponder(
      DnsStore store,
      TargetSource aliasTargets,
      String nodeName,
      SecretCipher cipher,
      ResponseRateLimiter rateLimiter,
      InstantSource clock,
      Ticker ticker,
      PrometheusRegistry metrics) {
    this.store = store;
    this.aliasTargets = aliasTargets;
    sender =
        new ResponseSender(
            nodeName,
            new ServerCookies(cipher.deriveSecrets("dns-cookie"), clock),
            rateLimiter,
            metrics);
    signer = new ResponseSigner(new RRsetSigner(cipher, clock, ticker, metrics));
    // Threads that a UDP thread starts would inherit its priority and affinity.
    slowQueries.prestartAllCoreThreads();
    discardedQueries =
        registerCounter(
            metrics, "sablewire_dns_discarded_queries_total", "UDP queries dropped under overload");
    aliasFailures =
        registerCounter(
            metrics,
            "sablewire_dns_alias_failures_total",
            "Queries that got SERVFAIL because of an ALIAS target");
  }

  @Override
  public ReadScheduler initializeUdpThread(int threadIndex, int threadCount) {
    return new QueryThreadScheduler(
        threadIndex, threadCount, udpCpuNanos, () -> isPriorityAllowed, discardedQueries);
  }

  /** Sets whether the UDP threads may preempt the node's other work. */
  public void allowPriority(boolean isAllowed) {
    isPriorityAllowed = isAllowed;
  }

  /** Returns the CPU time that all UDP threads have used. */
  public long getUdpCpuNanos() {
    return udpCpuNanos.get();
  }

  @Override
  public void handleMessage(byte[] message, DnsExchange exchange) {
    Query query = Query.decode(message);
    if (query == null) {
      exchange.complete();
      return;
    }
    try {
      sendAnswer(query, exchange, Stage.QUERY_THREAD);
    } catch (ChainSearch.LongSearchException e) {
      deferSearch(query, exchange, e.zoneId, 1);
    } catch (SlowReadException e) {
      deferQuery(query, exchange, Stage.DEFERRED);
    }
  }

  private void deferQuery(Query query, DnsExchange exchange, Stage stage) {
    try {
      slowQueries.execute(() -> sendDeferredAnswer(query, exchange, stage, 1));
    } catch (RejectedExecutionException e) {
      rejectQuery(query, exchange);
    }
  }

  /** Runs the next slice of a long search after the other queries that its zone has queued. */
  private void deferSearch(Query query, DnsExchange exchange, long zoneId, int sliceNumber) {
    if (sliceNumber > ChainSearch.MAX_SLICE_COUNT) {
      if (logLimiter.tryAcquire()) {
        LOG.warn(
            "Cannot find a denial record of zoneId={} within maxSliceCount={}; replying with SERVFAIL",
            zoneId,
            ChainSearch.MAX_SLICE_COUNT);
      }
      sender.sendResponse(query, Response.createError(Rcode.SERVFAIL), exchange);
      exchange.complete();
      return;
    }
    longSearches.submitTask(
        zoneId,
        () -> sendDeferredAnswer(query, exchange, Stage.DEFERRED, sliceNumber),
        () -> rejectQuery(query, exchange));
  }

  private void rejectQuery(Query query, DnsExchange exchange) {
    // A resolver repeats a lost datagram, but may cache SERVFAIL.
    if (exchange.isTcp()) {
      sender.sendResponse(query, Response.createError(Rcode.SERVFAIL), exchange);
    }
    exchange.complete();
  }

  /** TCP replies keep their order, so the wait also ends when it delays later queries too long. */
  private void deferUntilLookup(Query query, DnsExchange exchange, PendingLookupException lookup) {
    CompletableFuture<@Nullable Void> waitEnd = new CompletableFuture<>();
    exchange.runOnBacklog(MAX_TCP_BACKLOG_DELAY, () -> waitEnd.complete(null));
    lookup.runAfterWait(() -> waitEnd.complete(null));
    var _ = waitEnd.thenRun(() -> deferQuery(query, exchange, Stage.AFTER_LOOKUP));
  }

  private void sendDeferredAnswer(Query query, DnsExchange exchange, Stage stage, int sliceNumber) {
    try {
      sendAnswer(query, exchange, stage);
    } catch (ChainSearch.LongSearchException e) {
      deferSearch(query, exchange, e.zoneId, sliceNumber + 1);
    } catch (RuntimeException e) {
      logFailure("Cannot send a deferred DNS response", e);
    }
  }

  private void sendAnswer(Query query, DnsExchange exchange, Stage stage) {
    try {
      Response response = answerQuery(query, exchange, stage);
      if (response.hasFailedAlias) {
        aliasFailures.inc();
      }
      sender.sendResponse(query, response, exchange);
    } catch (PendingLookupException e) {
      deferUntilLookup(query, exchange, e);
      return;
    } catch (SigningLimitException e) {
      sender.sendSigningLimited(query, exchange);
    } catch (SlowReadException e) {
      throw e;
    } catch (RuntimeException e) {
      logFailure("Cannot answer a DNS query; replying with SERVFAIL", e);
      sender.sendResponse(query, Response.createError(Rcode.SERVFAIL), exchange);
    }
    exchange.complete();
  }

  private void logFailure(String message, RuntimeException failure) {
    if (logLimiter.tryAcquire()) {
      LOG.warn(message, failure);
    }
  }

  private Response answerQuery(Query query, DnsExchange exchange, Stage stage) {
    if (!store.canAnswer()) {
      return Response.createError(Rcode.SERVFAIL);
    }
    if (query.edns() != null && query.edns().version() != 0) {
      return Response.createError(Rcode.BADVERS);
    }
    if (query.getOpcode() != Opcode.QUERY) {
      return Response.createError(Rcode.NOTIMP);
    }
    byte[] cookie = query.getCookie();
    if (!query.isWellFormed() || (cookie != null && !ServerCookies.isWellFormed(cookie))) {
      return Response.createError(Rcode.FORMERR);
    }
    Query.Question question = query.question();
    if (question == null) {
      if (cookie == null) {
        return Response.createError(Rcode.FORMERR);
      }
      // A query for a server cookie (RFC 7873 section 5.4).
      boolean isAccepted =
          cookie.length == ServerCookies.CLIENT_COOKIE_BYTES
              || sender.hasValidCookie(query, exchange);
      return Response.createError(isAccepted ? Rcode.NOERROR : Rcode.BADCOOKIE);
    }
    int rcode =
        switch (question.type()) {
          case Type.OPT, Type.TSIG -> Rcode.FORMERR;
          case Type.TKEY, Type.MAILA, Type.MAILB -> Rcode.NOTIMP;
          case Type.AXFR, Type.IXFR -> Rcode.REFUSED;
          default -> question.queryClass() == DClass.IN ? Rcode.NOERROR : Rcode.REFUSED;
        };
    if (rcode != Rcode.NOERROR) {
      return Response.createError(rcode);
    }
    boolean mayBlock = stage != Stage.QUERY_THREAD;
    try (DnsSnapshot snapshot =
        mayBlock ? store.openQuerySnapshot() : store.openBoundedSnapshot()) {
      return QueryResolver.resolveQuestion(
          snapshot,
          question,
          query.requestsDnssec()
              ? (response, zone) ->
                  signer.signResponse(query, response, zone, mayBlock, exchange.isOverloaded())
              : null,
          new AliasResolver(aliasTargets, stage != Stage.AFTER_LOOKUP));
    }
  }
}
