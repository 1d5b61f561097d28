package io.sablewire.failover.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.KnownBug;
import io.sablewire.failover.rules.ShardSimulation.Defect;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** -Dsimulation.runCount=10000000 searches deeper. */
class FailoverSimulationTest {
  private static final long RUN_COUNT = Long.getLong("simulation.runCount", 10_000);

  @Test
  void losesNoSavedCommitAndRecovers() {
    long promotionCount =
        LongStream.range(0, RUN_COUNT)
            .parallel()
            .map(seed -> new ShardSimulation(seed, Defect.NONE).runScenario())
            .sum();

    System.out.println("runCount=" + RUN_COUNT + " promotionCount=" + promotionCount);
    assertThat(promotionCount).isGreaterThan(2 * RUN_COUNT);
  }

  @Test
  void losesNoSavedCommitAfterEtcdRollbacksAndOperatorMistakes() {
    long promotionCount =
        LongStream.range(0, RUN_COUNT)
            .parallel()
            .map(seed -> new ShardSimulation(seed, Defect.NONE, true).runScenario())
            .sum();
    assertThat(promotionCount).isGreaterThan(2 * RUN_COUNT);
  }

  @KnownBug("etcd-rollback-with-forgotten-record")
  @Test
  void losesNoSavedCommitWhenOneDiskTakesBackBothEtcdAndTheRememberedRecord() {
    assertThat(
            LongStream.range(0, 200_000)
                .filter(seed -> isUnsafe(seed, Defect.RECORD_LOST_WITH_DISK))
                .findFirst())
        .isEmpty();
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"NONE", "RECORD_LOST_WITH_DISK"})
  void detectsViolatedAssumption(Defect defect) {
    assertThat(LongStream.range(0, 200_000).filter(seed -> isUnsafe(seed, defect)).findFirst())
        .isPresent();
  }

  private static boolean isUnsafe(long seed, Defect defect) {
    try {
      new ShardSimulation(seed, defect).runScenario();
      return false;
    } catch (AssertionError violation) {
      return violation.getMessage().matches("(?s)(saved commit lost|corrupt pages served).*");
    }
  }
}
