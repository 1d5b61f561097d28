package io.sablewire.zonedb.bulk;

import java.time.Duration;

/**
 * Slows a load whose commits take longer than they can, because edits then wait as long. A full
 * disk queue shows here, and not as replay lag (journal/import-pipeline.md). Not thread-safe.
 */
final class CommitPacer {
  private static final long TOLERANCE_NANOS = Duration.ofMillis(15).toNanos();
  private static final long MAX_DELAY_NANOS = Duration.ofMillis(200).toNanos();

  /** It includes the round trips, which depend on the deployment. */
  private volatile long minCommitNanos = Long.MAX_VALUE;

  /** Any thread may call it. */
  boolean hasFastCommits() {
    return minCommitNanos < TOLERANCE_NANOS;
  }

  /** Returns the delay that follows a commit of {@code commitNanos}. */
  Duration computeDelay(long commitNanos) {
    minCommitNanos = Math.min(minCommitNanos, commitNanos);
    return Duration.ofNanos(
        Math.clamp(commitNanos - minCommitNanos - TOLERANCE_NANOS, 0, MAX_DELAY_NANOS));
  }
}
