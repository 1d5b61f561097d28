package io.sablewire.failover.agent;

import io.sablewire.failover.rules.Observation.PrimaryHealth;
import io.sablewire.failover.rules.Observation.Request;
import io.sablewire.runtime.Timeouts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** The operator's file that forces a promotion, and the stage of that request. Not thread-safe. */
final class ForceFile {
  /** The time in which the other nodes can cancel the election, or report a higher LSN. */
  private static final Duration PEER_TIMEOUT = Timeouts.scaleMillis(5000);

  /** Nodes that start together with this one get longer, for their boot and their replay. */
  private static final Duration STARTUP_TIMEOUT = Duration.ofSeconds(30);

  private final Path path;
  private final AwakeClock clock;
  private long startNanos;
  private boolean isAccepted;
  private long acceptNanos;
  private boolean wasSeen;
  private long firstSeenNanos;

  ForceFile(Path path, AwakeClock clock) {
    this.path = path;
    this.clock = clock;
    startNanos = clock.read();
  }

  Request observeRequest(boolean isStoreReachable) {
    boolean exists = Files.exists(path);
    if (exists && !wasSeen) {
      firstSeenNanos = clock.read();
    }
    wasSeen = exists;
    // Without etcd, no peer can answer.
    isAccepted &= exists && isStoreReachable;
    if (!isAccepted) {
      return exists ? Request.FORCE_NEW : Request.NONE;
    }
    return clock.hasElapsed(acceptNanos, PEER_TIMEOUT)
            && clock.hasElapsed(startNanos, STARTUP_TIMEOUT)
        ? Request.FORCE_DUE
        : Request.FORCE_WAITING;
  }

  /** Returns whether {@code health} may rest on an answer from before the file was created. */
  boolean mayPostdateAnswer(PrimaryHealth health) {
    return (health == PrimaryHealth.HEALTHY || health == PrimaryHealth.DEGRADED)
        && !clock.hasElapsed(firstSeenNanos, PrimaryProbe.LATE_TIMEOUT.multipliedBy(2));
  }

  /** Called when this node or a peer is first allowed to start its server. */
  void restartStartupTimeout() {
    startNanos = clock.read();
  }

  void acceptRequest() {
    isAccepted = true;
    acceptNanos = clock.read();
  }

  void discardRequest() throws IOException {
    DurableFiles.deleteFile(path);
    wasSeen = false;
    isAccepted = false;
  }
}
