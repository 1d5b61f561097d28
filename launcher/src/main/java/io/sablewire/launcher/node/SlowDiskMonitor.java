package io.sablewire.launcher.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Stopwatch;
import io.sablewire.runtime.BrokerDisks;
import io.sablewire.runtime.KafkaTimeouts;
import io.sablewire.runtime.Timeouts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a leader whose disk is slow look dead, by ending its connections until the controller has
 * fenced it. Kafka drops a slow follower, but keeps a slow leader as long as it sends heartbeats,
 * and that leader drops its healthy followers. It does not if most brokers are slow
 * (journal/slow-brokers.md).
 */
public final class SlowDiskMonitor {
  public static final String PROBE_FILE_NAME = "disk-probe";

  private static final Logger LOG = LoggerFactory.getLogger(SlowDiskMonitor.class);
  private static final Duration PROBE_INTERVAL = Timeouts.scaleMillis(200);
  private static final Duration MAX_FLUSH_TIME = Timeouts.scaleMillis(150);

  /** The disk is slow if no probe has ended within {@link #MAX_FLUSH_TIME} for this long. */
  private static final Duration SLOW_DURATION = Timeouts.scaleMillis(900);

  /** Shorter than {@link #SLOW_DURATION}, so that brokers know of each other before they act. */
  private static final Duration REPORT_DELAY = Timeouts.scaleMillis(450);

  /** Covers the election of a controller, and then a broker session. */
  private static final Duration MAX_ISOLATION_TIME = Timeouts.scaleMillis(3000);

  /** Shorter than a TLS and SASL handshake, so that no heartbeat gets through. */
  private static final Duration DISCONNECT_INTERVAL = Duration.ofMillis(1);

  /** A broker that has no successor must still work for most of the time. */
  private static final Duration ISOLATION_BACKOFF = Timeouts.scaleMillis(20_000);

  /** This many fast probes end the backoff. */
  private static final int RECOVERY_PROBE_COUNT = 10;

  /** A probe must still follow before the longer timeouts end, 2 s after the disks recover. */
  private static final int MAX_PROBE_SLOWDOWN = 4;

  private final Path probeFile;
  private final AtomicLong fastProbeCount = new AtomicLong();
  private volatile long lastFastNanos = System.nanoTime();
  private volatile long lastFlushNanos;
  private volatile @Nullable Long flushStartNanos;

  SlowDiskMonitor(Path dataDirectory) {
    probeFile = dataDirectory.resolve(PROBE_FILE_NAME);
  }

  void startThreads(NodeSpec node, BrokerDisks disks) throws IOException {
    DatagramSocket socket =
        new DatagramSocket(new InetSocketAddress(node.host(), node.findPort("client")));
    CriticalThreads.startThread(
        "disk-reports", () -> BrokerDisks.answerPolls(socket, this::getSlowFlushMillis));
    CriticalThreads.startThread("broker-disks", () -> runPolls(disks));
    // Loads the classes while the disk is fast.
    ProcessSockets.shutDownAll(_ -> false);
    CriticalThreads.startThread("disk-probe", this::probeDisk);
    new ProgressWatch(fastProbeCount::get, SLOW_DURATION, () -> isolateLeader(disks))
        .startThread("slow-disk-monitor");
  }

  private static void runPolls(BrokerDisks disks) {
    try {
      disks.runPolls();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns 0 while the disk is fast. */
  private long getSlowFlushMillis() {
    long nowNanos = System.nanoTime();
    Long startNanos = flushStartNanos;
    long flushNanos = Math.max(lastFlushNanos, startNanos == null ? 0 : nowNanos - startNanos);
    return nowNanos - lastFastNanos < REPORT_DELAY.toNanos()
            || flushNanos < MAX_FLUSH_TIME.toNanos()
        ? 0
        : Duration.ofNanos(flushNanos).toMillis();
  }

  private void isolateLeader(BrokerDisks disks) throws InterruptedException {
    long startCount = fastProbeCount.get();
    if (KafkaTimeouts.getFactor() > 1
        || BrokerMetrics.readLeaderCount() <= 0
        || disks.isMajoritySlow()) {
      return;
    }
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (fastProbeCount.get() == startCount
        && KafkaTimeouts.getFactor() == 1
        && stopwatch.elapsed().compareTo(MAX_ISOLATION_TIME) < 0) {
      ProcessSockets.shutDownAll(_ -> true);
      Thread.sleep(DISCONNECT_INTERVAL);
    }
    // Only now, because the log may be on the same disk.
    LOG.warn(
        "Refused all connections for {}, because no flush took less than {}",
        stopwatch.elapsed(),
        MAX_FLUSH_TIME);
    while (fastProbeCount.get() < startCount + RECOVERY_PROBE_COUNT
        && stopwatch.elapsed().compareTo(ISOLATION_BACKOFF) < 0) {
      Thread.sleep(PROBE_INTERVAL);
    }
  }

  private void probeDisk() {
    try {
      while (true) {
        long startNanos = System.nanoTime();
        flushStartNanos = startNanos;
        try (FileChannel channel = FileChannel.open(probeFile, CREATE, WRITE)) {
          channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, startNanos));
          // With the metadata, as in an append. The data alone is one or two disk operations.
          channel.force(true);
          lastFlushNanos = System.nanoTime() - startNanos;
          if (lastFlushNanos < MAX_FLUSH_TIME.toNanos()) {
            lastFastNanos = System.nanoTime();
            fastProbeCount.incrementAndGet();
          }
        } catch (IOException e) {
          LOG.warn("Cannot write file={}: {}", probeFile, e.toString());
          Thread.sleep(SLOW_DURATION);
        }
        flushStartNanos = null;
        // While most disks are slow, the probes must leave them to the appends.
        Thread.sleep(
            PROBE_INTERVAL.multipliedBy(Math.min(KafkaTimeouts.getFactor(), MAX_PROBE_SLOWDOWN)));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
