package io.sablewire.edge.dns;

import static io.sablewire.runtime.Counters.registerCounter;

import com.google.common.util.concurrent.RateLimiter;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.runtime.SecretCipher;
import io.sablewire.runtime.dns.DnsExchange;
import io.sablewire.runtime.dns.DnsHandler;
import io.sablewire.runtime.dns.ReadScheduler;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Opcode;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** Answers each query authoritatively from one store snapshot. It never recurses. Thread-safe. */
public final class DnsResponder implements DnsHandler {
  private static final Logger LOG = LoggerFactory.getLogger(DnsResponder.class);
  private static final ThreadLocal<ResponseEncoder> ENCODER =
      ThreadLocal.withInitial(ResponseEncoder::new);

  private static final int SLOW_QUERY_THREAD_COUNT = 2;
  private static final int MAX_SLOW_QUERY_COUNT = 16_384;

  private final DnsStore store;
  private final ResponseSigner signer;
  private final ThreadPoolExecutor slowQueries =
      new ThreadPoolExecutor(
          SLOW_QUERY_THREAD_COUNT,
          SLOW_QUERY_THREAD_COUNT,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_SLOW_QUERY_COUNT),
          Thread.ofPlatform().name("dns-slow-", 1).daemon().factory());
  private final Counter responses;
  private final Counter discardedQueries;
  private final Map<Integer, CounterDataPoint> responseCounters = new ConcurrentHashMap<>();
  private final AtomicLong udpCpuNanos = new AtomicLong();
  private final RateLimiter logLimiter = RateLimiter.create(1);
  private volatile boolean isPriorityAllowed = true;

  /** {@code cipher} decrypts the keys of signed zones. */
  public DnsResponder(DnsStore store, SecretCipher cipher, PrometheusRegistry metrics) {
    this(store, cipher, InstantSource.system(), metrics);
  }

  DnsResponder(
      DnsStore store, SecretCipher cipher, InstantSource clock, PrometheusRegistry metrics) {
    this.store = store;
    signer = new ResponseSigner(new RRsetSigner(cipher, clock, metrics));
    // Threads that a UDP thread starts would inherit its priority and affinity.
    slowQueries.prestartAllCoreThreads();
    responses =
        registerCounter(
            metrics, "sablewire_dns_responses_total", "DNS responses by response code", "rcode");
    discardedQueries =
        registerCounter(
            metrics, "sablewire_dns_discarded_queries_total", "UDP queries dropped under overload");
    // A rate misses the first increase of a series that did not exist before it.
    responses.initLabelValues(Rcode.string(Rcode.NOERROR));
    responses.initLabelValues(Rcode.string(Rcode.SERVFAIL));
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
      sendAnswer(query, exchange, /* mayBlock= */ false);
    } catch (SlowReadException e) {
      deferQuery(query, exchange);
    }
  }

  private void deferQuery(Query query, DnsExchange exchange) {
    try {
      slowQueries.execute(() -> sendDeferredAnswer(query, exchange));
    } catch (RejectedExecutionException e) {
      // A resolver repeats a lost datagram, but may cache SERVFAIL.
      if (exchange.isTcp()) {
        sendResponse(query, Response.createError(Rcode.SERVFAIL), exchange);
      }
      exchange.complete();
    }
  }

  private void sendDeferredAnswer(Query query, DnsExchange exchange) {
    try {
      sendAnswer(query, exchange, /* mayBlock= */ true);
    } catch (RuntimeException e) {
      logFailure("Cannot send a deferred DNS response", e);
    }
  }

  private void sendAnswer(Query query, DnsExchange exchange, boolean mayBlock) {
    try {
      sendResponse(query, answerQuery(query, mayBlock), exchange);
    } catch (SlowReadException e) {
      throw e;
    } catch (RuntimeException e) {
      logFailure("Cannot answer a DNS query; replying with SERVFAIL", e);
      sendResponse(query, Response.createError(Rcode.SERVFAIL), exchange);
    }
    exchange.complete();
  }

  private void sendResponse(Query query, Response response, DnsExchange exchange) {
    ResponseEncoder encoder = ENCODER.get();
    int length = encoder.encodeResponse(query, response, exchange.isTcp());
    responseCounters
        .computeIfAbsent(response.rcode, rcode -> responses.labelValues(Rcode.string(rcode)))
        .inc();
    exchange.sendMessage(encoder.getBuffer(), length);
  }

  private void logFailure(String message, RuntimeException failure) {
    if (logLimiter.tryAcquire()) {
      LOG.warn(message, failure);
    }
  }

  private Response answerQuery(Query query, boolean mayBlock) {
    if (!store.canAnswer()) {
      return Response.createError(Rcode.SERVFAIL);
    }
    if (query.edns() != null && query.edns().version() != 0) {
      return Response.createError(Rcode.BADVERS);
    }
    if (query.getOpcode() != Opcode.QUERY) {
      return Response.createError(Rcode.NOTIMP);
    }
    Query.Question question = query.question();
    if (question == null) {
      return Response.createError(Rcode.FORMERR);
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
    try (DnsSnapshot snapshot =
        mayBlock ? store.openQuerySnapshot() : store.openBoundedSnapshot()) {
      return QueryResolver.resolveQuestion(
          snapshot,
          question,
          query.requestsDnssec()
              ? (response, zone) -> signer.signResponse(query, response, zone, mayBlock)
              : null);
    }
  }
}
