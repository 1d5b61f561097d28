package io.sablewire.builder.staging;

import io.sablewire.store.ImageAvailability;
import java.time.Duration;

/**
 * Decides when enough nodes have a staged image. A node that lacks it at the switch answers from
 * the previous version meanwhile, so one that is far slower than the rest is not awaited.
 */
final class DistributionWait {
  private static final Duration MIN_GRACE_TIME = Duration.ofSeconds(2);

  final long imageId;
  final long position;
  private final long startNanos;
  private long majorityNanos;
  private boolean hasMajority;

  /** The edge log has the image's announcement at {@code position}. */
  DistributionWait(long imageId, long position, long nowNanos) {
    this.imageId = imageId;
    this.position = position;
    startNanos = nowNanos;
  }

  /** The other nodes get as long again as the faster half took. */
  boolean isOver(ImageAvailability availability, long nowNanos) {
    if (2 * availability.completeCount() < availability.servingCount()) {
      return false;
    }
    if (!hasMajority) {
      hasMajority = true;
      majorityNanos = nowNanos;
    }
    return availability.isComplete()
        || nowNanos - majorityNanos
            >= Math.max(majorityNanos - startNanos, MIN_GRACE_TIME.toNanos());
  }
}
