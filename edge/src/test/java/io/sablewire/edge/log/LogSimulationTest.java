package io.sablewire.edge.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.edge.log.LogSimulation.PlantedBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code -Dsablewire.log.seeds=N} runs N times as many seeds. */
final class LogSimulationTest {
  private static final int SEED_FACTOR = Integer.getInteger("sablewire.log.seeds", 1);
  private static final int MAX_SEEDS_FOR_BUG = 20_000;

  @ParameterizedTest
  @CsvSource({"1, 50", "2, 300", "3, 2000", "5, 300"})
  void commitsOneEntryPerPositionAndRecovers(int memberCount, int seedCount) {
    long entryCount = 0;
    long lostDiskCount = 0;
    for (int seed = 0; seed < seedCount * SEED_FACTOR; seed++) {
      LogSimulation simulation = new LogSimulation(seed, memberCount, PlantedBug.NONE);
      simulation.run();
      entryCount += simulation.getMaxCommitPosition();
      lostDiskCount += simulation.getLostDiskCount();
    }
    assertThat(entryCount).isGreaterThan(100L * seedCount);
    assertThat(lostDiskCount).isGreaterThanOrEqualTo(memberCount == 1 ? 0 : seedCount);
  }

  @Test
  void staysSafeWhenAnOperatorConfirmsCurrentDisks() {
    for (int seed = 0; seed < 1000 * SEED_FACTOR; seed++) {
      new LogSimulation(seed, 3, PlantedBug.NONE, true).run();
    }
  }

  @Test
  void movesTheLeadershipToTheMemberThatProposes() {
    int misplacedCount = 0;
    for (int seed = 0; seed < 200; seed++) {
      LogSimulation simulation = new LogSimulation(seed, 3, PlantedBug.NONE);
      simulation.run();
      misplacedCount += simulation.isLeaderMisplaced() ? 1 : 0;
    }
    // Otherwise it would be about 60. A member whose disk was slow refuses for longer than a run.
    assertThat(misplacedCount).isLessThan(15);
  }

  @Test
  void repeatsARunFromItsSeed() {
    LogSimulation first = new LogSimulation(7, 3, PlantedBug.NONE);
    LogSimulation second = new LogSimulation(7, 3, PlantedBug.NONE);
    first.run();
    second.run();
    assertThat(second.getMaxCommitPosition()).isEqualTo(first.getMaxCommitPosition());
    assertThat(second.getLostDiskCount()).isEqualTo(first.getLostDiskCount());
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void findsAPlantedBug(PlantedBug bug) {
    assertThatThrownBy(
            () -> {
              for (int seed = 0; seed < MAX_SEEDS_FOR_BUG; seed++) {
                new LogSimulation(seed, 3, bug).run();
              }
            })
        .hasMessageMatching("(ONE_ENTRY_PER_POSITION|COMMIT_POSITION_RISES|START_IS_COMMITTED).*");
  }
}
