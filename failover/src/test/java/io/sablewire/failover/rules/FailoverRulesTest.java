package io.sablewire.failover.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.failover.rules.Action.Command;
import io.sablewire.failover.rules.Action.Update;
import io.sablewire.failover.rules.History.Position;
import io.sablewire.failover.rules.History.Timeline;
import io.sablewire.failover.rules.Observation.PrimaryHealth;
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
    ShardState next =
        decideUpdate(STATE, createObservation(BACKUP, false, true, PrimaryHealth.FAILED));
    assertThat(next.history().timelines()).containsExactly(new Timeline(1, 0), new Timeline(3, 50));
    assertThat(next.standbys()).isEmpty();
  }

  @Test
  void forcesNeitherADonorNorBesideAWorkingPrimary() {
    ShardState electing = STATE.withElection(true);
    assertThat(
            decideUpdate(electing, createObservation(BACKUP, true, true, PrimaryHealth.FAILED))
                .primary())
        .isEqualTo(PRIMARY);
    assertThat(
            decideUpdate(STATE, createObservation(BACKUP, false, true, PrimaryHealth.HEALTHY))
                .primary())
        .isEqualTo(PRIMARY);
  }

  private static ShardState decideUpdate(ShardState state, Observation local) {
    return ((Update) FailoverRules.decideAction(state, local)).state();
  }

  private static Observation createObservation(
      Observation.Server server, boolean isDonor, boolean isForced, PrimaryHealth health) {
    return new Observation("b", server, isDonor, false, isForced, HISTORY, health, true);
  }
}
