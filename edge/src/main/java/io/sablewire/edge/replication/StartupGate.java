package io.sablewire.edge.replication;

import io.sablewire.edge.bound.ServedBound;
import io.sablewire.edge.replica.FrameCache;
import io.sablewire.store.format.Frames;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the {@link ServedBound} to the replica, and explains each wait. Only the replication
 * thread calls it, except for {@link #getWaitReason}.
 */
public final class StartupGate {
  private static final Logger LOG = LoggerFactory.getLogger(StartupGate.class);
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(10);

  /** A revocation that takes less is not logged. */
  private static final Duration REVOCATION_LOG_DELAY = Duration.ofSeconds(2);

  private final ServedBound bound;
  private final FrameCache frames;
  private final File overrideFile;
  private final File lostWitnessesFile;
  private volatile @Nullable String waitReason;
  private long nextLogNanos;
  private long lastWaitNanos = System.nanoTime() - 2 * LOG_INTERVAL.toNanos();
  private boolean isOverridden;
  private boolean isRevoking;

  /** An operator creates a file in {@code dataDirectory} to end a wait. */
  public StartupGate(ServedBound bound, FrameCache frames, Path dataDirectory) {
    this.bound = bound;
    this.frames = frames;
    overrideFile = dataDirectory.resolve("disk-is-current").toFile();
    lostWitnessesFile = dataDirectory.resolve("witnesses-are-down").toFile();
    reset();
  }

  /** Returns why the node does not serve or applies no changes; null if it follows the log. */
  public @Nullable String getWaitReason() {
    return waitReason;
  }

  void recordCatchUp() {
    waitReason = "the edge log accepts no barrier, and the node is looking for newer data";
  }

  void clearWaitReason() {
    waitReason = null;
  }

  /** Ends a wait. A file from before the next one may be part of an old disk, and is deleted. */
  void reset() {
    waitReason = null;
    isOverridden = false;
    isRevoking = false;
    deleteFile(overrideFile);
  }

  private static void deleteFile(File file) {
    if (file.exists() && !file.delete()) {
      throw new IllegalStateException("Cannot delete file=" + file);
    }
  }

  /** Returns whether a replica at {@code applied} may serve although it has passed no barrier. */
  boolean checkProof(AppliedPosition applied, boolean isAheadOfCursor) {
    if (applied.getPosition() == 0) {
      recordWait("the origin is away, the replica is empty, and no peer that serves is reachable");
      return false;
    }
    // The bound could not record what such a replica serves.
    String problem =
        isAheadOfCursor
            ? "no reachable peer has the rest of the replica's last commit"
            : findProblem(applied);
    if (problem != null && !isOverridden && overrideFile.exists()) {
      LOG.warn("Ignoring because of file={} that {}", overrideFile, problem);
      isOverridden = true;
    }
    if (problem == null || isOverridden) {
      return true;
    }
    recordWait(
        ("the origin is away, and %s. If the node is new, or has never served data newer than its"
                + " position=%d, create file=%s")
            .formatted(problem, applied.getPosition(), overrideFile));
    return false;
  }

  private @Nullable String findProblem(AppliedPosition applied) {
    AppliedPosition served = bound.getBound();
    if (served == null) {
      return bound.describeUnknownBound();
    }
    if (!bound.isCoveredBy(applied)) {
      return "no reachable peer has position=%d of logId=%d, which the node may have served"
          .formatted(served.getPosition(), served.getLogId());
    }
    byte[] frame =
        served.getLogId() == applied.getLogId() ? frames.findFrame(served.getPosition()) : null;
    return frame != null && Frames.getChecksum(frame) != served.getFrameChecksum()
        ? "the node has served another record at position=" + served.getPosition()
        : null;
  }

  /** Returns whether the node may start to serve {@code applied}, which is proven not to be old. */
  boolean tryRaiseBound(AppliedPosition applied) {
    return tryRaiseBound(applied, "Waiting to serve");
  }

  /** Returns once a serving replica may advance to {@code position}. */
  void raiseBound(AppliedPosition position) throws InterruptedException {
    while (!tryRaiseBound(position, "Waiting to apply changes")) {
      TimeUnit.NANOSECONDS.sleep(RETRY_INTERVAL.toNanos());
    }
  }

  private boolean tryRaiseBound(AppliedPosition position, String action) {
    if (isRevoking && lostWitnessesFile.exists()) {
      LOG.warn("Not waiting for the witnesses because of file={}", lostWitnessesFile);
      bound.expireLease();
    }
    boolean isRaised = bound.tryRaise(position);
    // The file counts only for the wait during which it was created.
    if (isRevoking == isRaised) {
      deleteFile(lostWitnessesFile);
      isRevoking = !isRaised;
      waitReason = null;
    }
    if (!isRaised) {
      waitReason =
          "%s. If all that have not are certainly stopped, create file=%s"
              .formatted(bound.describeRevocation(), lostWitnessesFile);
      logWait(action, waitReason, REVOCATION_LOG_DELAY);
    }
    return isRaised;
  }

  private void recordWait(String reason) {
    waitReason = reason;
    logWait("Waiting to serve", reason, Duration.ZERO);
  }

  /** Logs a wait once it has lasted for {@code delay}, and then every {@link #LOG_INTERVAL}. */
  private void logWait(String action, String reason, Duration delay) {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastWaitNanos > LOG_INTERVAL.toNanos()) {
      nextLogNanos = nowNanos + delay.toNanos();
    }
    lastWaitNanos = nowNanos;
    if (nowNanos - nextLogNanos >= 0) {
      nextLogNanos = nowNanos + LOG_INTERVAL.toNanos();
      LOG.warn("{}: {}", action, reason);
    }
  }
}
