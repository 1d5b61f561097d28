package io.sablewire.edge.log;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.stream.IntStream;

/**
 * The fixed parameters of one member.
 *
 * @param electionTimeoutNanos the silence after which a leader counts as failed
 * @param maxWindowBytes limits the unacknowledged entries on the way to each follower
 */
record MemberSettings(int index, int memberCount, long electionTimeoutNanos, int maxWindowBytes) {
  static final int MAX_MEMBER_COUNT = 16;

  MemberSettings {
    checkArgument(
        index >= 0 && index < memberCount && memberCount <= MAX_MEMBER_COUNT,
        "index=%s or memberCount=%s is out of range",
        index,
        memberCount);
  }

  int getMajority() {
    return memberCount / 2 + 1;
  }

  long getHeartbeatNanos() {
    return electionTimeoutNanos / 5;
  }

  IntStream listPeers() {
    return IntStream.range(0, memberCount).filter(peer -> peer != index);
  }
}
