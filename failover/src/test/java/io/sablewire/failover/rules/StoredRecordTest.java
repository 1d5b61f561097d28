package io.sablewire.failover.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.failover.rules.History.Position;
import io.sablewire.failover.rules.ShardState.Standby;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What the simulation leaves out: reverted promotions, and agents of the previous release. */
class StoredRecordTest {
  private static final Run PRIMARY = new Run("a", "", "1");
  private static final Run VOTER = new Run("b", "", "2");
  private static final Run FORCED = new Run("c", "", "3");
  private static final History HISTORY = History.INITIAL.fork(2, new Position(1, 100));
  private static final StoredRecord KNOWN =
      StoredRecord.ABSENT.applyUpdate(
          "a", createState(HISTORY, PRIMARY).withStandby("b", new Standby(VOTER, true, false)));

  @Test
  void restoresThePrimaryWithTheForcedNodeAsAMember() {
    StoredRecord forced = forcePromotion(3);

    StoredRecord reverted = forced.revertForcedPromotion("b", KNOWN).orElseThrow();

    assertThat(reverted.state().history()).isEqualTo(HISTORY);
    assertThat(reverted.state().trustsRun(VOTER)).isTrue();
    assertThat(reverted.state().standbys()).containsEntry("c", new Standby(FORCED, false, false));
    assertThat(reverted.mayLackCommitsOf(2)).isFalse();
    // etcd returns to the forced record.
    assertThat(forced.repairRollback("a", reverted).state()).isEqualTo(reverted.state());
  }

  @Test
  void keepsAForcedPrimaryThatMayHaveSaved() {
    StoredRecord forced = forcePromotion(3);
    StoredRecord joined =
        forced.applyUpdate("b", forced.state().withStandby("b", new Standby(VOTER, false, false)));

    assertThat(joined.revertForcedPromotion("a", KNOWN)).isEmpty();
  }

  @Test
  void restoresNoPrimaryThatAnotherPromotionHasReplaced() {
    StoredRecord forced = forcePromotion(3);
    StoredRecord joined =
        forced.applyUpdate("b", forced.state().withStandby("b", new Standby(VOTER, true, false)));

    assertThat(forcePromotion(joined, 4).revertForcedPromotion("a", KNOWN)).isEmpty();
  }

  @Test
  void revertsRepeatedPromotionsThatNoStandbyJoined() {
    StoredRecord forced = forcePromotion(forcePromotion(3), 4);

    assertThat(forced.revertForcedPromotion("a", KNOWN).orElseThrow().state().primary())
        .isEqualTo(PRIMARY);
  }

  @Test
  void awaitsNoConfirmationFromAnAgentOfThePreviousRelease() {
    List<String> nodes = List.of("a", "b", "c");

    assertThat(KNOWN.applyClaim("b", "", 0).announceRestart("a", "1", nodes).findRestart("a", "1"))
        .isEqualTo(new StoredRecord.Restart("1", List.of("b")));
    // A record that etcd has lost has no claims either.
    assertThat(StoredRecord.ABSENT.announceRestart("a", "1", nodes).findRestart("a", "1"))
        .isEqualTo(new StoredRecord.Restart("1", List.of("b", "c")));
  }

  private static StoredRecord forcePromotion(int timelineId) {
    return forcePromotion(KNOWN, timelineId);
  }

  private static StoredRecord forcePromotion(StoredRecord record, int timelineId) {
    return record.applyUpdate(
        "c", createState(HISTORY.fork(timelineId, new Position(2, 200)), FORCED));
  }

  private static ShardState createState(History history, Run primary) {
    return new ShardState(
        history, history.findNewest().id(), primary, Map.of(), false, Map.of(), Map.of());
  }
}
