package io.sablewire.failover.rules;

import static java.util.Comparator.comparingInt;
import static java.util.function.BinaryOperator.maxBy;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import io.sablewire.failover.rules.ShardState.Standby;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A shard's state with its ancestry, from which a node can tell that etcd has lost updates. */
public record StoredRecord(ShardState state, Ancestry ancestry) {
  public static final StoredRecord ABSENT =
      new StoredRecord(
          ShardState.ABSENT, new Ancestry(Map.of(), 0, 0, Map.of(), null, Map.of(), null));

  /**
   * Values that only grow. etcd's revision cannot replace them: it is reused after a rollback.
   *
   * @param updateCounts a version vector: the number of updates by each writer
   * @param forcedTimelineId the timeline of the last promotion without an election, or 0
   * @param precedingTimelineId the last timeline id before that promotion, and before any forced
   *     ones directly before it that no standby joined
   * @param acknowledgedRunId the last primary whose election another node has remembered
   * @param restarts by node name. Unlike the other values, these are neither counted nor repaired
   * @param elector null once a second node has updated the record after the last election
   */
  public record Ancestry(
      Map<String, Long> updateCounts,
      int forcedTimelineId,
      int precedingTimelineId,
      Map<String, Claim> claims,
      @Nullable String acknowledgedRunId,
      Map<String, Restart> restarts,
      @Nullable Elector elector) {
    public Ancestry {
      updateCounts = ImmutableSortedMap.copyOf(updateCounts);
      claims = ImmutableSortedMap.copyOf(claims);
      restarts = ImmutableSortedMap.copyOf(Objects.requireNonNullElse(restarts, Map.of()));
    }
  }

  /** The machine that has a node's name. Each replacement raises {@code generation}. */
  public record Claim(String address, int generation) {}

  /**
   * The request of an agent whose disk may have lost the same updates as etcd. It acts on no record
   * until each peer has compared the record with the one that it remembers.
   *
   * @param agentId a random identifier of the agent's process, so that no earlier answer counts
   * @param awaitedNodes the peers that have not done so yet
   */
  public record Restart(String agentId, List<String> awaitedNodes) {}

  /** The node whose update made the run with {@code primaryRunId} the primary. */
  public record Elector(String node, String primaryRunId) {}

  public @Nullable Claim findClaim(String node) {
    return ancestry.claims.get(node);
  }

  /**
   * Returns the record after the machine at {@code address} has taken the name {@code node}.
   *
   * @param formerHostCount the number of its predecessors, which a new record has no claims of
   */
  public StoredRecord applyClaim(String node, String address, int formerHostCount) {
    Map<String, Claim> claims = new HashMap<>(ancestry.claims);
    Claim old = claims.get(node);
    claims.put(
        node, new Claim(address, Math.max(formerHostCount, old == null ? 0 : old.generation) + 1));
    return new StoredRecord(
            state,
            new Ancestry(
                ancestry.updateCounts,
                ancestry.forcedTimelineId,
                ancestry.precedingTimelineId,
                claims,
                ancestry.acknowledgedRunId,
                ancestry.restarts,
                ancestry.elector))
        .applyUpdate(node, state);
  }

  /** Returns the request of the agent with {@code agentId}, or null if the record lacks it. */
  public @Nullable Restart findRestart(String node, String agentId) {
    Restart restart = ancestry.restarts.get(node);
    return restart != null && restart.agentId.equals(agentId) ? restart : null;
  }

  /** Returns the record in which {@code node} asks the other {@code shardNodes} to confirm it. */
  public StoredRecord announceRestart(String node, String agentId, List<String> shardNodes) {
    if (findRestart(node, agentId) != null) {
      return this;
    }
    // An agent of the previous release has no claim, and confirms nothing.
    List<String> peers =
        shardNodes.stream()
            .filter(peer -> !peer.equals(node))
            .filter(peer -> state.history() == null || ancestry.claims.containsKey(peer))
            .toList();
    Map<String, Restart> restarts = new HashMap<>(ancestry.restarts);
    restarts.put(node, new Restart(agentId, peers));
    return withRestarts(restarts);
  }

