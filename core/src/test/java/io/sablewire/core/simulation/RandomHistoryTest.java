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

/** Targeted builds leave the bytes of a full rebuild, and no planner rule can be narrower. */
class RandomHistoryTest {
  private static final int HISTORY_COUNT = 500;
  private static final Simulation.Options OPTIONS =
      Simulation.Options.withFaults(Fault.UNRELIABLE_EVENTS);

  @Test
  void leavesTheBytesOfAFullRebuildAfterEveryBuild() {
    Multiset<String> counts = checkPlanner(BuildPlanner.TARGETED);
    assertThat(counts.count("accepted batch")).isGreaterThan(10 * HISTORY_COUNT);
    assertThat(counts).doesNotContain("Held", "Unverified", "rejected batch");
  }

  @Test
  void leavesThoseBytesInZonesThatDoNotFitABatch() {
    Multiset<String> counts =
        runHistories(Simulation.Options.withFaults(Fault.UNRELIABLE_EVENTS, Fault.LOW_LIMITS));
    assertThat(counts.elementSet())
        .contains(
            "Held", "Unverified", "catch-up round", "switch without a hold", "withheld owner");
  }

  /** Every rule but those that already have the narrowest scope. */
  static Stream<String> listNarrowableRules() {
    return ScopeMinimalityTest.listRules().stream()
        .filter(
            rule ->
                !Set.of(
                        "edit_records",
                        "description",
                        "soa_serial",
                        "notify_targets",
                        "dnssec",
                        "transfer_primaries",
                        "transfer_loaded")
                    .contains(rule));
  }

  @ParameterizedTest
  @MethodSource("listNarrowableRules")
  void failsWhenARuleIsOneScopeNarrower(String rule) {
    // Every build recomputes the domain key and compares the built zone ids with the database's,
    // so four rules change no byte.
    String expectedFailure =
        switch (rule) {
          case "create_zone", "update_status", HistoryGenerator.UNKNOWN_SETTING -> "ReportedScope";
          case "delete_zone" -> "PlannedScope";
          default -> "ExactBytes";
        };
    assertPlannerFails(narrowRule(rule), expectedFailure);
  }

  @Test
  void failsWhenAnEditLosesOneName() {
    assertPlannerFails(
        change -> {
          BuildScope scope = BuildPlanner.TARGETED.classifyChange(change);
          return new BuildScope(
              scope.kind(), ImmutableSet.copyOf(Iterables.skip(scope.names(), 1)));
        },
        "ExactBytes");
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

  private static void assertPlannerFails(BuildPlanner planner, String invariant) {
    assertThatThrownBy(() -> checkPlanner(planner)).hasMessageContaining(invariant);
  }

  /** Checks the bytes after every build of all histories, and then the scopes. */
  private static Multiset<String> checkPlanner(BuildPlanner planner) {
    Multiset<String> counts = runHistories(OPTIONS.withPlanner(planner));
    assertThat(counts.count("incomplete planned scope")).as("PlannedScope").isZero();
    assertThat(counts.count("undocumented reported scope")).as("ReportedScope").isZero();
    return counts;
  }

  private static Multiset<String> runHistories(Simulation.Options options) {
    Multiset<String> counts = HashMultiset.create();
    for (int seed = 0; seed < HISTORY_COUNT; seed++) {
      counts.addAll(Simulation.runSchedule(seed, options));
    }
    return counts;
  }
}
