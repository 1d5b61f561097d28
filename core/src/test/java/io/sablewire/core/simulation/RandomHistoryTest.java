package io.sablewire.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.plan.BuildScope;
import io.sablewire.core.plan.ScopeKind;
import java.util.EnumSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Targeted builds leave the bytes of a full rebuild, and no planner rule can be narrower. */
class RandomHistoryTest {
  private static final int HISTORY_COUNT = 500;
  private static final Simulation.Options OPTIONS =
      Simulation.Options.withFaults(Fault.UNRELIABLE_EVENTS);

  @Test
  void leavesTheBytesOfAFullRebuildAfterEveryBuild() {
    Multiset<String> counts = runHistories(OPTIONS);
    assertThat(counts.count("accepted batch")).isGreaterThan(10 * HISTORY_COUNT);
    assertThat(counts).doesNotContain("sweep", "backlog", "rejected batch");
  }

  @Test
  void movesNamesOnlyForwardThroughSweepsAndBacklogs() {
    Multiset<String> counts =
        runHistories(Simulation.Options.withFaults(Fault.UNRELIABLE_EVENTS, Fault.LOW_LIMITS));
    assertThat(counts.elementSet())
        .contains("sweep", "extended sweep", "backlog", "withheld owner");
  }

  /**
   * The rules that the bytes depend on. The others are redundant by design: see {@link
   * ScopeMinimalityTest}.
   */
  static Stream<String> listNecessaryRules() {
    return ScopeMinimalityTest.listRules().stream()
        .filter(rule -> !ScopeMinimalityTest.RULES_WITHOUT_KEYS.contains(rule))
        .filter(rule -> !Set.of("edit_records", "create_zone", "delete_zone").contains(rule));
  }

  @ParameterizedTest
  @MethodSource("listNecessaryRules")
  void failsWhenARuleIsOneScopeNarrower(String rule) {
    assertBytesDiffer(narrowRule(rule));
  }

  @Test
  void failsWhenAnEditLosesOneName() {
    assertBytesDiffer(
        change -> {
          BuildScope scope = BuildPlanner.TARGETED.classifyChange(change);
          return new BuildScope(
              scope.kind(), ImmutableSet.copyOf(Iterables.skip(scope.names(), 1)));
        });
  }

  /** The second planning pass compares the built zone ids with the database's. */
  @ParameterizedTest
  @ValueSource(strings = {"create_zone", "delete_zone"})
  void buildsNewZonesAndPurgesDeletedOnesWhateverTheRule(String rule) {
    assertThat(runHistories(OPTIONS.withPlanner(narrowRule(rule)))).contains("accepted batch");
  }

  private static BuildPlanner narrowRule(String rule) {
    return change -> {
      BuildScope scope = BuildPlanner.TARGETED.classifyChange(change);
      return ScopeMinimalityTest.findRule(change).equals(rule)
          ? new BuildScope(
              new TreeSet<>(EnumSet.allOf(ScopeKind.class)).lower(scope.kind()), scope.names())
          : scope;
    };
  }

  private static void assertBytesDiffer(BuildPlanner planner) {
    assertThatThrownBy(() -> runHistories(OPTIONS.withPlanner(planner)))
        .hasMessageContaining("ExactBytes");
  }

  private static Multiset<String> runHistories(Simulation.Options options) {
    Multiset<String> counts = HashMultiset.create();
    for (int seed = 0; seed < HISTORY_COUNT; seed++) {
      counts.addAll(Simulation.runSchedule(seed, options));
    }
    return counts;
  }
}
