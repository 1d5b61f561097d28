package io.sablewire.failover.rules;

import static io.sablewire.failover.rules.Action.Command.ACCEPT_CLIENTS;
import static io.sablewire.failover.rules.Action.Command.FENCE;
import static io.sablewire.failover.rules.Action.Command.PROMOTE;
import static io.sablewire.failover.rules.Action.Command.REFUSE_CLIENTS;
import static io.sablewire.failover.rules.Action.Command.START;
import static io.sablewire.failover.rules.Action.Command.STOP;
import static io.sablewire.failover.rules.Action.Command.WAIT;
import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.sablewire.failover.rules.Action.Copy;
import io.sablewire.failover.rules.Action.CreateSlot;
import io.sablewire.failover.rules.Action.DropSlot;
import io.sablewire.failover.rules.Action.Stream;
import io.sablewire.failover.rules.Action.Update;
import io.sablewire.failover.rules.Observation.Copying;
import io.sablewire.failover.rules.Observation.Fenced;
import io.sablewire.failover.rules.Observation.NoData;
import io.sablewire.failover.rules.Observation.Primary;
import io.sablewire.failover.rules.Observation.PrimaryHealth;
import io.sablewire.failover.rules.Observation.Request;
import io.sablewire.failover.rules.Observation.Running;
import io.sablewire.failover.rules.Observation.Slot;
import io.sablewire.failover.rules.Observation.Stopped;
import io.sablewire.failover.rules.Observation.Streaming;
import io.sablewire.failover.rules.ShardState.Standby;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Every decision of the failover, as a function of the shard's record and one node's observation.
 * The rules use no clock, and do no I/O. docs/failover.md has the fault model, and defines voter
 * and donor. A member is the primary, or one of the nodes that may stream from it.
 *
 * <ol>
 *   <li>Commit. {@code synchronous_commit} is {@code remote_apply} with {@code ANY 1}, so WAL that
 *       no standby has replayed was never acknowledged.
 *   <li>Members. Streaming needs a slot that names both runs, and the primary creates one only for
 *       a member. To remove a standby that has been silent for 3 s, it drops the slot, waits until
 *       the other voter has replayed its WAL, and then updates the record.
 *   <li>Clients. A server rejects connections to the database {@code sablewire} until it is a
 *       voter, or a primary with a standby that has caught up.
 *   <li>Reports. In an election each node leaves its source, finishes replay, and records its LSN.
 *       Data that cannot become consistent, or is outside the recorded timeline history, is
 *       reported as empty.
 *   <li>Target. If all standby members have reported as voters, the target is their highest LSN,
 *       provided that one still has it. Otherwise all members must report, at most one as empty,
 *       and the target is the highest of all.
 *   <li>Promotion. Two nodes that are not donors must have replayed to the same LSN, at or after
 *       the target, if necessary by streaming or copying from a member. One update makes them the
 *       primary and its voter, and reserves the timeline id. The primary is promoted once another
 *       node has stored that record and confirmed it with an update, and until then the electing
 *       node writes no history file. A node that all API nodes or all builders have lost leaves the
 *       promotion to its partner.
 *   <li>Donors. A donor reports and serves its WAL, but is not read, copied or promoted. If every
 *       other member has lost its data, the storage fault was elsewhere, and the former primary's
 *       mark is removed.
 *   <li>Repair. A donor, an empty or diverged node, and one whose replay fails at one LSN for 3 s
 *       run {@code pg_basebackup} into a second directory. The old data is kept until PostgreSQL
 *       has opened the copy, or for good after a forced promotion. After a failed copy of the
 *       primary, a node that is no member copies a voter. The source keeps later WAL, up to {@code
 *       max_slot_wal_keep_size} (4 GB), until the node is a voter or for 30 minutes.
 *   <li>Demotion. A primary stops only when the record names its successor. A node that still
 *       reaches it cancels the election.
 *   <li>Bootstrap. The database that {@code --bootstrap} creates counts as no data, unless both
 *       other nodes report that they have none.
 *   <li>Streams. A stream starts at the beginning of a segment, and so overwrites replayed WAL.
 *       Before each connection, the agent saves that part in {@code pg_wal/SEGMENT.replayed}, while
 *       the receiver waits on the named pipe {@code pg_service.fifo}. It writes the part back if
 *       {@code pg_waldump} finds the source's bytes invalid.
 * </ol>
 */
