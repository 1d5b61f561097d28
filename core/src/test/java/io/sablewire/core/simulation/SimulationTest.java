package io.sablewire.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ascii;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.EdgeBatch;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs seeded fault schedules. {@code -Dsimulation.count=1000000} runs more, and {@code
 * -Dsimulation.seed=N -Dsimulation.count=1} replays one.
 */
class SimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulation.seed", 0);
  private static final long SCHEDULE_COUNT = Long.getLong("simulation.count", 3000);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEveryInvariantUnderRandomFaults(boolean prefersHandovers) {
    Multiset<String> counts = ConcurrentHashMultiset.create();
    Multiset<String> failures = ConcurrentHashMultiset.create();
    Map<String, AssertionError> examples = new ConcurrentSkipListMap<>();
    LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULE_COUNT)
        .parallel()
        .forEach(
            seed -> {
              try {
                Simulation.Options options = Simulation.Options.chooseFaults(seed);
                counts.addAll(
                    Simulation.runSchedule(
                        seed, prefersHandovers ? options.withHandovers() : options));
              } catch (AssertionError e) {
                String invariant = Ascii.truncate(e.getMessage().replaceAll("[0-9]", ""), 40, "");
                failures.add(invariant);
                examples.putIfAbsent(invariant, e);
              }
            });
    System.out.printf("schedules=%d situations=%s%n", SCHEDULE_COUNT, TreeMultiset.create(counts));
    examples.values().forEach(AssertionError::printStackTrace);
    assertThat(failures.entrySet()).isEmpty();
    if (SCHEDULE_COUNT >= 1000) {
      assertThat(counts.elementSet())
          .contains(
              "Lagging",
              "NeedsIsolation",
              "audit finding",
              "audit of a changing domain",
              "Held",
              "Unverified",
              "Announce",
              "Switch",
              "Discard",
              "Reconcile",
              "catch-up round",
              "changes read ahead",
              "switch of a held zone",
              "switch without a hold",
              "deposed primary",
              "failed barrier",
              "flagged failure",
              "flagged fork",
              "pipelined batch",
              "rejected batch",
              "retained zone",
              "withheld owner");
    }
  }

  @Test
  void detectsAGuardThatComparesOnlyVersions() {
    assertDetected(
        (current, batch) ->
            batch.state().sequence() == current.sequence() + 1
                && batch.state().version().number() > current.version().number());
  }

  @Test
  void detectsAGuardThatComparesOnlyCounters() {
    assertDetected(
        (current, batch) ->
            batch.state().sequence() == current.sequence() + 1
                && batch.state().version().number() >= current.version().number());
  }

  @ParameterizedTest
  @CsvSource({
    "TRUSTS_HIGHER_VERSION, RESTORES, NoInSyncAfterFork",
    "OMITS_UNCHANGED_NAMES, UNRELIABLE_EVENTS, ExactBytes",
    "TRUSTS_EVERY_EVENT, DEPOSED_PRIMARIES, OnlyReplicatedCommits",
    "TREATS_SCAN_AS_ONE_SNAPSHOT, INTERLEAVED_READS, ExactBytes"
  })
  void detectsAPlantedBug(Simulation.PlantedBug bug, Fault fault, String invariant) {
    assertDetected(Simulation.Options.withFaults(fault, Fault.LOW_LIMITS).withBug(bug), invariant);
  }

  private static void assertDetected(BiPredicate<DomainState, EdgeBatch> guard) {
    assertDetected(
        Simulation.Options.withFaults(Fault.FAILOVERS, Fault.UNRELIABLE_LOG).withGuard(guard),
        "ExactBytes|NoRedundantWrite");
  }

  private static void assertDetected(Simulation.Options options, String invariantPattern) {
    assertThatThrownBy(
            () -> LongStream.range(0, 3000).forEach(seed -> Simulation.runSchedule(seed, options)))
        .hasMessageMatching("(?s).*(" + invariantPattern + ").*");
  }
}
