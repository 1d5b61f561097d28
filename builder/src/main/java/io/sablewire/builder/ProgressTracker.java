package io.sablewire.builder;

import io.sablewire.runtime.Timeouts;
import java.time.Duration;

/**
 * Derives the {@link Availability} of one stage of a build from the times of its successes. While
 * it has none, the caller probes it, so that slow work and an idle stage are not stalls. Only
 * {@link #recordSuccess} is thread-safe. See journal/builder-handover.md.
 */
final class ProgressTracker {
  static final Duration PROBE_DELAY = Timeouts.scaleMillis(400);

  // These two are measured from the first probe, so a pause of this process is not a stall.
  static final Duration SUSPECT_TIMEOUT = Timeouts.scaleMillis(200);
  static final Duration STALL_TIMEOUT = Timeouts.scaleMillis(900);

  static final Duration RECOVERY_DELAY = Timeouts.scaleMillis(2000);

  private volatile long successNanos;
  private long checkedSuccessNanos;
  private long silenceStartNanos;
  private long probeStartNanos;
  private long availableAtNanos;
  private boolean isProbing;

  ProgressTracker(long nowNanos) {
    successNanos = nowNanos;
    checkedSuccessNanos = nowNanos;
    silenceStartNanos = nowNanos;
    availableAtNanos = nowNanos;
  }

  void recordSuccess(long nowNanos) {
    successNanos = nowNanos;
  }

  /** {@code isInUse} tells whether any work depends on the stage. */
  Availability updateAvailability(boolean isInUse, long nowNanos) {
    long latestSuccessNanos = successNanos;
    if (latestSuccessNanos != checkedSuccessNanos) {
      checkedSuccessNanos = latestSuccessNanos;
      silenceStartNanos = latestSuccessNanos;
      isProbing = false;
    } else if (!isProbing && !isInUse && nowNanos - availableAtNanos >= 0) {
      silenceStartNanos = nowNanos;
    }
    if (!isProbing && nowNanos - silenceStartNanos >= PROBE_DELAY.toNanos()) {
      isProbing = true;
      probeStartNanos = nowNanos;
    }
    long probeNanos = isProbing ? nowNanos - probeStartNanos : 0;
    if (probeNanos >= STALL_TIMEOUT.toNanos()) {
      availableAtNanos = nowNanos + RECOVERY_DELAY.toNanos();
      return Availability.STALLED;
    }
    return probeNanos >= SUSPECT_TIMEOUT.toNanos() || nowNanos - availableAtNanos < 0
        ? Availability.SUSPECT
        : Availability.AVAILABLE;
  }

  boolean needsProbe() {
    return isProbing;
  }
}
