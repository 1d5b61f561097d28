package io.sablewire.failover.agent;

import io.sablewire.failover.rules.Run;
import io.sablewire.failover.rules.ShardState;
import io.sablewire.failover.rules.ShardState.Standby;
import io.sablewire.runtime.Timeouts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The periods in which a standby asks to replace a degraded primary. Between them the primary
 * serves, in case no election can succeed. An election needs the periods of both standbys to
 * overlap, so a new voter or a peer's new suspicion starts one. Not thread-safe.
 */
final class SuspicionWindow {
  static final Duration LENGTH = Timeouts.scaleMillis(5000);
  static final Duration INTERVAL = Timeouts.scaleMillis(30_000);

  private final String node;
  private final AwakeClock clock;
  private long startNanos;
  private List<Run> voters = List.of();
  private boolean isPeerSuspecting;

  SuspicionWindow(String node, AwakeClock clock) {
    this.node = node;
    this.clock = clock;
  }

  void restartWindow() {
    startNanos = clock.read();
  }

  void observeState(ShardState state) {
    List<Run> nextVoters = new ArrayList<>();
    boolean hasSuspicion = false;
    for (Standby standby : state.standbys().values()) {
      Run run = standby.run();
      if (run != null && standby.isVoter()) {
        nextVoters.add(run);
        hasSuspicion |= standby.suspectsPrimary() && !run.node().equals(node);
      }
    }
    if (!voters.containsAll(nextVoters) || (hasSuspicion && !isPeerSuspecting && !isOpen())) {
      restartWindow();
    }
    voters = nextVoters;
    isPeerSuspecting = hasSuspicion;
  }

  boolean isOpen() {
    return (clock.read() - startNanos) % INTERVAL.toNanos() < LENGTH.toNanos();
  }
}
