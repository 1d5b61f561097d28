package io.sablewire.edge.log;

import static java.util.Objects.requireNonNull;

import io.sablewire.store.proto.RootLogRpc.EntriesReply;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** The state of a member while it leads one term. */
final class Leadership {
  /** The proposals of this many election timeouts decide whether another member should lead. */
  private static final int TIMEOUTS_PER_PERIOD = 6;

  private static final int MIN_HANDOVER_PROPOSALS = 30;

  private final MemberSettings settings;
  private final LogStorage storage;
  private final Map<Integer, FollowerProgress> followers = new TreeMap<>();

  // Entries of earlier terms are committed only together with this one (Raft, section 5.4.2).
  private final long firstPosition;

  // By member, in the current period.
  private final int[] proposalCounts;
  private long periodStartNanos;
  private long syncedPosition;

  /** The next entry of {@code storage} is the first of {@code term}. */
  Leadership(long term, MemberSettings settings, LogStorage storage, long nowNanos) {
    this.settings = settings;
    this.storage = storage;
    proposalCounts = new int[settings.memberCount()];
    periodStartNanos = nowNanos;
    firstPosition = storage.getEnd().getPosition() + 1;
    settings
        .listPeers()
        .forEach(
            peer ->
                followers.put(peer, new FollowerProgress(peer, term, settings, storage, nowNanos)));
  }

  void handleReply(int peer, EntriesReply reply, long nowNanos) {
    requireNonNull(followers.get(peer)).handleReply(reply, nowNanos);
    advanceCommitPosition();
  }

  /** All entries of the storage must be on its disk. */
  void replicateEntries(Outbox outbox, long nowNanos) {
    syncedPosition = storage.getEnd().getPosition();
    advanceCommitPosition();
    followers.values().forEach(follower -> follower.sendRequests(outbox, nowNanos));
  }

  private void advanceCommitPosition() {
    long position = findMajorityValue(syncedPosition, FollowerProgress::getMatchedPosition);
    if (position >= firstPosition && position > storage.getCommitPosition()) {
      storage.setCommitPosition(position);
    }
  }

  /** Counts a proposal in favor of {@code memberIndex} as the leader. */
  void countProposal(int memberIndex) {
    proposalCounts[memberIndex]++;
  }

  /**
   * Returns a follower that has made three quarters of the last period's proposals, each of which
   * took a further hop, and to which the whole log has been sent.
   */
  OptionalInt findSuccessor(long nowNanos) {
    if (nowNanos - periodStartNanos < TIMEOUTS_PER_PERIOD * settings.electionTimeoutNanos()) {
      return OptionalInt.empty();
    }
    int minCount = Math.max(MIN_HANDOVER_PROPOSALS, Arrays.stream(proposalCounts).sum() * 3 / 4);
    OptionalInt successor =
        settings
            .listPeers()
            .filter(peer -> proposalCounts[peer] >= minCount)
            .filter(peer -> requireNonNull(followers.get(peer)).isSentWholeLog())
            .findAny();
    Arrays.fill(proposalCounts, 0);
    periodStartNanos = nowNanos;
    return successor;
  }

  /** Returns whether the commit position covers the entries of all earlier terms. */
  boolean hasCommittedEntry() {
    return storage.getCommitPosition() >= firstPosition;
  }

  /** Returns the time since a majority, with this member, last replied. */
  long getSilenceNanos(long nowNanos) {
    return -findMajorityValue(0, follower -> follower.getLastReplyNanos() - nowNanos);
  }

  /** Returns the highest value that a majority has reached. */
  private long findMajorityValue(long ownValue, ToLongFunction<FollowerProgress> getValue) {
    long[] values = new long[settings.memberCount()];
    values[settings.index()] = ownValue;
    followers.forEach((index, follower) -> values[index] = getValue.applyAsLong(follower));
    Arrays.sort(values);
    return values[values.length - settings.getMajority()];
  }
}
