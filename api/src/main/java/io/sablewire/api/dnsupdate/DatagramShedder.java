package io.sablewire.api.dnsupdate;

import static io.sablewire.runtime.Counters.registerCounter;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.overload.OverloadPolicy;
import io.sablewire.runtime.dns.DnsExchange;
import io.sablewire.runtime.dns.DnsHandler;

/**
 * Drops the datagrams of heavy source addresses unparsed while a socket's receive queue does not
 * drain. A refusal would have to be signed, which needs the parsing that is overloaded. See
 * journal/overload.md.
 */
public final class DatagramShedder implements DnsHandler {
  private final DnsHandler delegate;
  private final OverloadPolicy overload;
  private final Counter dropCounter;

  public DatagramShedder(DnsHandler delegate, OverloadPolicy overload, PrometheusRegistry metrics) {
    this.delegate = delegate;
    this.overload = overload;
    dropCounter =
        registerCounter(
            metrics,
            "sablewire_dns_update_drops_total",
            "Datagrams that the overloaded RFC 2136 listener dropped unparsed");
  }

  @Override
  public void handleMessage(byte[] wire, DnsExchange exchange) {
    if (!exchange.isTcp()
        && overload.shouldRefuseDatagram(
            exchange.getRemoteAddress().getAddress(), exchange.getQueueLagNanos())) {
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
}
