package io.sablewire.runtime.dns;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class DnsServerTest {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);
  private static final int BUFFER_BYTES = 4 << 20;
  private static final DnsHandler ECHO =
      (message, exchange) -> {
        exchange.sendMessage(message, message.length);
        exchange.complete();
      };
  private static final DnsHandler ASYNC_ECHO =
      (message, exchange) -> Thread.startVirtualThread(() -> ECHO.handleMessage(message, exchange));

  private DnsServer server;

  private void startServer(int maxConnections, Duration idleTimeout, DnsHandler handler) {
    server =
        new DnsServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new DnsServerLimits(2, maxConnections, idleTimeout, BUFFER_BYTES),
            handler);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  private static DatagramSocket openUdpSocket() throws IOException {
    DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
    socket.setSoTimeout(30_000);
    return socket;
  }

  private Socket connectTcp() throws IOException {
    Socket socket = new Socket();
    socket.setSoTimeout(30_000);
    socket.connect(server.getLocalAddress());
    return socket;
  }

  /** Writes {@code count} requests at once. Each is its two-byte index. */
  private static void writeRequests(Socket socket, int count) throws IOException {
    ByteBuffer requests = ByteBuffer.allocate(4 * count);
    for (int index = 0; index < count; index++) {
      requests.putShort((short) 2).putShort((short) index);
    }
    socket.getOutputStream().write(requests.array());
  }

  private static ByteBuffer readReply(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    return ByteBuffer.wrap(input.readNBytes(input.readUnsignedShort()));
  }

  private static void assertRoundTrip(Socket socket) throws IOException {
    writeRequests(socket, 1);
    assertThat(readReply(socket).array()).containsExactly(0, 0);
  }

  @ParameterizedTest
  @CsvSource({"100, false", "2000, true"})
  void reportsOverloadOnlyForALongQueue(int queuedCount, boolean expected) throws Exception {
    CompletableFuture<Boolean> isQueueFilled = new CompletableFuture<>();
    BlockingQueue<Boolean> reports = new LinkedBlockingQueue<>();
    DnsHandler handler =
        new DnsHandler() {
          @Override
          public void handleMessage(byte[] message, DnsExchange exchange) {
            reports.add(exchange.isOverloaded());
            exchange.complete();
          }

          @Override
          public ReadScheduler initializeUdpThread(int threadIndex, int threadCount) {
            isQueueFilled.join();
            return (_, _) -> {
              // The queue is measured at most every 2 ms.
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(3));
              return Duration.ZERO;
            };
          }
        };
    server =
        new DnsServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new DnsServerLimits(1, 1, LONG_TIMEOUT, BUFFER_BYTES),
            handler);
    try (DatagramSocket socket = openUdpSocket()) {
      for (int index = 0; index < queuedCount; index++) {
        socket.send(new DatagramPacket(new byte[40], 40, server.getLocalAddress()));
      }
    } finally {
      isQueueFilled.complete(true);
    }
    boolean isOverloaded = false;
    for (int index = 0; index < 100; index++) {
      isOverloaded |= reports.take();
    }
    assertThat(isOverloaded).isEqualTo(expected);
  }

  @Test
  void appliesTheReadIntervalOnlyAfterAReadThatEmptiesTheQueue() throws Exception {
    CompletableFuture<Boolean> isQueueFilled = new CompletableFuture<>();
    BlockingQueue<Integer> readCounts = new LinkedBlockingQueue<>();
    DnsHandler handler =
        new DnsHandler() {
          @Override
          public void handleMessage(byte[] message, DnsExchange exchange) {
            exchange.complete();
          }

          @Override
          public ReadScheduler initializeUdpThread(int threadIndex, int threadCount) {
            isQueueFilled.join();
            return (datagramCount, _) -> {
              readCounts.add(datagramCount);
              return LONG_TIMEOUT;
            };
          }
        };
    server =
        new DnsServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new DnsServerLimits(1, 1, LONG_TIMEOUT, BUFFER_BYTES),
            handler);
    try (DatagramSocket socket = openUdpSocket()) {
      DatagramPacket packet = new DatagramPacket(new byte[1], 1, server.getLocalAddress());
      for (int index = 0; index < 40; index++) {
        socket.send(packet);
      }
      isQueueFilled.complete(true);
      assertThat(List.of(readCounts.take(), readCounts.take(), readCounts.take()))
          .containsExactly(16, 16, 8);
      socket.send(packet);
      assertThat(readCounts.poll(100, TimeUnit.MILLISECONDS)).isNull();
    }
  }

  @Test
  void repliesOverUdpAfterHandlerFailure() throws IOException {
    startServer(
        1,
        LONG_TIMEOUT,
        (message, exchange) ->
            (message[0] == 0 ? ECHO : ASYNC_ECHO).handleMessage(message, exchange));
    try (DatagramSocket socket = openUdpSocket()) {
      // The handler throws for an empty datagram, which a connected JDK socket does not send.
      socket.send(new DatagramPacket(new byte[0], 0, server.getLocalAddress()));
      socket.connect(server.getLocalAddress());
      for (byte value = 0; value < 2; value++) {
        socket.send(new DatagramPacket(new byte[] {value}, 1));
        DatagramPacket reply = new DatagramPacket(new byte[] {-1, -1}, 2);
        socket.receive(reply);
        assertThat(reply.getData()).containsExactly(value, -1);
      }
    }
  }

  @Test
  void answersPipelinedRequestsInOrderAfterHalfClose() throws IOException {
    startServer(1, LONG_TIMEOUT, ASYNC_ECHO);
    try (Socket socket = connectTcp()) {
      writeRequests(socket, 2000);
      socket.shutdownOutput();
      for (short index = 0; index < 2000; index++) {
        assertThat(readReply(socket).getShort()).isEqualTo(index);
      }
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void pausesRequestsUntilClientReadsReplies() throws Exception {
    AtomicInteger handledCount = new AtomicInteger();
    startServer(
        1,
        LONG_TIMEOUT,
        (_, exchange) -> {
          handledCount.incrementAndGet();
          ECHO.handleMessage(new byte[65_535], exchange);
        });
    try (Socket socket = connectTcp()) {
      writeRequests(socket, 2000);
      for (int index = 0; index < 2000; index++) {
        assertThat(readReply(socket).remaining()).isEqualTo(65_535);
        // 1,000 replies exceed the kernel's socket buffers.
        assertThat(handledCount.get()).isLessThan(index + 1000);
        Thread.sleep(index == 0 ? 500 : 0);
      }
    }
  }

  @Test
  void failsStreamWhenClientStopsReading() throws Exception {
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    startServer(
        1,
        Duration.ofSeconds(1),
        (_, exchange) ->
            Thread.startVirtualThread(
                () -> {
                  try {
                    while (true) {
                      exchange.streamMessage(new byte[60_000]).join();
                    }
                  } catch (RuntimeException e) {
                    failure.complete(e);
                  }
                }));
    try (Socket socket = connectTcp()) {
      writeRequests(socket, 1);
      assertThat(readReply(socket).remaining()).isEqualTo(60_000);
      assertThat(readReply(socket).remaining()).isEqualTo(60_000);
      assertThat(failure.get(30, TimeUnit.SECONDS)).hasCauseInstanceOf(IOException.class);
    }
  }

  @Test
  void closesStalledStreamOnlyAfterTheIdleTimeoutResumes() throws Exception {
    Duration suspension = Duration.ofSeconds(4);
    CompletableFuture<Duration> openDuration = new CompletableFuture<>();
    startServer(
        1,
        Duration.ofSeconds(1),
        (_, exchange) ->
            Thread.startVirtualThread(
                () -> {
                  long startNanos = System.nanoTime();
                  exchange.suspendIdleTimeout(suspension);
                  try {
                    while (true) {
                      exchange.streamMessage(new byte[60_000]).join();
                    }
                  } catch (RuntimeException _) {
                    openDuration.complete(Duration.ofNanos(System.nanoTime() - startNanos));
                  }
                }));
    try (Socket socket = connectTcp()) {
      writeRequests(socket, 1);
      assertThat(openDuration.get(60, TimeUnit.SECONDS)).isGreaterThanOrEqualTo(suspension);
    }
  }

  @Test
  void closesIdleConnectionButWaitsForHandler() throws IOException {
    startServer(
        2,
        Duration.ofSeconds(1),
        (message, exchange) ->
            CompletableFuture.delayedExecutor(1500, TimeUnit.MILLISECONDS)
                .execute(() -> ECHO.handleMessage(message, exchange)));
    try (Socket partial = connectTcp();
        Socket waiting = connectTcp()) {
      partial.getOutputStream().write(new byte[] {0, 12, 1});
      assertRoundTrip(waiting);
      assertThat(partial.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void closesLeastRecentlyActiveConnectionAtLimit() throws IOException {
    startServer(2, LONG_TIMEOUT, ECHO);
    try (Socket active = connectTcp();
        Socket idle = connectTcp()) {
      assertRoundTrip(idle);
      assertRoundTrip(active);
      try (Socket added = connectTcp()) {
        assertRoundTrip(added);
        assertThat(idle.getInputStream().read()).isEqualTo(-1);
        assertRoundTrip(active);
      }
    }
  }

  @Test
  void repliesFromTheQueriedAddressWhenBoundToTheWildcard() throws IOException {
    server =
        new DnsServer(
            new InetSocketAddress(0), new DnsServerLimits(2, 1, LONG_TIMEOUT, BUFFER_BYTES), ECHO);
    assertReplySource(server.getLocalAddress().getPort());
    // On a host with IPv6, the server above has an IPv6 socket.
    InetSocketAddress ipv4Wildcard =
        new InetSocketAddress(InetAddress.ofLiteral("0.0.0.0"), server.getLocalAddress().getPort());
    server.close();
    try (UdpServer _ =
        new UdpServer(
            ipv4Wildcard, new DnsServerLimits(1, 1, LONG_TIMEOUT, BUFFER_BYTES), ASYNC_ECHO)) {
      assertReplySource(ipv4Wildcard.getPort());
    }
  }

  @Test
  void answersOverIpv6WhenBoundToTheIpv4Wildcard() throws IOException {
    InetAddress loopback = InetAddress.ofLiteral("::1");
    assumeTrue(NetworkInterface.getByInetAddress(loopback) != null, "This host has no IPv6");
    server =
        new DnsServer(
            new InetSocketAddress(InetAddress.ofLiteral("0.0.0.0"), 0),
            new DnsServerLimits(1, 1, LONG_TIMEOUT, BUFFER_BYTES),
            ECHO);
    int port = server.getLocalAddress().getPort();
    try (DatagramSocket udp = new DatagramSocket(0, loopback);
        Socket tcp = new Socket(loopback, port)) {
      udp.setSoTimeout(30_000);
      DatagramPacket packet = new DatagramPacket(new byte[12], 12, loopback, port);
      udp.send(packet);
      udp.receive(packet);
      assertThat(packet.getAddress()).isEqualTo(loopback);
      assertRoundTrip(tcp);
    }
  }

  private static void assertReplySource(int port) throws IOException {
    try (DatagramSocket socket = openUdpSocket()) {
      for (String literal : List.of("127.0.0.1", "127.0.0.2")) {
        InetAddress host = InetAddress.ofLiteral(literal);
        DatagramPacket packet = new DatagramPacket(new byte[12], 12, host, port);
        socket.send(packet);
        socket.receive(packet);
        assertThat(packet.getAddress()).isEqualTo(host);
      }
    }
  }

  @Test
  void answersDatagramsOfOneClientWhileAnotherThreadIsBlocked() throws Exception {
    CompletableFuture<InetSocketAddress> blockedClient = new CompletableFuture<>();
    CompletableFuture<Void> release = new CompletableFuture<>();
    startServer(
        1,
        LONG_TIMEOUT,
        (message, exchange) -> {
          if (blockedClient.complete(exchange.getRemoteAddress())) {
            release.join();
          }
          ECHO.handleMessage(message, exchange);
        });
    try (DatagramSocket socket = openUdpSocket()) {
      socket.connect(server.getLocalAddress());
      socket.send(new DatagramPacket(new byte[1], 1));
      assertThat(blockedClient.get()).isEqualTo(socket.getLocalSocketAddress());
      for (int length = 1; length <= 100; length++) {
        socket.send(new DatagramPacket(new byte[length], length));
      }
      for (int length = 1; length <= 100; length++) {
        DatagramPacket reply = new DatagramPacket(new byte[200], 200);
        socket.receive(reply);
        assertThat(reply.getLength()).isEqualTo(length);
      }
    } finally {
      release.complete(null);
    }
  }

  @Test
  void refusesAddressWhoseUdpPortIsInUse() throws IOException {
    startServer(1, LONG_TIMEOUT, ECHO);
    InetSocketAddress address = server.getLocalAddress();
    server.close();
    try (DatagramSocket _ = new DatagramSocket(address)) {
      assertThatThrownBy(() -> new DnsServer(address, DnsServerLimits.createDefault(), ECHO))
          .hasMessageContainingAll("Cannot listen for DNS over UDP", "already in use");
    }
  }

  /** About a tenth of the ephemeral UDP ports of an address that no other test uses is bound. */
  @Test
  void choosesAPortThatIsFreeForUdpToo() throws IOException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.77"), 0);
    try (Closer sockets = Closer.create()) {
      for (int index = 0; index < 3000; index++) {
        sockets.register(new DatagramSocket(address));
      }
      for (int index = 0; index < 40; index++) {
        server =
            new DnsServer(address, new DnsServerLimits(1, 1, LONG_TIMEOUT, BUFFER_BYTES), ECHO);
        server.close();
      }
    }
  }

  @Test
  void refusesAddressOfRunningServer() {
    startServer(1, LONG_TIMEOUT, ECHO);
    assertThatThrownBy(
            () -> new DnsServer(server.getLocalAddress(), DnsServerLimits.createDefault(), ECHO))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("Cannot listen for DNS over TCP");
  }
}
