package io.sablewire.builder.staging;

import io.sablewire.store.ImageAvailability;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides when enough nodes have a staged image. A node that lacks it at the switch answers from
 * the previous version meanwhile, which delays the zone's edits there. So a node is awaited unless
 * it has stalled or would finish far later than the rest (journal/distribution-tail.md).
 */
final class DistributionWait {
  /** A node's rate is measured over the time that the faster half took, within these bounds. */
  private static final Duration MIN_RATE_PERIOD = Duration.ofSeconds(2);

  private static final Duration MAX_RATE_PERIOD = Duration.ofSeconds(10);

  /** The other nodes get this multiple of that time, and at least {@link #MIN_GRACE_TIME}. */
  private static final int GRACE_FACTOR = 8;

  private static final Duration MIN_GRACE_TIME = Duration.ofSeconds(10);
  private static final Duration RECONNECT_TIME = Duration.ofSeconds(10);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** The rate of a slow link. All nodes download at once, so none may finish for that long. */
  private static final long MIN_BYTES_PER_SECOND = 1_000_000;

  /** A switch reads fewer changes than this in about a millisecond. */
  private static final int MIN_READ_AHEAD_CHANGES = 64;

  private record Sample(double progress, long nanos) {}

  final long imageId;
  final long position;
  private final long startNanos;
  // For each node that lacks the image, when its rate last sufficed. An unreachable node keeps its
  // sample, because one that changes its parent is unreachable until it has reconnected.
  private final Map<String, Sample> samplesBySite = new HashMap<>();
  private long majorityNanos;
  private boolean hasMajority;
  private long checkNanos;
  private long progressNanos;
  private int maxCompleteCount;
  private long readAheadVersion;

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

  /** Returns whether enough changes up to {@code version} are unread, and counts them as read. */
  boolean tryStartReadAhead(long writtenVersion, long version) {
    boolean isDue = version - Math.max(writtenVersion, readAheadVersion) >= MIN_READ_AHEAD_CHANGES;
    readAheadVersion = isDue ? version : readAheadVersion;
    return isDue;
  }

  void stopReadAhead() {
    readAheadVersion = Long.MAX_VALUE;
  }

  /**
   * Returns whether half of the nodes have the image, and none of the others is on schedule.
   *
   * @param knownCount includes the unreachable nodes. After a root's restart they are the majority.
   * @param timeout the longest wait for the others
   */
  boolean isOver(ImageAvailability availability, int knownCount, Duration timeout, long nowNanos) {
    samplesBySite.keySet().removeAll(availability.completeSites());
    if (!hasMajority) {
      availability
          .progressBySite()
          .forEach((site, progress) -> samplesBySite.put(site, new Sample(progress, nowNanos)));
    }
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
    long halfNanos = majorityNanos - startNanos;
    long graceNanos =
        Math.min(timeout.toNanos(), Math.max(MIN_GRACE_TIME.toNanos(), GRACE_FACTOR * halfNanos));
    long periodNanos = Math.clamp(halfNanos, MIN_RATE_PERIOD.toNanos(), MAX_RATE_PERIOD.toNanos());
    long deadlineNanos = majorityNanos + graceNanos;
    for (Map.Entry<String, Double> site : availability.progressBySite().entrySet()) {
      samplesBySite.merge(
          site.getKey(),
          new Sample(site.getValue(), nowNanos),
          (last, next) -> isOnSchedule(last, next, periodNanos, deadlineNanos) ? next : last);
    }
    // With no serving node, the wait lasts one period.
    boolean isAnyAwaited =
        (availability.servingCount() == 0 && nowNanos - majorityNanos < periodNanos)
            || samplesBySite.values().stream()
                .anyMatch(sample -> nowNanos - sample.nanos() < periodNanos);
    return !isAnyAwaited || nowNanos - deadlineNanos >= 0;
  }

  /** Returns whether a node would meet the deadline with this much progress in every period. */
  private static boolean isOnSchedule(
      Sample last, Sample next, long periodNanos, long deadlineNanos) {
    double gain = next.progress() - last.progress();
    long elapsedNanos = Math.max(periodNanos, next.nanos() - last.nanos());
    return gain > 0
        && gain * (deadlineNanos - next.nanos()) >= (1 - next.progress()) * elapsedNanos;
  }
}
