package io.sablewire.edge.replication;

import java.time.Duration;

/**
 * Measures how much longer a message took than the fastest one on its stream. That is the time it
 * spent in socket and flow-control buffers, whatever the offset between the two clocks.
 */
final class QueueDelayMeter {
  /** The baseline rises by one part in this many of the elapsed time, to follow clock drift. */
  private static final long DRIFT_DIVISOR = 1000;

  private boolean hasBaseline;
  private long baselineTransitNanos;
  private long baselineReceiveNanos;

  Duration measureDelay(long sendNanos, long receiveNanos) {
    long transitNanos = receiveNanos - sendNanos;
    long driftNanos = (receiveNanos - baselineReceiveNanos) / DRIFT_DIVISOR;
    long delayNanos = transitNanos - baselineTransitNanos - driftNanos;
    if (hasBaseline && delayNanos > 0) {
      return Duration.ofNanos(delayNanos);
    }
    hasBaseline = true;
    baselineTransitNanos = transitNanos;
    baselineReceiveNanos = receiveNanos;
    return Duration.ZERO;
  }
}
