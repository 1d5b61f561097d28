package io.sablewire.edge.dns;

import static io.sablewire.runtime.Counters.registerCounter;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.runtime.dns.DnsExchange;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.xbill.DNS.EDNSOption;
import org.xbill.DNS.Rcode;

/** Adds the EDNS options to a response, applies the rate limit, and sends it. Thread-safe. */
final class ResponseSender {
  private static final ThreadLocal<ResponseEncoder> ENCODER =
      ThreadLocal.withInitial(ResponseEncoder::new);
  private static final byte[] NO_OPTIONS = {};
  private static final int OPTION_HEADER_BYTES = 4;

  /** The longest question and both options then fit in 512 bytes. */
  private static final int MAX_NSID_BYTES = 128;

  private final byte[] nsid;
  private final ServerCookies cookies;
  private final ResponseRateLimiter rateLimiter;
  private final Counter responses;
  private final Map<Integer, CounterDataPoint> responseCounters = new ConcurrentHashMap<>();
  private final CounterDataPoint rateLimitedCounter;
  private final CounterDataPoint signingLimitedCounter;

  ResponseSender(
      String nodeName,
      ServerCookies cookies,
      ResponseRateLimiter rateLimiter,
      PrometheusRegistry metrics) {
    byte[] name = nodeName.getBytes(UTF_8);
    nsid = Arrays.copyOf(name, Math.min(name.length, MAX_NSID_BYTES));
    this.cookies = cookies;
    this.rateLimiter = rateLimiter;
    responses =
        registerCounter(
            metrics, "sablewire_dns_responses_total", "DNS responses by response code", "rcode");
    // A rate misses the first increase of a series that did not exist before it.
    responses.initLabelValues(Rcode.string(Rcode.NOERROR));
    responses.initLabelValues(Rcode.string(Rcode.SERVFAIL));
    Counter limited =
        registerCounter(
            metrics,
            "sablewire_dns_limited_responses_total",
            "UDP responses that ask the client to repeat its query, by the limit that applied",
            "limit");
    rateLimitedCounter = limited.labelValues("rate");
    signingLimitedCounter = limited.labelValues("signing");
  }

  boolean hasValidCookie(Query query, DnsExchange exchange) {
    byte[] cookie = query.getCookie();
    return cookie != null && cookies.isValid(cookie, exchange.getRemoteAddress().getAddress());
  }

  /** Replies to a query for which the signing limit allowed no signature. */
  void sendSigningLimited(Query query, DnsExchange exchange) {
    signingLimitedCounter.inc();
    sendResponse(query, Response.createTruncated(), exchange);
  }

  void sendResponse(Query query, Response response, DnsExchange exchange) {
    ResponseEncoder encoder = ENCODER.get();
    byte[] options = encodeOptions(query, exchange);
    Response sent = response;
    int length = encoder.encodeResponse(query, response, options, exchange.isTcp());
    int excessBytes = ResponseRateLimiter.computeExcessBytes(query.byteCount(), length);
    if (excessBytes > 0
        && !exchange.isTcp()
        && !hasValidCookie(query, exchange)
        && !rateLimiter.tryAcquire(exchange.getRemoteAddress().getAddress(), excessBytes)) {
      rateLimitedCounter.inc();
      // The client repeats the query over TCP, or with the new cookie (RFC 7873 section 5.2.3).
      sent =
          query.getCookie() == null
              ? Response.createTruncated()
              : Response.createError(Rcode.BADCOOKIE);
      length = encoder.encodeResponse(query, sent, options, false);
    }
    responseCounters
        .computeIfAbsent(sent.rcode, rcode -> responses.labelValues(Rcode.string(rcode)))
        .inc();
    exchange.sendMessage(encoder.getBuffer(), length);
  }

  private byte[] encodeOptions(Query query, DnsExchange exchange) {
    byte[] options = NO_OPTIONS;
    byte[] received = query.getCookie();
    if (received != null && ServerCookies.isWellFormed(received)) {
      byte[] cookie = cookies.createCookie(received, exchange.getRemoteAddress().getAddress());
      options = appendOption(options, EDNSOption.Code.COOKIE, cookie);
    }
    Query.Edns edns = query.edns();
    return edns != null && edns.requestsNsid()
        ? appendOption(options, EDNSOption.Code.NSID, nsid)
        : options;
  }

  private static byte[] appendOption(byte[] options, int code, byte[] value) {
    return ByteBuffer.allocate(options.length + OPTION_HEADER_BYTES + value.length)
        .put(options)
        .putChar((char) code)
        .putChar((char) value.length)
        .put(value)
        .array();
  }
}
