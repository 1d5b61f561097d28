package io.sablewire.api.dnsupdate;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.net.InetAddresses;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.overload.OverloadPolicy;
import io.sablewire.runtime.dns.DnsHandler;
import io.sablewire.runtime.dns.DnsServer;
import io.sablewire.runtime.dns.DnsServerLimits;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class DatagramShedderTest extends Ticker {
  private static final String HEAVY_SOURCE = "192.0.2.1";
  private static final String LIGHT_SOURCE = "192.0.2.2";

  private final Multiset<String> parsedSources = HashMultiset.create();
  private final DatagramShedder shedder =
      new DatagramShedder(
          (_, exchange) -> parsedSources.add(exchange.getRemoteAddress().getHostString()),
          new OverloadPolicy(this, new PrometheusRegistry()),
          new PrometheusRegistry());
  private long nowNanos;

  @Override
  public long read() {
    return nowNanos;
  }

  @Test
  void dropsOnlyTheHeavySourceWhileAnOverloadedQueueLags() {
    assertThat(countParsedHeavyMessages(false, 1000)).isEqualTo(99);
    assertThat(countParsedHeavyMessages(false, 2000)).isZero();
    assertThat(countParsedHeavyMessages(true, 2000)).isEqualTo(99);
    assertThat(countParsedHeavyMessages(false, 50)).isEqualTo(99);
    assertThat(countParsedHeavyMessages(false, 200)).isZero();
    nowNanos += MINUTES.toNanos(1);
    assertThat(countParsedHeavyMessages(false, 1000)).isEqualTo(99);
  }

  @Test
  void serverReportsQueueLagUntilItsSocketIsDrained() throws Exception {
    CompletableFuture<Boolean> allSent = new CompletableFuture<>();
    BlockingQueue<Long> lags = new LinkedBlockingQueue<>();
    DnsHandler handler =
        (_, exchange) -> {
          allSent.join();
          lags.add(exchange.getQueueLagNanos());
        };
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    DnsServerLimits limits = new DnsServerLimits(1, 1, Duration.ofSeconds(1), 4 << 20);
    try (DnsServer server = new DnsServer(address, limits, handler);
        DatagramSocket client = new DatagramSocket()) {
      DatagramPacket packet = new DatagramPacket(new byte[12], 12, server.getLocalAddress());
      for (int index = 0; index < 100; index++) {
        client.send(packet);
      }
      allSent.complete(true);
      List<Long> queued = new ArrayList<>();
      while (queued.size() < 100) {
        queued.add(lags.take());
      }
      // The first and the last read may be partial.
      assertThat(queued.subList(32, 80)).isSorted().doesNotContain(0L);

      // The first of these may still follow a full batch.
      for (int index = 0; index < 2; index++) {
        client.send(packet);
        queued.add(lags.take());
      }
      assertThat(queued.getLast()).isZero();
    }
  }

  /** Handles 99 messages of the heavy source and one of the light source, which must be parsed. */
  private int countParsedHeavyMessages(boolean isTcp, long lagMillis) {
    parsedSources.clear();
    for (int index = 0; index < 100; index++) {
      InetAddress source = InetAddresses.forString(index == 50 ? LIGHT_SOURCE : HEAVY_SOURCE);
      shedder.handleMessage(
          new byte[0],
          new ZoneTransferTest.StalledExchange() {
            @Override
            public boolean isTcp() {
              return isTcp;
            }

            @Override
            public InetSocketAddress getRemoteAddress() {
              return new InetSocketAddress(source, 53);
            }

            @Override
            public long getQueueLagNanos() {
              return MILLISECONDS.toNanos(lagMillis);
            }
          });
    }
    assertThat(parsedSources.count(LIGHT_SOURCE)).isOne();
    return parsedSources.count(HEAVY_SOURCE);
  }
}
