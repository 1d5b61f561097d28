package io.sablewire.failover.rules;

import static org.assertj.core.api.Assertions.assertThat;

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
            .map(seed -> new ShardSimulation(seed, Defect.NONE, true, false).runScenario())
            .sum();
    assertThat(promotionCount).isGreaterThan(2 * RUN_COUNT);
  }

  @Test
  void losesNoSavedCommitWhenOneDiskTakesBackBothEtcdAndTheRememberedRecord() {
    // These lost a commit through a reused update count or an unconfirmed history file.
    LongStream rareSeeds = LongStream.of(22_611, 29_103, 38_957, 43_292, 73_062, 81_201, 126_372);
    LongStream.concat(rareSeeds, LongStream.range(0, RUN_COUNT))
        .parallel()
        .forEach(seed -> new ShardSimulation(seed, Defect.NONE, true, true).runScenario());
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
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
