package io.sablewire.builder.staging;

import io.sablewire.core.model.DnsName;
import io.sablewire.runtime.Backoff;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What a builder remembers about one zone between its steps. Losing it costs only time. */
final class ZoneWork {
  private static final Duration JOB_TIMEOUT = Duration.ofSeconds(3);

  private static final int MIN_UPLOAD_ATTEMPTS = 3;
  private static final int MAX_FAILURES = 3;

  final DnsName domain;
  final long zoneId;
  long startAtNanos = System.nanoTime();
  // Null until the first turn has read it.
  @Nullable String account;
  boolean isReconcileIgnored;
  int failureCount;
  // The failed uploads of the job uploadJobId.
  private int uploadFailureCount;
  private long firstUploadFailureNanos;
  private long uploadJobId;
  // Whether a scan has read rows since the last failure or step.
  private boolean hasScanned;
  private boolean hasSucceeded;
  private final Backoff backoff = new Backoff(Duration.ofMillis(10), Duration.ofSeconds(5));
  private @Nullable DistributionWait distribution;

  // The job poller's thread shares these.
  volatile long scannedRowCount;
  private volatile int failedScanCount;
  private volatile int consecutiveFailureCount;
  private volatile long jobPollNanos;

  ZoneWork(DnsName domain, long zoneId) {
    this.domain = domain;
    this.zoneId = zoneId;
  }

  /**
   * Returns the flow of the next turn in the {@link StagerQueue}. The short turns before and after
   * a scan have their own, so that they do not wait for the account's other scans.
   */
  String getFlow() {
    return account == null || hasSucceeded ? "zone " + zoneId : account;
  }

  /** The store has the staged image {@code imageId} at {@code position}. */
  DistributionWait getDistribution(long imageId, long position) {
    if (distribution == null || distribution.imageId != imageId) {
      distribution = new DistributionWait(imageId, position, System.nanoTime());
    }
    return distribution;
  }

  /** Returns the delay before the next attempt. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread at a time takes the zone's step.
  Duration recordFailure() {
    hasSucceeded = false;
    failureCount++;
    consecutiveFailureCount++;
    failedScanCount += hasScanned ? 1 : 0;
    hasScanned = false;
    // An outage must not count toward the timeout of a distribution.
    distribution = null;
    return backoff.computeNextDelay();
  }

  /**
   * Returns whether the uploads of {@code jobId} have failed repeatedly, and for {@code timeout}.
   */
  boolean recordFailedUpload(long jobId, Duration timeout) {
    if (uploadJobId != jobId) {
      uploadJobId = jobId;
      uploadFailureCount = 0;
      firstUploadFailureNanos = System.nanoTime();
    }
    uploadFailureCount++;
    return uploadFailureCount >= MIN_UPLOAD_ATTEMPTS
        && System.nanoTime() - firstUploadFailureNanos >= timeout.toNanos();
  }

  /** Records that a step was taken, or that a staged image is being distributed. */
  void recordSuccess() {
    hasSucceeded = true;
    consecutiveFailureCount = 0;
    hasScanned = false;
  }

  void recordScannedRows(long rowCount) {
    scannedRowCount = rowCount;
    if (rowCount > 0) {
      consecutiveFailureCount = 0;
      hasScanned = true;
    }
  }

  /**
   * Returns whether an import job should wait for its image. An outage fails many attempts within a
   * second, so those that read no row count only until the work continues.
   */
  boolean isAdvancing() {
    return failedScanCount < MAX_FAILURES && consecutiveFailureCount < MAX_FAILURES;
  }

  void recordJobPoll() {
    jobPollNanos = System.nanoTime();
  }

  /** Returns whether a recent poll found the zone's import job. */
  boolean isJobListed() {
    return System.nanoTime() - jobPollNanos < JOB_TIMEOUT.toNanos();
  }
}
