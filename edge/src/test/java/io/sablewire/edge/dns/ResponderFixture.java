package io.sablewire.edge.dns;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.net.InetAddresses;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.edge.alias.TargetAnswer;
import io.sablewire.edge.alias.TargetSource;
import io.sablewire.runtime.IpNetwork;
import io.sablewire.runtime.SecretCipher;
import io.sablewire.runtime.dns.DnsExchange;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.xbill.DNS.Message;
import org.xbill.DNS.Section;

/** Calls a responder over a {@link MemoryDnsStore} without sockets. */
final class ResponderFixture {
  static final long VERSION = 7;
  static final String NODE_NAME = "edge-7";
  static final int RATE_LIMIT_BYTES_PER_SECOND = 10_000;

  final MemoryDnsStore store = new MemoryDnsStore();
  final SecretCipher cipher = SecretCipher.parseKeyFile("key", SecretCipher.generateKeyFile());
  final PrometheusRegistry metrics = new PrometheusRegistry();
  Instant now = Instant.now();
  String clientAddress = "127.0.0.1";
  boolean isOverloaded;
  private final Ticker ticker =
      new Ticker() {
        @Override
        public long read() {
          return now.toEpochMilli() * 1_000_000;
        }
      };
  TargetSource aliasTargets = (_, _) -> TargetAnswer.createFailure("The fixture has no resolver");
  final DnsResponder responder =
      new DnsResponder(
          store,
          (key, mayWait) -> aliasTargets.findAnswer(key, mayWait),
          NODE_NAME,
          cipher,
          new ResponseRateLimiter(
              RATE_LIMIT_BYTES_PER_SECOND, List.of(IpNetwork.parse("127.0.0.0/8")), ticker),
          () -> now,
          ticker,
          metrics);

  /** The first signed response of a responder is deferred. */
  boolean allowsDeferral;

  void addZone(String origin, String settingsJson, String text) throws IOException {
    store.addZone(origin, ZoneStatus.ACTIVE, VERSION, settingsJson, text);
  }

  /** Returns the reply, or null if there is none. */
  byte[] exchangeBytes(byte[] request, boolean isTcp) {
    RecordingExchange exchange = new RecordingExchange(isTcp);
    responder.handleMessage(request, exchange);
    if (store.hasSlowReads) {
      assertThat(exchange.completionThread)
          .succeedsWithin(Duration.ofSeconds(60))
          .isNotEqualTo(Thread.currentThread());
    } else if (allowsDeferral) {
      assertThat(exchange.completionThread).succeedsWithin(Duration.ofSeconds(60));
    }
    assertThat(exchange.completionCount).isOne();
    assertThat(store.openSnapshotCount).isZero();
    return exchange.reply;
  }

  Message sendQuery(Message query, boolean isTcp) throws IOException {
    return new Message(exchangeBytes(query.toWire(), isTcp));
  }

  Message sendQuery(String name, int type) throws IOException {
    return sendQuery(AnswerCase.createQuery(name, type), false);
  }

  /** Returns the records of a {@link Section} as "owner ttl type rdata". */
  static List<String> formatSection(Message message, int section) {
    return message.getSection(section).stream()
        .map(record -> record.toString().replaceAll("\\s+", " ").replace(" IN ", " "))
        .toList();
  }

  private final class RecordingExchange implements DnsExchange {
    private final boolean isTcp;
    private byte[] reply;
    private int completionCount;
    private final CompletableFuture<Thread> completionThread = new CompletableFuture<>();

    RecordingExchange(boolean isTcp) {
      this.isTcp = isTcp;
    }

    @Override
    public boolean isTcp() {
      return isTcp;
    }

    @Override
    public InetSocketAddress getRemoteAddress() {
      return new InetSocketAddress(InetAddresses.forString(clientAddress), 5300);
    }

    @Override
    public boolean isOverloaded() {
      return isOverloaded && !isTcp;
    }

    @Override
    public void sendMessage(byte[] message, int length) {
      assertThat(reply).isNull();
      reply = Arrays.copyOf(message, length);
    }

    @Override
    public CompletableFuture<Void> streamMessage(byte[] message) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void complete() {
      completionCount++;
      completionThread.complete(Thread.currentThread());
    }
  }
}
