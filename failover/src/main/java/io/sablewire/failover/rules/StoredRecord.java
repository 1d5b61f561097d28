package io.sablewire.failover.rules;

import static java.util.Comparator.comparingInt;
import static java.util.function.BinaryOperator.maxBy;

import com.google.common.collect.ImmutableSortedMap;
import io.sablewire.failover.rules.ShardState.Standby;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A shard's state with its ancestry, from which a node can tell that etcd has lost updates. */
public record StoredRecord(ShardState state, Ancestry ancestry) {
  public static final StoredRecord ABSENT =
      new StoredRecord(ShardState.ABSENT, new Ancestry(Map.of(), 0, 0, Map.of(), null));

  /**
   * Values that only grow. etcd's revision cannot replace them: it is reused after a rollback.
   *
   * @param updateCounts a version vector: the number of updates by each node
   * @param forcedTimelineId the timeline of the last promotion without an election, or 0
   * @param precedingTimelineId the last timeline id before that promotion, and before any forced
   *     ones directly before it that no standby joined
   * @param acknowledgedRunId the last primary whose election another node has remembered
   */
  public record Ancestry(
      Map<String, Long> updateCounts,
      int forcedTimelineId,
      int precedingTimelineId,
      Map<String, Claim> claims,
      @Nullable String acknowledgedRunId) {
    public Ancestry {
      updateCounts = ImmutableSortedMap.copyOf(updateCounts);
      claims = ImmutableSortedMap.copyOf(claims);
    }
  }

  /** The machine that has a node's name. Each replacement raises {@code generation}. */
  public record Claim(String address, int generation) {}

  public @Nullable Claim findClaim(String node) {
    return ancestry.claims.get(node);
  }

  /** Returns the record after the machine at {@code address} has taken the name {@code node}. */
  public StoredRecord applyClaim(String node, String address) {
    Map<String, Claim> claims = new HashMap<>(ancestry.claims);
    claims.compute(node, (_, old) -> new Claim(address, old == null ? 1 : old.generation + 1));
    return new StoredRecord(
            state,
            new Ancestry(
                ancestry.updateCounts,
                ancestry.forcedTimelineId,
                ancestry.precedingTimelineId,
                claims,
                ancestry.acknowledgedRunId))
        .applyUpdate(node, state);
  }

  /** Returns the record after {@code node} has replaced the state with {@code next}. */
  public StoredRecord applyUpdate(String node, ShardState next) {
    Map<String, Long> counts = new HashMap<>(ancestry.updateCounts);
    counts.merge(node, 1L, Long::sum);
    boolean isForced =
        next.lastTimelineId() > state.lastTimelineId()
            && next.primary() != null
            && next.standbys().isEmpty();
    int forcedId = isForced ? next.lastTimelineId() : ancestry.forcedTimelineId;
    int precedingId =
        isForced && !isForcedAndAlone() ? state.lastTimelineId() : ancestry.precedingTimelineId;
    Run primary = state.primary();
    String acknowledgedId =
        primary != null && primary.equals(next.primary()) && !state.isPrimaryNode(node)
            ? primary.id()
            : ancestry.acknowledgedRunId;
    return new StoredRecord(
        next, new Ancestry(counts, forcedId, precedingId, ancestry.claims, acknowledgedId));
  }

  /**
   * Returns whether no other node has updated the record since its primary was elected. An agent of
   * the previous release, which has no claim, acknowledges nothing.
   */
  boolean awaitsAcknowledgement() {
    Run primary = state.primary();
    return primary != null
        && !primary.id().equals(ancestry.acknowledgedRunId)
        && state.standbys().keySet().stream().anyMatch(ancestry.claims::containsKey);
  }

  /** Returns whether the primary was forced and has had no standby, and so has saved nothing. */
  private boolean isForcedAndAlone() {
    return state.primary() != null
        && state.standbys().isEmpty()
        && state.lastTimelineId() == ancestry.forcedTimelineId;
  }

  /** Returns whether this record includes every update that {@code other} does. */
  public boolean descendsFrom(StoredRecord other) {
    return other.ancestry.updateCounts.entrySet().stream()
        .allMatch(
            entry -> ancestry.updateCounts.getOrDefault(entry.getKey(), 0L) >= entry.getValue());
  }

