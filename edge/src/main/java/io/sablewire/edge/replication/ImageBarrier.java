package io.sablewire.edge.replication;

import java.time.Duration;

/**
 * Delays the start of a node whose incomplete domains could overflow the reports, which would keep
 * every change from being in sync. Lost images must not delay it for long: the builders replace
 * them only once a root serves. Not thread-safe.
 */
final class ImageBarrier {
  static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(15);

  private int lowestCount = Integer.MAX_VALUE;
  private long progressNanos;

  /** Returns whether the node may serve. After true, the next call begins a new wait. */
  boolean checkReady(int incompleteDomainCount, long nowNanos) {
    if (incompleteDomainCount < lowestCount) {
      lowestCount = incompleteDomainCount;
      progressNanos = nowNanos;
    }
    boolean isReady =
        incompleteDomainCount <= ImageReporter.MAX_INCOMPLETE_DOMAINS / 2
            || nowNanos - progressNanos > PROGRESS_TIMEOUT.toNanos();
    lowestCount = isReady ? Integer.MAX_VALUE : lowestCount;
    return isReady;
  }
}
