package io.sablewire.failover.agent;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.runtime.Timeouts;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;

/**
 * Times a small flush beside the data directory, in a thread of its own. The gap between the limits
 * for a degraded and a fast disk keeps nodes that share a busy disk from replacing each other.
 */
final class DiskProbe {
  private static final Duration INTERVAL = Timeouts.scaleMillis(400);
  private static final Duration DEGRADED_LATENCY = Timeouts.scaleMillis(100);
  private static final Duration DEGRADED_TIMEOUT = Timeouts.scaleMillis(2000);
  private static final Duration FAST_LATENCY = DEGRADED_LATENCY.dividedBy(4);
  static final long MIN_FREE_BYTES = 32 << 20;

  private final Path file;
  private final AwakeClock clock;
  private long lastAcceptableNanos; // Guarded by this, as are the following.
  private int fastProbeBits;
  private boolean isFull;

  DiskProbe(Path file, AwakeClock clock) {
    this.file = file;
    this.clock = clock;
  }

  synchronized boolean isFull() {
    return isFull;
  }

  synchronized boolean isDegraded() {
    return isFull || clock.hasElapsed(lastAcceptableNanos, DEGRADED_TIMEOUT);
  }

  /** Returns whether three of the last four probes were fast, and none is overdue. */
  synchronized boolean isFast() {
    return !isFull
        && Integer.bitCount(fastProbeBits & 0b1111) >= 3
        && !clock.hasElapsed(lastAcceptableNanos, INTERVAL.multipliedBy(2));
  }

  void runProbes() {
    while (true) {
      long startNanos = System.nanoTime();
      try (FileChannel channel =
          FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        channel.write(ByteBuffer.allocate(4096), 0);
        channel.force(false);
        Duration latency = Duration.ofNanos(System.nanoTime() - startNanos);
        recordProbe(latency, file.toFile().getUsableSpace());
      } catch (IOException _) {
        recordProbe(DEGRADED_TIMEOUT, 0);
      }
      Uninterruptibles.sleepUninterruptibly(INTERVAL);
    }
  }

  synchronized void recordProbe(Duration latency, long freeBytes) {
    isFull = freeBytes < MIN_FREE_BYTES;
    fastProbeBits = fastProbeBits << 1 | (latency.compareTo(FAST_LATENCY) < 0 ? 1 : 0);
    if (latency.compareTo(DEGRADED_LATENCY) < 0) {
      lastAcceptableNanos = clock.read();
    }
  }
}
