package io.sablewire.edge.bound;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.edge.bound.FleetSimulation.Bug;
import io.sablewire.edge.bound.FleetSimulation.Disk;
import io.sablewire.edge.bound.FleetSimulation.Relay;
import io.sablewire.store.proto.StoreRpc.AppliedPosition;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class FleetSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("sablewire.fleetSeeds", 500);
  private static final int MAX_BUG_SEED_COUNT = 20_000;
  private static final int FAULT_COUNT = 40;
  private static final Duration SETTLING_TIME = Duration.ofSeconds(10);

  @Test
  void neverMovesBackAndRecoversFromRandomFaults() {
    long startCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      FleetSimulation fleet = runRandomFaults(seed, Bug.NONE);
      fleet.runFor(SETTLING_TIME.multipliedBy(3));
      assertThat(fleet.relays).as("seed=%d", seed).allMatch(relay -> relay.isServing);
      startCount += fleet.startsWithoutBarrier;
    }
    System.out.printf("seeds=%d startsWithoutBarrier=%d%n", SEED_COUNT, startCount);
    assertThat(startCount).isGreaterThan(SEED_COUNT);
  }

  @ParameterizedTest
  @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
  void findsPlantedBug(Bug bug) {
    assertThatThrownBy(
            () -> {
              for (int seed = 0; seed < MAX_BUG_SEED_COUNT; seed++) {
                runRandomFaults(seed, bug);
              }
            })
        .isInstanceOf(FleetSimulation.RegressionException.class)
        .satisfies(failure -> System.out.println(bug + ": " + failure.getMessage()));
  }

  private static FleetSimulation runRandomFaults(int seed, Bug bug) {
    FleetSimulation fleet = new FleetSimulation(seed, 3 + seed % 5, bug);
    fleet.runRandomFaults(FAULT_COUNT);
    return fleet;
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 8})
  void servesThroughARollingRebootWithEmptyDisks(int relayCount) {
    FleetSimulation fleet = createFleetWithoutOrigin(relayCount);
    for (Relay relay : fleet.relays) {
      relay.stop(true, Disk.EMPTY);
      fleet.runFor(Duration.ofMinutes(4));
      relay.start();
      fleet.runFor(SETTLING_TIME);
      assertThat(fleet.relays).allMatch(other -> other.isServing);
    }
  }

  @Test
  void servesAfterAllProcessesRestartAtOnceWithOneCurrentDisk() {
    FleetSimulation fleet = createFleetWithoutOrigin(5);
    fleet.relays.forEach(relay -> relay.stop(false, relay.index == 3 ? Disk.CURRENT : Disk.EMPTY));
    fleet.relays.forEach(Relay::start);
    fleet.runFor(SETTLING_TIME);

    assertThat(fleet.relays).allMatch(relay -> relay.isServing);
  }

  /** Nothing distinguishes this from a fleet whose disks are all old. */
  @Test
  void waitsAfterAllMachinesRebootAtOnce() {
    FleetSimulation fleet = createFleetWithoutOrigin(5);
    fleet.relays.forEach(relay -> relay.stop(true, Disk.CURRENT));
    fleet.relays.forEach(Relay::start);
    fleet.runFor(Duration.ofMinutes(10));

    assertThat(fleet.relays).noneMatch(relay -> relay.isServing);
  }

  @Test
  void needsNoWitnessWhileTheOriginIsReachable() {
    FleetSimulation fleet = new FleetSimulation(1, 3, Bug.NONE);
    fleet.runFor(SETTLING_TIME);
    fleet.relays.forEach(relay -> relay.stop(false, Disk.EMPTY));
    fleet.relays.getFirst().start();
    fleet.runFor(SETTLING_TIME);

    assertThat(fleet.relays.getFirst().isServing).isTrue();
  }

  @Test
  void appliesChangesOnceTheLeasesOfLostWitnessesHaveExpired() {
    FleetSimulation fleet = createFleetWithoutOrigin(3);
    Relay survivor = fleet.relays.getFirst();
    fleet.relays.stream().skip(1).forEach(relay -> relay.stop(true, Disk.CURRENT));
    fleet.runFor(SETTLING_TIME);
    AppliedPosition published = survivor.applied;
    fleet.setOriginReachable(true);
    fleet.runFor(Duration.ofMinutes(4));
    assertThat(survivor.applied).isEqualTo(published);

    fleet.runFor(Duration.ofMinutes(2));
    assertThat(survivor.applied.getPosition()).isGreaterThan(published.getPosition());
  }

  private static FleetSimulation createFleetWithoutOrigin(int relayCount) {
    FleetSimulation fleet = new FleetSimulation(1, relayCount, Bug.NONE);
    fleet.runFor(SETTLING_TIME);
    fleet.setOriginReachable(false);
    fleet.runFor(SETTLING_TIME);
    return fleet;
  }
}