public final class FailoverRules {
  static final int SHARD_SIZE = 3;

  private FailoverRules() {}

  /**
   * Returns the node's next action. A promotion waits until a second node has remembered it, so
   * that no election reserves its timeline id again after a rollback of etcd. Until then the
   * electing node also writes no history file, from which a lost record could be recreated.
   */
  public static Action decideAction(StoredRecord record, Observation local) {
    Action action = decideAction(record.state(), local);
    String elector = record.findUnconfirmedElector();
    boolean isElector = local.node().equals(elector);
    boolean isPrimary = record.state().isPrimaryNode(local.node());
    boolean isUpdateAwaited =
        (elector != null && !isElector) || (record.awaitsAcknowledgement() && !isPrimary);
    if (isUpdateAwaited && !(action instanceof Update) && local.isStoreReachable()) {
      return new Update(record.state());
    }
    // A start with a request keeps the local history.
    boolean writesHistory =
        action instanceof Stream || (action == START && local.request() == Request.NONE);
    return (isElector && writesHistory) || (action == PROMOTE && record.awaitsAcknowledgement())
        ? WAIT
        : action;
  }

  /** Consecutive updates are merged into one. */
  static Action decideAction(ShardState state, Observation local) {
    Action action = decideStep(state, local);
    while (action instanceof Update(ShardState next)
        && decideStep(next, local) instanceof Update later) {
      action = later;
    }
    return action;
  }

  private static Action decideStep(ShardState state, Observation local) {
    boolean wasPrimary = state.isPrimaryNode(local.node());
    boolean hasPrimary = !wasPrimary && isPrimaryUsable(state, local);
    ForcedPromotion force = new ForcedPromotion(state, local);
    Optional<Action> discard = force.decideDiscard(hasPrimary);
    if (discard.isPresent()) {
      return discard.get();
    }
    if (!local.isStoreReachable()) {
      return local.server() instanceof Primary primary ? decideWithoutStore(state, primary) : WAIT;
    }
    if (local.server() instanceof Running server && server.run().equals(state.primary())) {
      return decideAsPrimary(state, server);
    }
    if (local.server() instanceof Primary) {
      return STOP;
    }
    if (wasPrimary && !state.isElecting()) {
      return new Update(state.withElection(true));
    }
    Optional<Action> forced = hasPrimary ? Optional.empty() : force.decideAction();
    Observation ordinary = local.request() == Request.BOOTSTRAP ? local.withoutData() : local;
    return forced.orElseGet(() -> decideWithoutRequest(state, ordinary, hasPrimary));
  }

  /** A primary that may have a successor sends its clients away. */
  private static Action decideWithoutStore(ShardState state, Primary primary) {
    // A node with a full disk reads the record, but cannot remember it.
    if (!primary.run().equals(state.primary())) {
      return STOP;
    }
    // Empty after a failed query.
    Collection<Slot> slots = primary.slots().values();
    if (primary.acceptsClients()) {
      return !slots.isEmpty() && slots.stream().allMatch(Slot::isSilent) ? REFUSE_CLIENTS : WAIT;
    }
    return slots.stream().anyMatch(slot -> slot.isCaughtUp() && !slot.isSilent())
        ? ACCEPT_CLIENTS
        : WAIT;
  }

  private static Action decideWithoutRequest(
      ShardState state, Observation local, boolean hasPrimary) {
    if (state.history() == null) {
      return offerHistory(state, local);
    }
    return state.isElecting() && !hasPrimary
        ? new Election(state, local).decideAction()
        : decideAsStandby(state, local, hasPrimary);
  }