  /**
   * Returns whether data that ends on {@code timelineId} can have saved commits that the primary
   * lacks.
   */
  public boolean mayLackCommitsOf(int timelineId) {
    History history = state.history();
    return history == null
        || timelineId < ancestry.forcedTimelineId
        || history.timelines().stream().noneMatch(timeline -> timeline.id() == timelineId);
  }

  /**
   * Returns the record that gives the shard back to the primary of {@code remembered}, if all
   * promotions since then were forced, and no standby has joined any of them.
   */
  public Optional<StoredRecord> revertForcedPromotion(String node, StoredRecord remembered) {
    ShardState known = remembered.state;
    Run forced = state.primary();
    if (forced == null
        || known.primary() == null
        || known.isPrimaryNode(forced.node())
        || !isForcedAndAlone()
        || known.lastTimelineId() != ancestry.precedingTimelineId) {
      return Optional.empty();
    }
    // The forced node may have become a member, and acknowledged commits, after that record.
    ShardState members = known.withStandby(forced.node(), new Standby(forced, false, false));
    // The higher id orders this record after the forced one if etcd returns to that.
    ShardState next =
        new ShardState(
            known.history(),
            state.lastTimelineId() + 1,
            known.primary(),
            members.standbys(),
            false,
            Map.of(),
            Map.of());
    Ancestry reverted =
        new Ancestry(
            ancestry.updateCounts,
            remembered.ancestry.forcedTimelineId,
            remembered.ancestry.precedingTimelineId,
            ancestry.claims,
            ancestry.acknowledgedRunId);
    return Optional.of(new StoredRecord(state, reverted).applyUpdate(node, next));
  }

  /** Returns the record that replaces this one, which lacks updates of {@code remembered}. */
  public StoredRecord repairRollback(String node, StoredRecord remembered) {
    Map<String, Long> counts = new HashMap<>(ancestry.updateCounts);
    remembered.ancestry.updateCounts.forEach((name, count) -> counts.merge(name, count, Math::max));
    Ancestry later =
        maxBy(comparingInt(Ancestry::forcedTimelineId)).apply(ancestry, remembered.ancestry);
    Map<String, Claim> claims = new HashMap<>(ancestry.claims);
    remembered.ancestry.claims.forEach(
        (name, claim) -> claims.merge(name, claim, maxBy(comparingInt(Claim::generation))));
    return new StoredRecord(
            state,
            new Ancestry(
                counts,
                later.forcedTimelineId,
                later.precedingTimelineId,
                claims,
                ancestry.acknowledgedRunId))
        .applyUpdate(node, selectState(remembered));
  }

  /** Records that diverge in their primary count as lost, and all nodes then create a new one. */
  private ShardState selectState(StoredRecord remembered) {
    ShardState known = remembered.state;
    if (state.primary() != null
        && state.primary().equals(known.primary())
        && Objects.equals(state.history(), known.history())) {
      return mergeMembers(state, known);
    }
    boolean isAncestor =
        remembered.descendsFrom(this)
            && state.history() != null
            && known.history() != null
            && state.lastTimelineId() < known.lastTimelineId();
    int lastTimelineId = Math.max(state.lastTimelineId(), known.lastTimelineId());
    return isAncestor
        ? known.withElection(known.isElecting())
        : new ShardState(null, lastTimelineId, null, Map.of(), true, Map.of(), Map.of());
  }

  /** Under one primary, the union of the members includes both holders of each saved commit. */
  private static ShardState mergeMembers(ShardState stored, ShardState remembered) {
    ShardState merged = stored.withElection(false);
    for (Map.Entry<String, Standby> entry : remembered.standbys().entrySet()) {
      Standby known = entry.getValue();
      Standby current = stored.standbys().getOrDefault(entry.getKey(), known);
      // A run that has been a voter has replayed all that its node acknowledges afterward too.
      boolean isVoter =
          known.isVoter() || (current.isVoter() && Objects.equals(current.run(), known.run()));
      merged = merged.withStandby(entry.getKey(), new Standby(known.run(), isVoter, false));
    }
    return merged;
  }
}
