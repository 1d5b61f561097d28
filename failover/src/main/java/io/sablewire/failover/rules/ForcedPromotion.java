package io.sablewire.failover.rules;

import static io.sablewire.failover.rules.Action.Command.ACCEPT_FORCE;
import static io.sablewire.failover.rules.Action.Command.FENCE;
import static io.sablewire.failover.rules.Action.Command.START;
import static io.sablewire.failover.rules.Action.Command.STOP;
import static io.sablewire.failover.rules.Action.Command.WAIT;
import static io.sablewire.failover.rules.ShardState.Report.NO_DATA;

import io.sablewire.failover.rules.Action.DiscardForce;
import io.sablewire.failover.rules.Action.Update;
import io.sablewire.failover.rules.Observation.Copying;
import io.sablewire.failover.rules.Observation.Fenced;
import io.sablewire.failover.rules.Observation.NoData;
import io.sablewire.failover.rules.Observation.Primary;
import io.sablewire.failover.rules.Observation.PrimaryHealth;
import io.sablewire.failover.rules.Observation.Recovering;
import io.sablewire.failover.rules.Observation.Request;
import io.sablewire.failover.rules.Observation.Running;
import io.sablewire.failover.rules.Observation.Stopped;
import io.sablewire.failover.rules.Observation.Streaming;
import io.sablewire.failover.rules.ShardState.Report;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The part of {@link FailoverRules} for an operator's {@link Request}. Each method returns nothing
 * where the ordinary rules apply.
 */
record ForcedPromotion(ShardState state, Observation local) {
  /** Ends a request that cannot take effect now, so that it cannot do so during a later fault. */
  Optional<Action> decideDiscard(boolean hasPrimary) {
    if (!local.request().isForce()) {
      return Optional.empty();
    }
    if (local.server() instanceof Running server && server.run().equals(state.primary())) {
      return discardRequest("this node is the primary");
    }
    if (hasPrimary || (local.request() != Request.FORCE_NEW && !state.isElecting())) {
      return discardRequest("the shard has primary=" + state.primary());
    }
    if (local.isDonor() || local.server() instanceof NoData) {
      return discardRequest("this node is a donor or has no usable data");
    }
    return Optional.empty();
  }

  /** Applies to a node that is not the primary, and has none. */
  Optional<Action> decideAction() {
    return switch (local.request()) {
      case NONE -> Optional.empty();
      case FORCE_NEW -> openElection();
      case BOOTSTRAP, FORCE_WAITING -> areAllPeersEmpty() ? promoteNode() : Optional.empty();
      case FORCE_DUE -> isElectionBlocked() ? promoteUnlessBehind() : Optional.empty();
    };
  }

  /** Every running node then either cancels the election or reports its current LSN. */
  private Optional<Action> openElection() {
    if (state.isElecting() && state.reports().isEmpty()) {
      return Optional.of(ACCEPT_FORCE);
    }
    return state.isElecting() || local.primaryHealth() == PrimaryHealth.FAILED
        ? Optional.of(new Update(state.withElection(true)))
        : Optional.empty();
  }

  private boolean areAllPeersEmpty() {
    return listPeerReports().stream()
            .filter(report -> report.run() == null && report.source() == null)
            .count()
        == FailoverRules.SHARD_SIZE - 1;
  }

  /** A node that can still get WAL from a peer does that first. */
  private boolean isElectionBlocked() {
    return state.history() == null
        || local.isStuck()
        || (local.server() instanceof Fenced && new Election(state, local).decideAction() == WAIT);
  }

  private Optional<Action> promoteUnlessBehind() {
    Report own = state.reports().get(local.node());
    for (Report peer : listPeerReports()) {
      if (!peer.isDonor() && peer.lsn() > (own == null ? NO_DATA : own.lsn())) {
        return discardRequest(
            "run=%s is more advanced, with lsn=%d; force that node, or stop it"
                .formatted(peer.run(), peer.lsn()));
      }
    }
    return promoteNode();
  }

  /** Makes this node the only member. Its data may be a backup, or outside the recorded history. */
  private Optional<Action> promoteNode() {
    return Optional.of(
        switch (local.server()) {
          case Stopped _ -> START;
          case Streaming _ -> FENCE;
          case Copying _ -> STOP;
          case Recovering _, NoData _, Primary _ -> WAIT;
          case Fenced server -> new Update(createState(server));
        });
  }

  private ShardState createState(Fenced server) {
    int lastId = Math.max(state.lastTimelineId(), local.localHistory().findNewest().id());
    for (History offer : state.offers().values()) {
      lastId = Math.max(lastId, offer.findNewest().id());
    }
    History history = local.localHistory().fork(lastId + 1, server.position());
    return new ShardState(history, lastId + 1, server.run(), Map.of(), false, Map.of(), Map.of());
  }

  private List<Report> listPeerReports() {
    return List.copyOf(state.withReport(local.node(), null).reports().values());
  }

  private static Optional<Action> discardRequest(String reason) {
    return Optional.of(new DiscardForce(reason));
  }
}