  /** Returns the record in which no restart awaits any of {@code nodes}. */
  public StoredRecord confirmRestarts(List<String> nodes) {
    return withRestarts(
        Maps.transformValues(
            ancestry.restarts,
            restart ->
                new Restart(
                    restart.agentId,
                    restart.awaitedNodes.stream().filter(node -> !nodes.contains(node)).toList())));
  }

  /** Counts no update: a node with an old disk would reuse the counts of those that are lost. */
  private StoredRecord withRestarts(Map<String, Restart> restarts) {
    return new StoredRecord(
        state,
        new Ancestry(
            ancestry.updateCounts,
            ancestry.forcedTimelineId,
            ancestry.precedingTimelineId,
            ancestry.claims,
            ancestry.acknowledgedRunId,
            restarts,
            ancestry.elector));
  }

  /** Returns the record after {@code node} has replaced the state with {@code next}. */
  public StoredRecord applyUpdate(String node, ShardState next) {
    Map<String, Long> counts = new HashMap<>(ancestry.updateCounts);
    counts.merge(node, 1L, Long::sum);
    Run primary = state.primary();
    String acknowledgedId =
        primary != null && primary.equals(next.primary()) && !state.isPrimaryNode(node)
            ? primary.id()
            : ancestry.acknowledgedRunId;
    Elector elector = ancestry.elector;
    if (next.primary() != null && !next.primary().equals(primary)) {
      elector = new Elector(node, next.primary().id());
    } else if (elector != null && !elector.node.equals(node)) {
      elector = null;
    }
    return replaceState(next, counts, acknowledgedId, elector);
  }

  private StoredRecord replaceState(
      ShardState next,
      Map<String, Long> counts,
      @Nullable String acknowledgedId,
      @Nullable Elector elector) {
    boolean isForced =
        next.lastTimelineId() > state.lastTimelineId()
            && next.primary() != null
            && next.standbys().isEmpty();
    int forcedId = isForced ? next.lastTimelineId() : ancestry.forcedTimelineId;
    int precedingId =
        isForced && !isForcedAndAlone() ? state.lastTimelineId() : ancestry.precedingTimelineId;
    return new StoredRecord(
        next,
        new Ancestry(
            counts,
            forcedId,
            precedingId,
            ancestry.claims,
            acknowledgedId,
            ancestry.restarts,
            elector));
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

  /**
   * Returns the node that elected the primary if no other has updated the record since, or null.
   * That election may rest on reports from before a rollback of etcd.
   */
  @Nullable String findUnconfirmedElector() {
    Elector elector = ancestry.elector;
    Run primary = state.primary();
    return elector != null
            && primary != null
            && primary.id().equals(elector.primaryRunId)
            && ancestry.claims.keySet().stream()
                .anyMatch(node -> !node.equals(elector.node) && state.isMember(node))
        ? elector.node
        : null;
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
            ancestry.acknowledgedRunId,
            ancestry.restarts,
            ancestry.elector);
    return Optional.of(new StoredRecord(state, reverted).applyUpdate(node, next));
  }

  /**
   * Returns the record that replaces this one, which lacks updates of {@code remembered}.
   *
   * @param writer the node, or its agent's id until that has caught up: with an old disk, the node
   *     would reuse the count of a lost update, and so hide the loss from its peers
   */
  public StoredRecord repairRollback(String writer, StoredRecord remembered) {
    Map<String, Long> counts = new HashMap<>(ancestry.updateCounts);
    remembered.ancestry.updateCounts.forEach((name, count) -> counts.merge(name, count, Math::max));
    counts.merge(writer, 1L, Long::sum);
    Ancestry later =
        maxBy(comparingInt(Ancestry::forcedTimelineId)).apply(ancestry, remembered.ancestry);
    Map<String, Claim> claims = new HashMap<>(ancestry.claims);
    remembered.ancestry.claims.forEach(
        (name, claim) -> claims.merge(name, claim, maxBy(comparingInt(Claim::generation))));
    ShardState next = selectState(remembered);
    Elector elector =
        Objects.equals(next.primary(), state.primary())
            ? ancestry.elector
            : remembered.ancestry.elector;
    return new StoredRecord(
            state,
            new Ancestry(
                counts,
                later.forcedTimelineId,
                later.precedingTimelineId,
                claims,
                ancestry.acknowledgedRunId,
                ancestry.restarts,
                ancestry.elector))
        .replaceState(next, counts, ancestry.acknowledgedRunId, elector);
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