  /** A degraded primary is given up only if two voters can replace it. */
  private static boolean isPrimaryUsable(ShardState state, Observation local) {
    long voterCount = state.standbys().values().stream().filter(Standby::isVoter).count();
    return state.primary() != null
        && (local.primaryHealth() == PrimaryHealth.HEALTHY
            || (local.primaryHealth() == PrimaryHealth.DEGRADED && voterCount < 2));
  }

  private static Action decideAsPrimary(ShardState state, Running server) {
    if (!(server instanceof Primary primary && primary.isPromotionComplete())) {
      // A node that streamed during the election may be no member.
      return reconcileSlots(server, List.of()).orElse(PROMOTE);
    }
    List<Run> runs = new ArrayList<>();
    state.standbys().values().forEach(standby -> runs.add(requireNonNull(standby.run())));
    Optional<Run> liveVoter =
        runs.stream().filter(run -> state.trustsRun(run) && isLive(server, run)).findFirst();
    Optional<Run> leaving =
        runs.stream()
            .filter(run -> liveVoter.isPresent() && findSlot(server, run).isSilent())
            .findFirst();
    leaving.ifPresent(runs::remove);
    Optional<Action> slotChange = reconcileSlots(server, runs);
    if (slotChange.isPresent()) {
      return slotChange.get();
    }
    runs.removeIf(run -> !findSlot(server, run).isCaughtUp() || !isLive(server, run));
    if (!server.acceptsClients() && !runs.isEmpty()) {
      return ACCEPT_CLIENTS;
    }
    if (state.isElecting()) {
      // A forced node opens an election alone, and a standby's agent may be unable to cancel it.
      return runs.stream().anyMatch(run -> isStillFollowing(state, run))
          ? new Update(state.withElection(false))
          : WAIT;
    }
    for (Run run : runs) {
      if (!state.trustsRun(run)) {
        return new Update(state.withStandby(run.node(), new Standby(run, true, false)));
      }
      if (leaving.isPresent()) {
        // The remaining voter has replayed every commit that the other has acknowledged.
        return new Update(state.withStandby(leaving.get().node(), null));
      }
    }
    return WAIT;
  }

  private static boolean isStillFollowing(ShardState state, Run standby) {
    return !requireNonNull(state.standbys().get(standby.node())).suspectsPrimary()
        && !state.reports().containsKey(standby.node());
  }

  private static Slot findSlot(Running server, Run run) {
    return server.slots().getOrDefault(run.id(), new Slot(false, false, false));
  }

  private static boolean isLive(Running server, Run run) {
    Slot slot = findSlot(server, run);
    return slot.exists() && !slot.isSilent();
  }

  /** Returns the next step toward having slots for exactly {@code runs}. Drops come first. */
  static Optional<Action> reconcileSlots(Running server, List<Run> runs) {
    List<String> expectedIds = runs.stream().map(Run::id).toList();
    var existingIds = Maps.filterValues(server.slots(), Slot::exists).keySet();
    return existingIds.stream()
        .filter(id -> !expectedIds.contains(id))
        .<Action>map(DropSlot::new)
        .findFirst()
        .or(
            () ->
                expectedIds.stream()
                    .filter(id -> !existingIds.contains(id))
                    .<Action>map(CreateSlot::new)
                    .findFirst());
  }

