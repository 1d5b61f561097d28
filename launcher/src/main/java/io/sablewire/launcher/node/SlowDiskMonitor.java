package io.sablewire.launcher.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Stopwatch;
import io.sablewire.runtime.Timeouts;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a leader whose disk is slow look dead, by ending its connections until the controller has
 * fenced it. Kafka drops a slow follower, but keeps a slow leader as long as it sends heartbeats,
 * and that leader drops its healthy followers (journal/slow-brokers.md).
 */
public final class SlowDiskMonitor {
  public static final String PROBE_FILE_NAME = "disk-probe";

  private static final Logger LOG = LoggerFactory.getLogger(SlowDiskMonitor.class);
  private static final Duration PROBE_INTERVAL = Timeouts.scaleMillis(200);
  private static final Duration MAX_FLUSH_TIME = Timeouts.scaleMillis(150);

  /** The disk is slow if no probe has ended within {@link #MAX_FLUSH_TIME} for this long. */
  private static final Duration SLOW_DURATION = Timeouts.scaleMillis(900);

  /** Covers the election of a controller, and then a broker session. */
  private static final Duration MAX_ISOLATION_TIME = Timeouts.scaleMillis(3000);

  /** Shorter than a TLS and SASL handshake, so that no heartbeat gets through. */
  private static final Duration DISCONNECT_INTERVAL = Duration.ofMillis(1);

  /** If every disk is slow, the brokers must still work for most of the time. */
  private static final Duration ISOLATION_BACKOFF = Timeouts.scaleMillis(20_000);

  /** This many fast probes end the backoff. */
  private static final int RECOVERY_PROBE_COUNT = 10;

  private final Path probeFile;
  private final AtomicLong fastProbeCount = new AtomicLong();

  SlowDiskMonitor(Path dataDirectory) {
    probeFile = dataDirectory.resolve(PROBE_FILE_NAME);
  }

  void startThreads() {
    // Loads the classes while the disk is fast.
    ProcessSockets.shutDownAll(_ -> false);
    CriticalThreads.startThread("disk-probe", this::probeDisk);
    new ProgressWatch(fastProbeCount::get, SLOW_DURATION, this::isolateLeader)
        .startThread("slow-disk-monitor");
  }

  private void isolateLeader() throws InterruptedException {
    if (BrokerMetrics.readLeaderCount() <= 0) {
      return;
    }
    long startCount = fastProbeCount.get();
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (fastProbeCount.get() == startCount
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
        try (FileChannel channel = FileChannel.open(probeFile, CREATE, WRITE)) {
          channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, startNanos));
          // With the metadata, as in an append. The data alone is one or two disk operations.
          channel.force(true);
          if (System.nanoTime() - startNanos < MAX_FLUSH_TIME.toNanos()) {
            fastProbeCount.incrementAndGet();
          }
        } catch (IOException e) {
          LOG.warn("Cannot write file={}: {}", probeFile, e.toString());
          Thread.sleep(SLOW_DURATION);
        }
        Thread.sleep(PROBE_INTERVAL);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
