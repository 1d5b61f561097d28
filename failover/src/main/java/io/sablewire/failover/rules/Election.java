package io.sablewire.failover.rules;

import static io.sablewire.failover.rules.Action.Command.FENCE;
import static io.sablewire.failover.rules.Action.Command.START;
import static io.sablewire.failover.rules.Action.Command.STOP;
import static io.sablewire.failover.rules.Action.Command.TRUST_PAGES;
import static io.sablewire.failover.rules.Action.Command.WAIT;
import static io.sablewire.failover.rules.ShardState.Report.NO_DATA;
import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;

import io.sablewire.failover.rules.Action.Copy;
import io.sablewire.failover.rules.Action.Stream;
import io.sablewire.failover.rules.Action.Update;
import io.sablewire.failover.rules.Observation.Copying;
import io.sablewire.failover.rules.Observation.Fenced;
import io.sablewire.failover.rules.Observation.NoData;
import io.sablewire.failover.rules.Observation.Primary;
import io.sablewire.failover.rules.Observation.Recovering;
import io.sablewire.failover.rules.Observation.Stopped;
import io.sablewire.failover.rules.Observation.Streaming;
import io.sablewire.failover.rules.ShardState.Report;
import io.sablewire.failover.rules.ShardState.Standby;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The part of {@link FailoverRules} that applies while an election is open. */
record Election(ShardState state, Observation local) {
  Action decideAction() {
    return switch (local.server()) {
      case Stopped _ -> START;
      case Recovering _, Primary _ -> WAIT;
      case Streaming server -> isStreamUseful(server) ? WAIT : FENCE;
      case Copying copy -> copy.isStalled() && !isSource(copy.source()) ? STOP : WAIT;
      case NoData _ -> reportAndAct(createReport(null, NO_DATA), null);
      case Fenced server -> {
        boolean isInHistory = requireNonNull(state.history()).contains(server.position());
        long lsn = isInHistory ? server.position().lsn() : NO_DATA;
        yield reportAndAct(createReport(server.run(), lsn), server);
      }
    };
  }

  private Report createReport(@Nullable Run run, long lsn) {
    Report previous = state.reports().get(local.node());
    Long voterLsn = previous == null ? null : previous.voterLsn();
    return new Report(
        run,
        lsn,
        run != null && local.isDonor(),
        null,
        isVoter(run) ? Long.valueOf(lsn) : voterLsn);
  }

  /** Reports the node's position together with its intent to change it, and only then acts. */
  private Action reportAndAct(Report own, @Nullable Fenced server) {
    Election reported = new Election(state.withReport(local.node(), own), local);
    OptionalLong target = reported.computeTarget();
    Report source = null;
    if (target.isPresent()) {
      Optional<ShardState> result =
          server == null ? Optional.empty() : reported.electPair(own, server, target.getAsLong());
      if (result.isPresent()) {
        return new Update(result.get());
      }
      source = reported.selectSource(own, target.getAsLong());
    }
    Run sourceRun = source == null ? null : source.run();
    ShardState next = state.withReport(local.node(), own.withSource(sourceRun));
    if (!next.equals(state)) {
      return new Update(next);
    }
    if (server != null) {
      Optional<Action> slotChange =
          FailoverRules.reconcileSlots(
              server, source == null ? listReceivers(server.run()) : List.of());
      if (slotChange.isPresent()) {
        return slotChange.get();
      }
    }
    if (source == null || sourceRun == null) {
      return target.isPresent() && own.isDonor() && isOnlyIntactMember(own) ? TRUST_PAGES : WAIT;
    }
    if (server == null || needsCopy(own, source)) {
      return new Copy(sourceRun, source.lsn());
    }
    // What a client has read counts as saved, but WAL that no voter has may still be discarded.
    return server.acceptsClients() && !isVoter(sourceRun) ? STOP : new Stream(sourceRun);
  }

