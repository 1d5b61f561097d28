package io.sablewire.runtime;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether most brokers have slow disks. No failover helps then, so {@link KafkaTimeouts}
 * grow instead. A broker answers by UDP on its client port's number, because Kafka's own requests
 * wait for its disk. One that does not answer counts as fast. See
 * journal/bug-K28-slow-broker-disks.md.
 *
 * <p>Messages are two longs: a nonce, and 0 in a request. A reply has the flush time in
 * milliseconds there, or -1 for a fast disk, so that no broker answers a reply.
 */
public final class BrokerDisks {
  static final int MAX_FACTOR = 16;

  private static final Logger LOG = LoggerFactory.getLogger(BrokerDisks.class);
  private static final int MESSAGE_BYTES = 2 * Long.BYTES;
  private static final long FAST_DISK = -1;
  private static final Duration POLL_INTERVAL = Timeouts.scaleMillis(200);

  /** The flush time for which the configured timeouts suffice. */
  private static final Duration BASE_FLUSH_TIME = Timeouts.scaleMillis(50);

  /** A lost datagram, or one fast flush, must not end the longer timeouts. */
  private static final int REMEMBERED_POLL_COUNT = 10;

  private final List<HostAndPort> brokers;
  private final int[] recentFactors = new int[REMEMBERED_POLL_COUNT];
  private final SecureRandom random = new SecureRandom();
  private int pollCount;

  public BrokerDisks(List<HostAndPort> brokers) {
    this.brokers = brokers;
  }

  /** Answers with {@code slowFlushMillis}, which is 0 for a fast disk, until the socket closes. */
  public static void answerPolls(DatagramSocket socket, LongSupplier slowFlushMillis) {
    ByteBuffer message = ByteBuffer.allocate(MESSAGE_BYTES);
    while (!socket.isClosed()) {
      try {
        DatagramPacket packet = new DatagramPacket(message.array(), MESSAGE_BYTES);
        socket.receive(packet);
        if (packet.getLength() == MESSAGE_BYTES && message.getLong(Long.BYTES) == 0) {
          long millis = slowFlushMillis.getAsLong();
          message.putLong(Long.BYTES, millis > 0 ? millis : FAST_DISK);
          socket.send(packet);
        }
      } catch (IOException e) {
        LOG.debug("Cannot answer a poll of the disk", e);
      }
    }
  }

  /** Keeps the factor of {@link KafkaTimeouts} current, until the thread is interrupted. */
  public void runPolls() throws IOException, InterruptedException {
    try (DatagramSocket socket = new DatagramSocket()) {
      while (!Thread.interrupted()) {
        long endNanos = System.nanoTime() + POLL_INTERVAL.toNanos();
        int previous = KafkaTimeouts.getFactor();
        int factor = recordPoll(pollBrokers(socket));
        KafkaTimeouts.setFactor(factor);
        if ((factor > 1) != (previous > 1)) {
          // A broker's log may be on the slow disk.
          Thread.startVirtualThread(() -> logFactor(factor));
        }
        Thread.sleep(Duration.ofNanos(endNanos - System.nanoTime()));
      }
    }
    throw new InterruptedException();
  }

  /** Polls at once, because the factor can be a poll interval old. Thread-safe. */
  public boolean isMajoritySlow() {
    try (DatagramSocket socket = new DatagramSocket()) {
      return computeMedian(pollBrokers(socket)) > 0;
    } catch (IOException e) {
      LOG.debug("Cannot open a socket to poll the disks", e);
      return false;
    }
  }

  private static long computeMedian(long[] values) {
    return Arrays.stream(values).sorted().toArray()[(values.length - 1) / 2];
  }

  private static void logFactor(int factor) {
    if (factor > 1) {
      LOG.warn("Most brokers have slow disks, so Kafka's timeouts grow by factor={}", factor);
    } else {
      LOG.info("Most brokers have fast disks again");
    }
  }

  /** Returns the factor for the timeouts, given the flush time of each broker. */
  int recordPoll(long[] slowFlushMillis) {
    long median = computeMedian(slowFlushMillis);
    pollCount = (pollCount + 1) % recentFactors.length;
    recentFactors[pollCount] = Math.clamp(median / BASE_FLUSH_TIME.toMillis(), 1, MAX_FACTOR);
    return Arrays.stream(recentFactors).max().orElseThrow();
  }

  /** Returns when all brokers have replied, or after one poll interval with 0 for the others. */
  private long[] pollBrokers(DatagramSocket socket) {
    long firstNonce = random.nextLong();
    long endNanos = System.nanoTime() + POLL_INTERVAL.toNanos();
    ByteBuffer message = ByteBuffer.allocate(MESSAGE_BYTES);
    for (int index = 0; index < brokers.size(); index++) {
      HostAndPort broker = brokers.get(index);
      message.putLong(0, firstNonce + index);
      try {
        InetSocketAddress address = new InetSocketAddress(broker.getHost(), broker.getPort());
        socket.send(new DatagramPacket(message.array(), MESSAGE_BYTES, address));
      } catch (IOException | IllegalArgumentException e) {
        LOG.debug("Cannot poll the disk of broker={}", broker, e);
      }
    }
    long[] slowFlushMillis = new long[brokers.size()];
    do {
      try {
        socket.setSoTimeout((int) Math.max(1, (endNanos - System.nanoTime()) / 1_000_000));
        socket.receive(new DatagramPacket(message.array(), MESSAGE_BYTES));
        long index = message.getLong(0) - firstNonce;
        if (index >= 0 && index < slowFlushMillis.length) {
          slowFlushMillis[(int) index] = message.getLong(Long.BYTES);
        }
      } catch (SocketTimeoutException e) {
        break;
      } catch (IOException e) {
        LOG.debug("Cannot read a reply to a poll of the disks", e);
      }
    } while (endNanos - System.nanoTime() > 0 && Longs.contains(slowFlushMillis, 0));
    return slowFlushMillis;
  }
}
