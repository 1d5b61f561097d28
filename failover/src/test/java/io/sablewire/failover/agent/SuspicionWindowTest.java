package io.sablewire.failover.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.failover.rules.History;
import io.sablewire.failover.rules.Run;
import io.sablewire.failover.rules.ShardState;
import io.sablewire.failover.rules.ShardState.Standby;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SuspicionWindowTest {
  private final AwakeClock clock = new AwakeClock();
  private final SuspicionWindow window = new SuspicionWindow("b", clock);

  @Test
  void opensWhenThePeerBecomesAVoter() {
    observePeer(false, false);
    clock.advanceTime(SuspicionWindow.LENGTH);

    assertThat(observePeer(false, false)).isFalse();
    assertThat(observePeer(true, false)).isTrue();
  }

  @Test
  void opensOnceForEachSuspicionOfThePeer() {
    observePeer(true, false);
    clock.advanceTime(SuspicionWindow.LENGTH);

    assertThat(observePeer(true, true)).isTrue();
    clock.advanceTime(SuspicionWindow.LENGTH);
    assertThat(observePeer(true, true)).isFalse();
  }

  private boolean observePeer(boolean isVoter, boolean suspectsPrimary) {
    Map<String, Standby> standbys =
        Map.of(
            "b", new Standby(new Run("b", "", "2"), true, false),
            "c", new Standby(new Run("c", "", "3"), isVoter, suspectsPrimary));
    window.observeState(
        new ShardState(
            History.INITIAL, 1, new Run("a", "", "1"), standbys, false, Map.of(), Map.of()));
    return window.isOpen();
  }
}
