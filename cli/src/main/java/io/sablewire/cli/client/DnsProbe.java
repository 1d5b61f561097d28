package io.sablewire.cli.client;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.xbill.DNS.DClass;
import org.xbill.DNS.ExtendedFlags;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Record;
import org.xbill.DNS.Section;
import org.xbill.DNS.SimpleResolver;

/** Sends non-recursive queries to one DNS server over UDP, and over TCP after truncation. */
public final class DnsProbe {
  private static final long POLL_INTERVAL_NANOS = 500_000;

  private final SimpleResolver resolver;

  /** Creates a probe for {@code address}, given as HOST:PORT, with a query timeout of 2 s. */
  public DnsProbe(String address) {
    this(parseAddress(address));
  }

  public DnsProbe(InetSocketAddress address) {
    this(address, Duration.ofSeconds(2));
  }

  public DnsProbe(String address, Duration queryTimeout) {
    this(parseAddress(address), queryTimeout);
  }

  private DnsProbe(InetSocketAddress address, Duration queryTimeout) {
    resolver = new SimpleResolver(address);
    resolver.setTimeout(queryTimeout);
  }

  public static InetSocketAddress parseAddress(String address) {
    HostAndPort hostAndPort = HostAndPort.fromString(address);
    return new InetSocketAddress(hostAndPort.getHost(), hostAndPort.getPort());
  }

  /** Creates a query for {@code name}, with or without the trailing dot. */
  public static Message createQuery(String name, int type) {
    Name absoluteName = Name.fromConstantString(name.endsWith(".") ? name : name + ".");
    Message query = Message.newQuery(Record.newRecord(absoluteName, type, DClass.IN));
    query.getHeader().unsetFlag(Flags.RD);
    return query;
  }

  /** Returns the RDATA of the answer section in presentation format. */
  public static List<String> getAnswerRdata(Message response) {
    return response.getSection(Section.ANSWER).stream().map(Record::rdataToString).toList();
  }

  /** Sets the DO bit in all later queries. */
  public void requestSignatures() {
    resolver.setEDNS(0, SimpleResolver.DEFAULT_EDNS_PAYLOADSIZE, ExtendedFlags.DO, List.of());
  }

  /** Queries {@code name} with a constant of {@link org.xbill.DNS.Type}. */
  public CompletableFuture<Message> sendQuery(String name, int type) {
    return resolver.sendAsync(createQuery(name, type)).toCompletableFuture();
  }

  /**
   * Polls until a response satisfies {@code condition}; throws IllegalStateException on timeout.
   */
  public Message waitUntil(String name, int type, Predicate<Message> condition, Duration timeout) {
    long startNanos = System.nanoTime();
    while (true) {
      Object lastResult;
      try {
        Message response = sendQuery(name, type).join();
        if (condition.test(response)) {
          return response;
        }
        lastResult = response;
      } catch (CompletionException e) {
        lastResult = e;
      }
      long elapsedNanos = System.nanoTime() - startNanos;
      if (elapsedNanos > timeout.toNanos()) {
        throw new IllegalStateException(
            "Server %s did not give the expected answer for name=%s within timeout=%s; last result: %s"
                .formatted(resolver.getAddress(), name, timeout, lastResult));
      }
      LockSupport.parkNanos(Math.max(POLL_INTERVAL_NANOS, elapsedNanos / 50));
    }
  }

  /** Polls until the answer section holds exactly {@code expectedRdata}, in any order. */
  public Message waitUntilAnswer(
      String name, int type, List<String> expectedRdata, Duration timeout) {
    return waitUntil(
        name,
        type,
        response ->
            ImmutableMultiset.copyOf(getAnswerRdata(response))
                .equals(ImmutableMultiset.copyOf(expectedRdata)),
        timeout);
  }
}
