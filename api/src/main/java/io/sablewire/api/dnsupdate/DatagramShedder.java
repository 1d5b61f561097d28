package io.sablewire.api.dnsupdate;

import com.google.common.base.Ticker;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.http.SheddingPolicy;
import io.sablewire.runtime.dns.DnsExchange;
import io.sablewire.runtime.dns.DnsHandler;
import java.net.InetAddress;
import java.time.Duration;

/**
 * Drops the datagrams of heavy source addresses unparsed while a socket's receive queue does not
 * drain. A refusal would have to be signed, which needs the parsing that is overloaded. See
 * journal/overload.md.
 */
public final class DatagramShedder implements DnsHandler {
  /** The queue of a one-second burst drains sooner. */
  private static final long OVERLOAD_LAG_NANOS = Duration.ofMillis(1500).toNanos();

  private final DnsHandler delegate;
  private final Ticker ticker;
  private final Counter dropCounter;

  @SuppressWarnings("ThreadLocalUsage") // Each server has its own state on each of its event loops.
  private final ThreadLocal<SheddingPolicy<InetAddress>> policies;

  public DatagramShedder(DnsHandler delegate, Ticker ticker, PrometheusRegistry metrics) {
    this.delegate = delegate;
    this.ticker = ticker;
    policies = ThreadLocal.withInitial(() -> new SheddingPolicy<>(ticker.read()));
    dropCounter =
        Counter.builder()
            .name("sablewire_dns_update_drops_total")
            .help("Datagrams that the overloaded RFC 2136 listener dropped unparsed")
            .register(metrics);
  }

  @Override
  public void handleMessage(byte[] wire, DnsExchange exchange) {
    if (!exchange.isTcp() && shouldDrop(exchange)) {
      dropCounter.inc();
      exchange.complete();
    } else {
      delegate.handleMessage(wire, exchange);
    }
  }

  /** An update may fill the largest datagram. */
  @Override
  public int getMaxDatagramBytes() {
    return 0xffff;
  }

  private boolean shouldDrop(DnsExchange exchange) {
    SheddingPolicy<InetAddress> policy = policies.get();
    long nowNanos = ticker.read();
    long lagNanos = exchange.getBacklogNanos();
    if (lagNanos > OVERLOAD_LAG_NANOS) {
      policy.recordOverload(nowNanos);
    }
    return policy.shouldRefuse(exchange.getRemoteAddress().getAddress(), lagNanos, nowNanos);
  }
}
