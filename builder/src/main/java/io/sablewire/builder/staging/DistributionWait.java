package io.sablewire.builder.staging;

import io.sablewire.store.ImageAvailability;
import java.time.Duration;

/**
 * Decides when enough nodes have a staged image. A node that lacks it at the switch answers from
 * the previous version meanwhile, so one that is far slower than the rest is not awaited.
 */
final class DistributionWait {
  private static final Duration MIN_GRACE_TIME = Duration.ofSeconds(2);
  private static final Duration RECONNECT_TIME = Duration.ofSeconds(10);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** The rate of a slow link. All nodes download at once, so none may finish for that long. */
  private static final long MIN_BYTES_PER_SECOND = 1_000_000;

  final long imageId;
  final long position;
  private final long startNanos;
  private long majorityNanos;
  private boolean hasMajority;
  private long checkNanos;
  private long progressNanos;
  private int maxCompleteCount;

  /** The edge log has the image's announcement at {@code position}. */
  DistributionWait(long imageId, long position, long nowNanos) {
    this.imageId = imageId;
    this.position = position;
    startNanos = nowNanos;
    checkNanos = nowNanos;
    progressNanos = nowNanos;
  }

  /** Returns whether most nodes lack the image, and no further one has got it for too long. */
  boolean isStalled(
      ImageAvailability availability, long sizeBytes, Duration timeout, long nowNanos) {
    if (availability.completeCount() > maxCompleteCount) {
      maxCompleteCount = availability.completeCount();
      progressNanos = nowNanos;
    }
    return !hasMajority
        && nowNanos - progressNanos
            > timeout.plusSeconds(sizeBytes / MIN_BYTES_PER_SECOND).toNanos();
  }

  /** Returns whether it is time to read again whether the image is still needed. */
  boolean tryStartCheck(long nowNanos) {
    boolean isDue = nowNanos - checkNanos >= CHECK_INTERVAL.toNanos();
    checkNanos = isDue ? nowNanos : checkNanos;
    return isDue;
  }

  /**
   * The other nodes get as long again as the faster half took.
   *
   * @param knownCount includes the unreachable nodes. After a root's restart they are the majority.
   */
  boolean isOver(ImageAvailability availability, int knownCount, long nowNanos) {
    if (2 * availability.completeCount() < availability.servingCount()) {
      hasMajority = false;
      return false;
    }
    if (!hasMajority) {
      hasMajority = true;
      majorityNanos = nowNanos;
    }
    if (2 * availability.completeCount() < knownCount
        && nowNanos - majorityNanos < RECONNECT_TIME.toNanos()) {
      return false;
    }
    return availability.isComplete()
        || nowNanos - majorityNanos
            >= Math.max(majorityNanos - startNanos, MIN_GRACE_TIME.toNanos());
  }
}