  /** Returns an LSN at or after every saved commit, if the reports prove one. */
  private OptionalLong computeTarget() {
    List<Report> standbyReports =
        state.standbys().keySet().stream()
            .map(state.reports()::get)
            .filter(Objects::nonNull)
            .toList();
    OptionalLong highest = standbyReports.stream().mapToLong(Report::lsn).max();
    if (highest.isPresent()
        && standbyReports.size() == state.standbys().size()
        && standbyReports.stream()
            .allMatch(
                report -> report.voterLsn() != null && report.voterLsn() <= highest.getAsLong())) {
      return highest;
    }
    // A restarted node may have a storage fault, so each commit's other holder must be heard.
    List<Report> reports = listMemberReports();
    int memberCount = state.standbys().size() + (state.primary() == null ? 0 : 1);
    if (reports.size() < memberCount
        || reports.stream().filter(report -> report.lsn() == NO_DATA).count() > 1) {
      return OptionalLong.empty();
    }
    return reports.stream().mapToLong(Report::lsn).filter(lsn -> lsn != NO_DATA).max();
  }

  /** Returns the record that promotes this node or another with the same WAL, if there is one. */
  private Optional<ShardState> electPair(Report own, Fenced server, long target) {
    if (own.isDonor() || own.lsn() < target) {
      return Optional.empty();
    }
    return state.reports().values().stream()
        .filter(report -> report.isCandidateAt(own.lsn()) && !report.equals(own))
        .findFirst()
        .map(partner -> requireNonNull(partner.run()))
        .map(
            partner ->
                local.isCutOffFromClients()
                    ? createState(partner, server.run(), server.position())
                    : createState(server.run(), partner, server.position()));
  }

  private ShardState createState(Run primary, Run voter, History.Position position) {
    int timelineId = state.lastTimelineId() + 1;
    return new ShardState(
        requireNonNull(state.history()).fork(timelineId, position),
        timelineId,
        primary,
        Map.of(voter.node(), new Standby(voter, true, false)),
        false,
        Map.of(),
        Map.of());
  }

  /** Returns the member to stream or copy from, or null if this node should keep its data. */
  private @Nullable Report selectSource(Report own, long target) {
    List<Report> members = listMemberReports();
    long goal =
        members.stream()
            .filter(report -> !report.isDonor())
            .mapToLong(Report::lsn)
            .reduce(target, Math::max);
    if (own.isCandidateAt(goal)) {
      return null;
    }
    boolean canStream = !own.isDonor() && own.lsn() != NO_DATA && own.lsn() < goal;
    return members.stream()
        .filter(report -> report.lsn() == goal && report.source() == null)
        .filter(report -> canStream || !report.isDonor())
        .min(comparing(Report::isDonor).thenComparing(report -> !isVoter(report.run())))
        .orElse(null);
  }

  private boolean needsCopy(Report own, Report source) {
    return own.isDonor()
        || own.lsn() == NO_DATA
        || own.lsn() > source.lsn()
        || (local.isStuck() && !source.isDonor());
  }

  private boolean isStreamUseful(Streaming server) {
    Report own = state.reports().get(local.node());
    OptionalLong target = computeTarget();
    if (own == null || !server.run().equals(own.run()) || target.isEmpty()) {
      return false;
    }
    Report source = selectSource(own, target.getAsLong());
    return source != null
        && server.source().equals(own.source())
        && server.source().equals(source.run())
        && server.replayedLsn() < source.lsn()
        && !needsCopy(own, source);
  }

  /** All other members have lost their data, so the one storage fault is not on this node. */
  private boolean isOnlyIntactMember(Report own) {
    return state.isPrimaryNode(local.node())
        && own.lsn() != NO_DATA
        && listMemberReports().stream()
            .allMatch(other -> other.isDonor() || other.lsn() == NO_DATA);
  }

  private boolean isSource(Run run) {
    return state.reports().values().stream().anyMatch(report -> run.equals(report.run()));
  }

  private boolean isVoter(@Nullable Run run) {
    return state.trustsRun(run) && !Objects.equals(run, state.primary());
  }

  private List<Run> listReceivers(Run source) {
    return state.reports().values().stream()
        .filter(report -> source.equals(report.source()))
        .map(Report::run)
        .filter(Objects::nonNull)
        .toList();
  }

  private List<Report> listMemberReports() {
    return state.reports().entrySet().stream()
        .filter(entry -> state.isMember(entry.getKey()))
        .map(Map.Entry::getValue)
        .toList();
  }
}
