package io.sablewire.launcher.node;

import static io.sablewire.launcher.node.LogEnd.NO_EPOCH;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LogEndTest {
  @Test
  void ranksALaterEpochBeforeALongerDivergedLog() {
    assertThat(rankBrokers(new LogEnd(NO_EPOCH, 0), new LogEnd(3, 900), new LogEnd(4, 500)))
        .containsExactly(3, 2, 1);
  }

  @Test
  void ranksByOffsetWithinAnEpochAndThenByBrokerId() {
    assertThat(rankBrokers(new LogEnd(4, 499), new LogEnd(4, 500), new LogEnd(4, 500)))
        .containsExactly(2, 3, 1);
  }

  @Test
  void ranksAnExpiredLogBeforeAnOldCopyThatStillHasRecords() {
    assertThat(rankBrokers(new LogEnd(2, 100), new LogEnd(NO_EPOCH, 500), new LogEnd(6, 501)))
        .containsExactly(3, 2, 1);
  }

  private static List<Integer> rankBrokers(LogEnd first, LogEnd second, LogEnd third) {
    return LogEnd.rankBrokers(Map.of(1, first, 2, second, 3, third));
  }
}
