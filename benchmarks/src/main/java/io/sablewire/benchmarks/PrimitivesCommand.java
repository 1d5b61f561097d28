package io.sablewire.benchmarks;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.benchmarks.load.LatencySeries;
import io.sablewire.benchmarks.load.LatencySeries.Summary;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import io.sablewire.benchmarks.system.NodeProcesses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Times the operations from which the hardware limit in docs/performance.md is computed. */
@Command(
    name = "primitives",
    description =
        "Times thread wake-ups, loopback round trips, flushes and copies on this machine.",
    mixinStandardHelpOptions = true)
final class PrimitivesCommand implements Callable<Integer> {
  private static final Duration DURATION = Duration.ofSeconds(1);
  // Threads and cores go idle between operations, as they do at 1,000 changes a second.
  private static final Duration IDLE_GAP = Duration.ofMillis(1);
  private static final int ENTRY_BYTES = 200;
  private static final int BULK_BYTES = 16 << 20;

  private interface Operation {
    void run() throws IOException;
  }

  @Spec private CommandSpec spec;

  @Option(
      names = "--dir",
      description = "A directory on the disk to measure. Default: ${DEFAULT-VALUE}.")
  private Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  public Integer call() throws IOException {
    timeThreadRoundTrip();
    timeLoopback("TCP round trip", 1, IDLE_GAP);
    timeLoopback("TCP round trip, no idle gap", 1, Duration.ZERO);
    timeLoopback("TCP, 16 MiB one way", BULK_BYTES, Duration.ZERO);
    timeFlushes();
    byte[] source = new byte[BULK_BYTES];
    byte[] target = new byte[BULK_BYTES];
    timeOperation(
        "copy 16 MiB", Duration.ZERO, () -> System.arraycopy(source, 0, target, 0, BULK_BYTES));
    long[] keys = new Random(1).longs(1 << 20).toArray();
    timeOperation("sort 2^20 longs", Duration.ZERO, () -> Arrays.sort(keys.clone()));
    return 0;
  }

  private void timeThreadRoundTrip() throws IOException {
    Semaphore requests = new Semaphore(0);
    Semaphore replies = new Semaphore(0);
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              while (true) {
                requests.acquireUninterruptibly();
                replies.release();
              }
            });
    timeOperation(
        "round trip to a thread",
        IDLE_GAP,
        () -> {
          requests.release();
          replies.acquireUninterruptibly();
        });
  }

  private void timeLoopback(String name, int requestBytes, Duration gap) throws IOException {
    try (ServerSocketChannel listener =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        SocketChannel client = SocketChannel.open(listener.getLocalAddress());
        SocketChannel server = listener.accept()) {
      client.setOption(StandardSocketOptions.TCP_NODELAY, true);
      server.setOption(StandardSocketOptions.TCP_NODELAY, true);
      Thread responder =
          Thread.ofPlatform().daemon().start(() -> answerRequests(server, requestBytes));
      ByteBuffer buffer = ByteBuffer.allocateDirect(requestBytes);
      timeOperation(
          name,
          gap,
          () -> {
            client.write(buffer.clear());
            client.read(buffer.clear());
          });
      client.shutdownOutput();
      Uninterruptibles.joinUninterruptibly(responder);
    }
  }

  private static void answerRequests(SocketChannel channel, int requestBytes) {
    ByteBuffer buffer = ByteBuffer.allocateDirect(requestBytes);
    try (channel) {
      while (channel.read(buffer) >= 0) {
        if (!buffer.hasRemaining()) {
          channel.write(buffer.clear().limit(1));
          buffer.clear();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void timeFlushes() throws IOException {
    ByteBuffer entry = ByteBuffer.allocateDirect(ENTRY_BYTES);
    byte[] bulk = new byte[BULK_BYTES];
    new Random(1).nextBytes(bulk);
    try (FileChannel file =
        FileChannel.open(
            Files.createTempFile(directory, "primitives", null), WRITE, DELETE_ON_CLOSE)) {
      timeOperation(
          "append 200 B, fdatasync",
          IDLE_GAP,
          () -> {
            file.write(entry.clear());
            file.force(false);
          });
      timeOperation(
          "overwrite 200 B, fdatasync",
          IDLE_GAP,
          () -> {
            file.write(entry.clear(), 0);
            file.force(false);
          });
      timeOperation(
          "append 16 MiB, fdatasync",
          Duration.ZERO,
          () -> {
            file.write(ByteBuffer.wrap(bulk));
            file.force(false);
          });
    }
  }

  private void timeOperation(String name, Duration gap, Operation operation) throws IOException {
    LatencySeries series = new LatencySeries();
    double startStealSeconds = NodeProcesses.getStealSeconds();
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < DURATION.toNanos()) {
      LockSupport.parkNanos(gap.toNanos());
      long operationStartNanos = System.nanoTime();
      operation.run();
      series.addSample(operationStartNanos, System.nanoTime() - operationStartNanos);
    }
    Window window = Window.since(startNanos);
    Summary summary = series.summarize(window);
    spec.commandLine()
        .getOut()
        .printf(
            Locale.ROOT,
            "%-28s p50_ms=%.3f p99_ms=%.3f steal_cores=%.2f%n",
            name,
            summary.p50Ms(),
            summary.p99Ms(),
            (NodeProcesses.getStealSeconds() - startStealSeconds) / window.getSeconds());
  }
}
