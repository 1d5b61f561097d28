package io.sablewire.benchmarks.monitor;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.benchmarks.data.Dataset;
import io.sablewire.benchmarks.load.EchoRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Sends an echo to the probe of every machine, ten times a second. The slowest reply of a round is
 * the machines' own floor for the latency of "the slowest site".
 */
final class EchoMeter implements AutoCloseable {
  private static final long ROUND_NANOS = Duration.ofMillis(100).toNanos();

  private final List<Machine> machines;
  private final List<InetSocketAddress> probes;
  private final Set<SocketAddress> probeSet;
  private final Dataset dataset;
  private final int queryRate;
  private final DatagramChannel channel;
  private final ByteBuffer datagram = ByteBuffer.allocateDirect(64);
  // By round and machine.
  private final List<long[]> sendTimes = new ArrayList<>();
  private final Thread thread;
  private volatile boolean isClosed;

  EchoMeter(List<Machine> machines, int probePort, Dataset dataset, int queryRate)
      throws IOException {
    this.machines = machines;
    this.dataset = dataset;
    this.queryRate = queryRate;
    probes =
        machines.stream().map(machine -> new InetSocketAddress(machine.host, probePort)).toList();
    probeSet = Set.copyOf(probes);
    channel = DatagramChannel.open().setOption(StandardSocketOptions.SO_RCVBUF, 4 << 20);
    channel.configureBlocking(false);
    thread = Thread.ofPlatform().daemon().name("echo").unstarted(this::sendRounds);
    thread.start();
  }

  private void sendRounds() {
    try (channel;
        Selector selector = Selector.open()) {
      channel.register(selector, SelectionKey.OP_READ);
      while (!isClosed) {
        long[] times = new long[probes.size()];
        sendTimes.add(times);
        for (int index = 0; index < probes.size(); index++) {
          ByteBuffer request =
              new EchoRequest(sendTimes.size() - 1, index, dataset, queryRate).encode();
          times[index] = System.nanoTime();
          channel.send(request, probes.get(index));
          receiveReplies();
        }
        while (System.nanoTime() - times[0] < ROUND_NANOS) {
          selector.select(_ -> {}, 10);
          receiveReplies();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("The echo failed", e);
    }
  }

  private void receiveReplies() throws IOException {
    for (SocketAddress source; (source = channel.receive(datagram.clear())) != null; ) {
      long receivedNanos = System.nanoTime();
      if (probeSet.contains(source)) {
        EchoRequest reply = EchoRequest.decode(datagram.flip());
        long[] times = sendTimes.get(reply.roundIndex());
        // All samples of a round have the same time, which identifies it.
        machines
            .get(reply.hostIndex())
            .roundTrips
            .addSample(times[0], receivedNanos - times[reply.hostIndex()]);
      }
    }
  }

  @Override
  public void close() {
    isClosed = true;
    Uninterruptibles.joinUninterruptibly(thread);
  }
}
