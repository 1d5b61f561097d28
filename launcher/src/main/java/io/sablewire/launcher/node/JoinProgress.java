package io.sablewire.launcher.node;

import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A value that stops changing only while this controller is no voter and its quorum commits
 * nothing. Not thread-safe.
 */
final class JoinProgress implements LongSupplier {
  private static final Set<String> VOTER_STATES = Set.of("follower", "leader");

  private final Supplier<String> quorumState;
  private final LongSupplier highWatermark;
  private boolean isVoter;
  private long idleValue = Long.MIN_VALUE;

  JoinProgress(boolean isVoter, Supplier<String> quorumState, LongSupplier highWatermark) {
    this.isVoter = isVoter;
    this.quorumState = quorumState;
    this.highWatermark = highWatermark;
  }

  @Override
  public long getAsLong() {
    String state = quorumState.get();
    isVoter = VOTER_STATES.contains(state) || (isVoter && !state.equals("observer"));
    // Kafka says "observer" only while it knows a leader. Without one, voters and observers are
    // both "unattached".
    boolean isJoining = !isVoter && (state.equals("observer") || state.startsWith("unattached"));
    return isJoining ? highWatermark.getAsLong() : idleValue++;
  }
}
