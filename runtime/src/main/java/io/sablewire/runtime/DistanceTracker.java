package io.sablewire.runtime;

import com.google.common.net.HostAndPort;
import java.time.Duration;

/**
 * Tells whether a server is in another site. Without a declared {@link LocalSite}, it uses the
 * lowest round-trip time of the last one or two windows, which load hardly raises. Thread-safe. See
 * journal/colocation.md.
 */
public final class DistanceTracker {
  /** Between these two the result stays as it is, because each change moves partitions. */
  static final Duration MAX_NEAR_TIME = Timeouts.scaleMillis(6);

  static final Duration MIN_DISTANT_TIME = Timeouts.scaleMillis(9);
  static final Duration WINDOW = Duration.ofSeconds(5);

  /** The first probes of a process, and those around a pause, are slow at any distance. */
  static final int MIN_PROBE_COUNT = 8;

  private long previousMinNanos = Long.MAX_VALUE;
  private long minNanos = Long.MAX_VALUE;
  private long windowStartNanos;
  private int windowProbeCount;
  private volatile boolean isDistant;

  private final boolean isDeclared;

  public DistanceTracker(LocalSite site, HostAndPort server) {
    isDeclared = site.isDeclared();
    isDistant = isDeclared && !site.containsServer(server);
  }

  public synchronized void recordProbe(long startNanos, long endNanos) {
    if (isDeclared) {
      return;
    }
    if (windowProbeCount >= MIN_PROBE_COUNT && endNanos - windowStartNanos >= WINDOW.toNanos()) {
      previousMinNanos = minNanos;
      minNanos = Long.MAX_VALUE;
      windowProbeCount = 0;
    }
    if (windowProbeCount++ == 0) {
      windowStartNanos = endNanos;
    }
    minNanos = Math.min(minNanos, endNanos - startNanos);
    long lowestNanos = Math.min(minNanos, previousMinNanos);
    if (lowestNanos <= MAX_NEAR_TIME.toNanos()) {
      isDistant = false;
    } else if (lowestNanos >= MIN_DISTANT_TIME.toNanos() && windowProbeCount >= MIN_PROBE_COUNT) {
      isDistant = true;
    }
  }

  public boolean isDistant() {
    return isDistant;
  }
}
