package io.sablewire.failover.rules;

import com.google.common.collect.ImmutableSortedMap;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A shard's record in etcd. Every change is a compare-and-swap. The members are the primary and
 * {@code standbys}; every saved commit has been replayed or written by two of them.
 *
 * @param history null until every node has added its own to {@code offers}
 * @param lastTimelineId the highest id that any promotion has reserved
 * @param primary null before the first election
 * @param standbys by node name; only these may stream from the primary
 * @param reports by node name; empty unless {@code isElecting}
 */
public record ShardState(
    @Nullable History history,
    int lastTimelineId,
    @Nullable Run primary,
    Map<String, Standby> standbys,
    boolean isElecting,
    Map<String, Report> reports,
    Map<String, History> offers) {

  /** The state of a shard that has no record. */
  public static final ShardState ABSENT =
      new ShardState(null, 0, null, Map.of(), true, Map.of(), Map.of());

  /**
   * A member other than the primary.
   *
   * @param isVoter whether {@code run} has replayed every commit that its node has acknowledged
   * @param suspectsPrimary whether {@code run} asks for an election
   */
  public record Standby(@Nullable Run run, boolean isVoter, boolean suspectsPrimary) {}

  /**
   * A node's promise to acknowledge no commit until the election ends.
   *
   * @param run null if the node has no usable data
   * @param lsn the end of its replay, or {@link #NO_DATA}
   * @param source the run that it streams or copies from, which makes {@code lsn} outdated
   * @param voterLsn its last {@code lsn} as a voter in this election, or null. A restart does not
   *     change that the node has acknowledged nothing after it
   */
  public record Report(
      @Nullable Run run, long lsn, boolean isDonor, @Nullable Run source, @Nullable Long voterLsn) {
    static final long NO_DATA = -1;

    Report withSource(@Nullable Run next) {
      return new Report(run, lsn, isDonor, next, voterLsn);
    }

    /** Returns whether the node could be promoted, be its first standby, or be copied. */
    boolean isCandidateAt(long expectedLsn) {
      return lsn == expectedLsn && !isDonor && source == null;
    }
  }

  public ShardState {
    standbys = ImmutableSortedMap.copyOf(standbys);
    reports = ImmutableSortedMap.copyOf(reports);
    offers = ImmutableSortedMap.copyOf(offers);
  }

  /** Returns whether {@code run} is the primary or a voter. */
  public boolean trustsRun(@Nullable Run run) {
    if (run == null) {
      return false;
    }
    Standby standby = standbys.get(run.node());
    return run.equals(primary) || (standby != null && standby.isVoter && run.equals(standby.run));
  }

  boolean isPrimaryNode(String node) {
    return primary != null && primary.node().equals(node);
  }

  boolean isMember(String node) {
    return isPrimaryNode(node) || standbys.containsKey(node);
  }

  ShardState withStandby(String node, @Nullable Standby standby) {
    Map<String, Standby> next = replaceEntry(standbys, node, standby);
    return new ShardState(history, lastTimelineId, primary, next, isElecting, reports, offers);
  }

  ShardState withReport(String node, @Nullable Report report) {
    Map<String, Report> next = replaceEntry(reports, node, report);
    return new ShardState(history, lastTimelineId, primary, standbys, isElecting, next, offers);
  }

  ShardState withOffer(String node, History offer) {
    Map<String, History> next = replaceEntry(offers, node, offer);
    return new ShardState(history, lastTimelineId, primary, standbys, isElecting, reports, next);
  }

  /** Opens or cancels an election. */
  ShardState withElection(boolean isOpen) {
    return new ShardState(history, lastTimelineId, primary, standbys, isOpen, Map.of(), offers);
  }

  private static <T> Map<String, T> replaceEntry(
      Map<String, T> map, String node, @Nullable T value) {
    Map<String, T> result = new HashMap<>(map);
    result.compute(node, (_, _) -> value);
    return result;
  }
}
