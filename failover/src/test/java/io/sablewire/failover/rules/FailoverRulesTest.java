package io.sablewire.failover.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.failover.rules.Action.Command;
import io.sablewire.failover.rules.Action.Update;
import io.sablewire.failover.rules.History.Position;
import io.sablewire.failover.rules.History.Timeline;
import io.sablewire.failover.rules.Observation.PrimaryHealth;
import io.sablewire.failover.rules.Observation.Request;
import io.sablewire.failover.rules.ShardState.Report;
import io.sablewire.failover.rules.ShardState.Standby;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The rules that the simulation leaves out: forced promotions, and when an election is opened. */
class FailoverRulesTest {
  private static final Run PRIMARY = new Run("a", "", "1");
  private static final Run OWN = new Run("b", "", "2");
  private static final Run PEER = new Run("c", "", "3");
  private static final History HISTORY = History.INITIAL.fork(2, new Position(1, 100));
  private static final ShardState STATE =
      new ShardState(
          HISTORY,
          2,
          PRIMARY,
          Map.of("b", new Standby(OWN, true, false), "c", new Standby(PEER, true, false)),
          false,
          Map.of(),
          Map.of());
  private static final Observation.Server STREAMING =
      new Observation.Streaming(OWN, true, Map.of(), PRIMARY, 200);
  private static final Observation.Server BACKUP =
      new Observation.Fenced(new Run("b", "", "4"), false, Map.of(), new Position(1, 50));

  @Test
  void opensElectionOnlyWhenAllVotersSuspectThePrimary() {
    Observation local = createObservation(STREAMING, false, false, PrimaryHealth.FAILED);
    assertThat(decideUpdate(STATE, local).isElecting()).isFalse();
    ShardState suspected = STATE.withStandby("c", new Standby(PEER, true, true));
    assertThat(decideUpdate(suspected, local).isElecting()).isTrue();
  }

  @Test
  void keepsDegradedPrimaryThatTwoVotersCannotReplace() {
    Observation local = createObservation(STREAMING, false, false, PrimaryHealth.DEGRADED);
    assertThat(FailoverRules.decideAction(STATE.withStandby("c", null), local))
        .isEqualTo(Command.WAIT);
  }

  @Test
  void forcesBackupOntoAnUnusedTimeline() {
    ShardState electing = decideUpdate(STATE, createRequest(BACKUP, Request.FORCE_NEW));
    ShardState next = decideUpdate(electing, createRequest(BACKUP, Request.FORCE_DUE));

    assertThat(next.history().timelines()).containsExactly(new Timeline(1, 0), new Timeline(3, 50));
    assertThat(next.standbys()).isEmpty();
  }

  @Test
  void forcesNeitherADonorNorBesideAWorkingPrimary() {
    assertDiscarded(
        STATE.withElection(true), createObservation(BACKUP, true, true, PrimaryHealth.FAILED));
    assertDiscarded(STATE, createObservation(BACKUP, false, true, PrimaryHealth.HEALTHY));
  }

  @Test
  void discardsForceAfterThePrimaryCancelsItsElection() {
    ShardState electing = decideUpdate(STATE, createRequest(BACKUP, Request.FORCE_NEW));
    assertThat(electing).isEqualTo(STATE.withElection(true));

    ShardState cancelled = decideUpdate(electing, createPrimaryObservation(true, true));

    assertThat(cancelled).isEqualTo(STATE);
    assertDiscarded(cancelled, createRequest(BACKUP, Request.FORCE_DUE));
  }

  @Test
  void discardsForceBesideAMoreAdvancedNode() {
    ShardState state =
        STATE.withElection(true).withReport("c", new Report(PEER, 200, false, null, 200L));
    ShardState reported = decideUpdate(state, createRequest(BACKUP, Request.FORCE_DUE));

    assertThat(reported.primary()).isEqualTo(PRIMARY);
    assertDiscarded(reported, createRequest(BACKUP, Request.FORCE_DUE));
  }

  @Test
  void bootstrapsOnlyIfBothPeersAreEmpty() {
    Report empty = new Report(null, Report.NO_DATA, false, null, null);
    Observation local = createRequest(BACKUP, Request.BOOTSTRAP);

    ShardState state = decideUpdate(STATE.withElection(true).withReport("c", empty), local);

    assertThat(state.primary()).isEqualTo(PRIMARY);
    assertThat(state.reports()).containsEntry("b", empty);
    assertThat(decideUpdate(state.withReport("a", empty), local).primary().node()).isEqualTo("b");
  }

  @Test
  void acceptsClientsAgainWithoutEtcd() {
    assertThat(FailoverRules.decideAction(STATE, createPrimaryObservation(false, false)))
        .isEqualTo(Command.ACCEPT_CLIENTS);
  }

  @Test
  void copiesAVoterAfterAFailedCopyOfThePrimaryUnlessItIsAMember() {
    Observation local =
        new Observation(
            "b",
            new Observation.NoData(),
            false,
            false,
            Request.NONE,
            HISTORY,
            PrimaryHealth.HEALTHY,
            true,
            PRIMARY,
            false);

    assertThat(FailoverRules.decideAction(STATE, local)).isEqualTo(new Action.Copy(PRIMARY, 100));
    assertThat(FailoverRules.decideAction(STATE.withStandby("b", null), local))
        .isEqualTo(new Action.Copy(PEER, 100));
  }

  @Test
  void promotesThePartnerOfANodeThatClientsCannotReach() {
    Observation.Server server = new Observation.Fenced(OWN, true, Map.of(), new Position(2, 200));
    Observation local =
        new Observation(
            "b",
            server,
            false,
            false,
            Request.NONE,
            HISTORY,
            PrimaryHealth.DEGRADED,
            true,
            null,
            true);
    ShardState state =
        STATE.withElection(true).withReport("c", new Report(PEER, 200, false, null, 200L));

    assertThat(decideUpdate(state, local).primary()).isEqualTo(PEER);
  }

