package io.sablewire.edge.dns;

import io.sablewire.runtime.dns.DnsExchange;
import io.sablewire.runtime.dns.DnsHandler;

/** Answers DNS queries from the edge store. Not implemented yet: it sends no reply. */
public final class DnsResponder implements DnsHandler {
  public DnsResponder(DnsStore store) {}

  @Override
  public void handleMessage(byte[] message, DnsExchange exchange) {
    exchange.complete();
  }
}