  private static Action decideAsStandby(ShardState state, Observation local, boolean hasPrimary) {
    Run primary = requireNonNull(state.primary());
    if (!state.isElecting()
        && local.server() instanceof Running server
        && state.trustsRun(server.run())) {
      boolean suspectsPrimary = !hasPrimary && local.primaryHealth() != PrimaryHealth.UNKNOWN;
      ShardState next =
          state.withStandby(local.node(), new Standby(server.run(), true, suspectsPrimary));
      // A standby that is no voter needs the primary's report, whose agent then opens the election.
      if (suspectsPrimary && next.standbys().values().stream().allMatch(Standby::suspectsPrimary)) {
        return new Update(next.withElection(true));
      }
      if (!next.equals(state)) {
        return new Update(next);
      }
    }
    if (local.server() instanceof Copying copy) {
      boolean isSourceCurrent =
          copy.source().equals(primary)
              || (state.trustsRun(copy.source()) && primary.equals(local.failedCopySource()));
      return copy.isStalled() && hasPrimary && !isSourceCurrent ? STOP : WAIT;
    }
    // A diverged standby would acknowledge LSNs of the primary's timeline that it does not have.
    boolean isDiverged =
        local.server() instanceof Fenced server
            && !requireNonNull(state.history()).contains(server.position());
    if (local.server() instanceof NoData || local.isDonor() || local.isStuck() || isDiverged) {
      if (!hasPrimary) {
        return WAIT;
      }
      return state.reports().containsKey(local.node())
          ? new Update(state.withReport(local.node(), null))
          : new Copy(
              selectCopySource(state, local, primary),
              requireNonNull(state.history()).findNewest().startLsn());
    }
    if (!(local.server() instanceof Running server)) {
      return local.server() instanceof Stopped ? START : WAIT;
    }
    return reconcileSlots(server, List.of())
        .orElseGet(() -> followPrimary(state, server, primary, hasPrimary));
  }

  /**
   * A member copies only the primary, because a voter may lack what the member has acknowledged.
   */
  private static Run selectCopySource(ShardState state, Observation local, Run primary) {
    if (state.isMember(local.node()) || !primary.equals(local.failedCopySource())) {
      return primary;
    }
    return state.standbys().values().stream()
        .filter(Standby::isVoter)
        .findFirst()
        .map(Standby::run)
        .orElse(primary);
  }

  private static Action followPrimary(
      ShardState state, Running server, Run primary, boolean hasPrimary) {
    if (server instanceof Streaming streaming && !streaming.source().equals(primary)) {
      return FENCE;
    }
    if (state.isElecting()) {
      return new Update(state.withElection(false));
    }
    Run run = server.run();
    Standby entry = state.standbys().get(run.node());
    if (entry == null || !run.equals(entry.run())) {
      if (server instanceof Streaming streaming
          && streaming.replayedLsn() <= requireNonNull(state.history()).findNewest().startLsn()) {
        // A stream from before the promotion may wait within a record that the fork has dropped.
        return FENCE;
      }
      return hasPrimary
          ? new Update(state.withStandby(run.node(), new Standby(run, false, false)))
          : WAIT;
    }
    if (server instanceof Fenced) {
      return new Stream(primary);
    }
    return entry.isVoter() && !server.acceptsClients() ? ACCEPT_CLIENTS : WAIT;
  }

  /** Creates the record from the newest history of all nodes, which are then all members. */
  private static Action offerHistory(ShardState state, Observation local) {
    if (!(local.server() instanceof Stopped || local.server() instanceof NoData)) {
      return STOP;
    }
    ShardState next = state.withOffer(local.node(), local.localHistory());
    if (next.offers().size() < SHARD_SIZE) {
      return next.equals(state) ? WAIT : new Update(next);
    }
    // Of two histories with one id, that of a single node is from an election that etcd has lost.
    Collection<History> offers = next.offers().values();
    History newest =
        offers.stream()
            .max(
                comparingInt((History history) -> history.findNewest().id())
                    .thenComparingInt(history -> Collections.frequency(offers, history)))
            .orElseThrow();
    Map<String, Standby> standbys =
        Maps.transformValues(next.offers(), _ -> new Standby(null, false, false));
    int lastTimelineId = Math.max(state.lastTimelineId(), newest.findNewest().id());
    return new Update(
        new ShardState(newest, lastTimelineId, null, standbys, true, Map.of(), Map.of()));
  }
}
