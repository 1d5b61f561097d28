package io.sablewire.benchmarks.load;

import com.google.common.collect.ImmutableMap;
import io.sablewire.benchmarks.data.Dataset;
import io.sablewire.benchmarks.data.Randomness;
import io.sablewire.benchmarks.data.SeededZone;
import io.sablewire.cli.client.DnsProbe;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.xbill.DNS.Header;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/**
 * Keeps the query rate of one edge node constant. Polls take their tokens from one bucket, and
 * queries for Zipf-distributed seeded names use the rest. A node that lags is therefore polled less
 * often for each change, and not more in total. Only {@link #getCounters} is thread-safe.
 */
public final class QueryLoad implements Closeable {
  public static final String POLL_COUNT = "poll_count";
  public static final String QUERY_COUNT = "query_count";
  public static final String ANSWER_COUNT = "answer_count";
  public static final int MAX_RATE = 50_000;

  private static final long LEASE_NANOS = Duration.ofSeconds(2).toNanos();

  /** Tokens that only polls may take, so that a poll of a current node does not wait. */
  private static final int RESERVED_TOKEN_COUNT = 32;

  /** Tokens that a pause of the probe can accumulate, beyond the reserved ones. */
  private static final int MAX_BURST_COUNT = 128;

  private static final int RCODE_OFFSET = 3;

  private final InetSocketAddress node;
  private final DatagramChannel channel;
  private final ByteBuffer response = ByteBuffer.allocateDirect(512);
  private final SplittableRandom random = new SplittableRandom();
  private final AtomicLong pollCount = new AtomicLong();
  private final AtomicLong queryCount = new AtomicLong();
  private final AtomicLong answerCount = new AtomicLong();
  private Dataset dataset = new Dataset(0, 1);
  private int rate;
  private long renewedNanos;
  private long refilledNanos;
  private double tokenCount;

  QueryLoad(InetSocketAddress node) throws IOException {
    this.node = node;
    channel = DatagramChannel.open().setOption(StandardSocketOptions.SO_RCVBUF, 1 << 20);
    channel.configureBlocking(false);
  }

  /** Sets the load for the next two seconds. Afterward, and at rate 0, polls have no limit. */
  void renewLease(Dataset dataset, int rate, long nowNanos) {
    if (this.rate == 0) {
      refilledNanos = nowNanos;
      tokenCount = RESERVED_TOKEN_COUNT;
    }
    this.dataset = dataset;
    this.rate = dataset.zoneCount() > 0 ? Math.clamp(rate, 0, MAX_RATE) : 0;
    renewedNanos = nowNanos;
  }

  boolean isActive() {
    return rate > 0;
  }

  void refillTokens(long nowNanos) {
    if (nowNanos - renewedNanos > LEASE_NANOS) {
      rate = 0;
    }
    tokenCount =
        Math.min(
            RESERVED_TOKEN_COUNT + MAX_BURST_COUNT,
            tokenCount + rate * ((nowNanos - refilledNanos) / 1e9));
    refilledNanos = nowNanos;
  }

  boolean tryAcquirePollToken() {
    if (isActive() && tokenCount < 1) {
      return false;
    }
    tokenCount--;
    pollCount.incrementAndGet();
    return true;
  }

  /** Counts the answers that have arrived, and spends the tokens that the polls have left. */
  void sendQueries() throws IOException {
    while (channel.receive(response.clear()) != null) {
      if (response.position() >= Header.LENGTH
          && (response.get(RCODE_OFFSET) & 0xf) == Rcode.NOERROR) {
        answerCount.incrementAndGet();
      }
    }
    for (; isActive() && tokenCount >= RESERVED_TOKEN_COUNT + 1; tokenCount--) {
      SeededZone zone = dataset.sampleZone(random);
      String name = zone.getOwnerName(Randomness.sampleZipf(random, zone.recordCount()));
      channel.send(ByteBuffer.wrap(DnsProbe.createQuery(name, Type.A).toWire()), node);
      queryCount.incrementAndGet();
    }
  }

  Map<String, Long> getCounters() {
    return ImmutableMap.of(
        POLL_COUNT,
        pollCount.get(),
        QUERY_COUNT,
        queryCount.get(),
        ANSWER_COUNT,
        answerCount.get());
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
