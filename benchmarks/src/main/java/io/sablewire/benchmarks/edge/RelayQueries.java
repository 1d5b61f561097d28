package io.sablewire.benchmarks.edge;

import io.sablewire.benchmarks.data.Dataset;
import io.sablewire.benchmarks.data.SeededZone;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.PortUnreachableException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Record;
import org.xbill.DNS.Type;

/** Sends a relay its query load, and polls names until it serves them. Not thread-safe. */
final class RelayQueries implements Closeable {
  private static final int LOAD_ID = 0;
  private static final int ANSWER_COUNT_OFFSET = 6;
  private static final long MIN_POLL_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();

  /** A name is polled at intervals of its age divided by this, which is the precision. */
  private static final int POLL_INTERVAL_DIVISOR = 10;

  private static final class Probe {
    final byte[] query;
    final long startNanos;
    long dueNanos;

    Probe(byte[] query, long startNanos) {
      this.query = query;
      this.startNanos = startNanos;
      dueNanos = startNanos + MIN_POLL_INTERVAL_NANOS / 2;
    }
  }

  private final Dataset dataset;
  private final DatagramChannel channel;
  private final SplittableRandom random = new SplittableRandom(2);
  private final ByteBuffer response = ByteBuffer.allocateDirect(4096);
  private final Map<Integer, Probe> probesById = new HashMap<>();
  private final List<Double> latenciesMillis = new ArrayList<>();
  private int probeCount;
  private long answeredCount;

  RelayQueries(Dataset dataset, InetSocketAddress relay) throws IOException {
    this.dataset = dataset;
    channel = DatagramChannel.open().connect(relay);
    channel.configureBlocking(false);
  }

  /** Asks for a name of a Zipf-distributed zone, which exists in half of the calls. */
  void sendLoadQuery() throws IOException {
    SeededZone zone = dataset.sampleZone(random);
    sendQuery(
        encodeQuery(LOAD_ID, zone.getOwnerName(random.nextBoolean() ? 0 : random.nextLong())));
  }

  /** Measures the time from {@code startNanos} until the relay has an A record at {@code name}. */
  void startProbe(String name, long startNanos) {
    int id = 1 + probeCount++ % 0xffff;
    probesById.put(id, new Probe(encodeQuery(id, name), startNanos));
  }

  /** Reads all responses and sends the polls that are due. */
  void pollProbes() throws IOException {
    try {
      while (channel.read(response.clear()) > 0) {
        int id = Short.toUnsignedInt(response.getShort(0));
        answeredCount += id == LOAD_ID ? 1 : 0;
        Probe probe = response.getShort(ANSWER_COUNT_OFFSET) > 0 ? probesById.remove(id) : null;
        if (probe != null) {
          latenciesMillis.add((System.nanoTime() - probe.startNanos) / 1e6);
        }
      }
    } catch (PortUnreachableException _) {
      // The relay is starting.
    }
    long nowNanos = System.nanoTime();
    for (Probe probe : probesById.values()) {
      if (nowNanos - probe.dueNanos >= 0) {
        probe.dueNanos =
            nowNanos
                + Math.max(
                    MIN_POLL_INTERVAL_NANOS, (nowNanos - probe.startNanos) / POLL_INTERVAL_DIVISOR);
        sendQuery(probe.query);
      }
    }
  }

  boolean hasOpenProbes() {
    return !probesById.isEmpty();
  }

  long getAnsweredCount() {
    return answeredCount;
  }

  /** Ends all probes and returns their latencies, which are infinite for the open ones. */
  List<Double> takeLatenciesMillis() {
    List<Double> result = new ArrayList<>(latenciesMillis);
    probesById.values().forEach(_ -> result.add(Double.POSITIVE_INFINITY));
    probesById.clear();
    latenciesMillis.clear();
    return result;
  }

  private void sendQuery(byte[] query) throws IOException {
    try {
      channel.write(ByteBuffer.wrap(query));
    } catch (PortUnreachableException _) {
      // The relay is starting.
    }
  }

  private static byte[] encodeQuery(int id, String name) {
    Message query =
        Message.newQuery(Record.newRecord(Name.fromConstantString(name), Type.A, DClass.IN));
    query.getHeader().setID(id);
    return query.toWire();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