  @Test
  void restartsAStreamThatBeganBeforeItsSourceWasPromoted() {
    Observation.Server server = new Observation.Streaming(OWN, true, Map.of(), PRIMARY, 100);
    Observation local = createObservation(server, false, false, PrimaryHealth.HEALTHY);

    assertThat(FailoverRules.decideAction(STATE.withStandby("b", null), local))
        .isEqualTo(Command.FENCE);
  }

  @Test
  void stopsReplacedPrimaryThatCannotRememberTheRecord() {
    ShardState replaced = new ShardState(HISTORY, 3, PEER, Map.of(), false, Map.of(), Map.of());

    assertThat(FailoverRules.decideAction(replaced, createPrimaryObservation(true, false)))
        .isEqualTo(Command.STOP);
  }

  @Test
  void waitsForASlowCopyOfAVoterAfterThePrimarysFailed() {
    Observation local =
        new Observation(
            "b",
            new Observation.Copying(PEER, true),
            false,
            false,
            Request.NONE,
            HISTORY,
            PrimaryHealth.HEALTHY,
            true,
            PRIMARY,
            false);

    assertThat(FailoverRules.decideAction(STATE.withStandby("b", null), local))
        .isEqualTo(Command.WAIT);
  }

  @Test
  void promotesOnlyAfterAnotherNodeHasUpdatedTheRecord() {
    ShardState state =
        new ShardState(HISTORY, 2, OWN, Map.of(), false, Map.of(), Map.of())
            .withStandby("c", new Standby(PEER, true, false));
    StoredRecord elected = StoredRecord.ABSENT.applyClaim("c", "", 0).applyUpdate("b", state);
    Observation local =
        createRequest(
            new Observation.Fenced(OWN, true, Map.of(), new Position(1, 100)), Request.NONE);

    assertThat(FailoverRules.decideAction(elected.applyUpdate("b", state), local))
        .isEqualTo(Command.WAIT);
    assertThat(FailoverRules.decideAction(elected.applyUpdate("c", state), local))
        .isEqualTo(Command.PROMOTE);
    // A voter of the previous release has no claim.
    assertThat(FailoverRules.decideAction(StoredRecord.ABSENT.applyUpdate("b", state), local))
        .isEqualTo(Command.PROMOTE);
  }

  @Test
  void writesNoHistoryOfAnElectionThatNoOtherNodeHasSeen() {
    StoredRecord claimed = StoredRecord.ABSENT.applyClaim("a", "", 0).applyClaim("b", "", 0);
    StoredRecord elected = claimed.applyUpdate("b", STATE);
    Observation stopped = createRequest(new Observation.Stopped(), Request.NONE);
    Observation fenced =
        createObservation(
            new Observation.Fenced(OWN, true, Map.of(), new Position(1, 100)),
            false,
            false,
            PrimaryHealth.UNKNOWN);
    StoredRecord repeated = elected.applyUpdate("b", STATE);

    assertThat(FailoverRules.decideAction(repeated, stopped)).isEqualTo(Command.WAIT);
    assertThat(FailoverRules.decideAction(repeated, fenced)).isEqualTo(Command.WAIT);
    assertThat(FailoverRules.decideAction(repeated, createPrimaryObservation(true, true)))
        .isEqualTo(new Update(STATE));
    StoredRecord confirmed = repeated.applyUpdate("a", STATE);
    assertThat(FailoverRules.decideAction(confirmed, stopped)).isEqualTo(Command.START);
    assertThat(FailoverRules.decideAction(confirmed, fenced)).isEqualTo(new Action.Stream(PRIMARY));
  }

  @Test
  void recreatesTheRecordFromTheHistoryOfTwoNodesIfAThirdHasTheSameId() {
    History abandoned = History.INITIAL.fork(HISTORY.findNewest().id(), new Position(1, 50));
    ShardState state = ShardState.ABSENT.withOffer("a", abandoned).withOffer("c", HISTORY);
    Observation local = createRequest(new Observation.Stopped(), Request.NONE);

    assertThat(decideUpdate(state, local).history()).isEqualTo(HISTORY);
  }

  private static void assertDiscarded(ShardState state, Observation local) {
    assertThat(FailoverRules.decideAction(state, local)).isInstanceOf(Action.DiscardForce.class);
  }

  private static Observation createPrimaryObservation(
      boolean acceptsClients, boolean isStoreReachable) {
    Observation.Slot live = new Observation.Slot(true, true, false);
    Observation.Server server =
        new Observation.Primary(
            PRIMARY, acceptsClients, Map.of(OWN.id(), live, PEER.id(), live), true);
    return new Observation(
        "a",
        server,
        false,
        false,
        Request.NONE,
        HISTORY,
        PrimaryHealth.FAILED,
        isStoreReachable,
        null,
        false);
  }

  private static Observation createRequest(Observation.Server server, Request request) {
    return new Observation(
        "b", server, false, false, request, HISTORY, PrimaryHealth.FAILED, true, null, false);
  }

  private static ShardState decideUpdate(ShardState state, Observation local) {
    return ((Update) FailoverRules.decideAction(state, local)).state();
  }

  private static Observation createObservation(
      Observation.Server server, boolean isDonor, boolean isForced, PrimaryHealth health) {
    return new Observation(
        "b",
        server,
        isDonor,
        false,
        isForced ? Request.FORCE_NEW : Request.NONE,
        HISTORY,
        health,
        true,
        null,
        false);
  }
}
