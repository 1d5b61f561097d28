package io.sablewire.edge.transfer;

import static io.sablewire.edge.transfer.SwarmSimulation.getCompletionSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.edge.transfer.SimulatedMachine.Hardware;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** All times are simulated. The region at 80 ms has only two relays whose parent is a root. */
final class SwarmSimulationTest {
  private static final long SEED = 1;
  private static final int NARROW_REGION = 2;
  private static final int[] ROOT_CHILD_COUNT_BY_REGION = {0, 28, 2, 9, 9};
  private static final Hardware ROOT = new Hardware(3, 400e6, 0.09, 0.03);

  private final SplittableRandom random = new SplittableRandom(SEED);

  /** One copy takes 6 s at a relay's upload limit, and 10 s on the starved relay's CPU. */
  @Test
  void completesTheDescendantsOfAStarvedRelayWithAllOthers() {
    Hardware starved = new Hardware(0.7, 100e6, 0.6, 0.05);
    SwarmSimulation simulation =
        distributeImage(
            400_000_000,
            74,
            (region, index) -> region == NARROW_REGION && index == 0 ? starved : drawHardware());

    List<SimulatedNode> relays = simulation.listRelays();
    assertThat(getCompletionSeconds(relays, 50)).isLessThan(11);
    assertThat(getCompletionSeconds(relays, 90)).isLessThan(13);
    assertThat(getCompletionSeconds(relays, 100)).isLessThan(19);
    assertThat(simulation.countCopies(simulation.nodes, node -> node.sentBytes))
        .isLessThan(1.02 * simulation.nodes.size());
    assertThat(simulation.countCopies(simulation.listRoots(), node -> node.sentBytes))
        .isLessThan(15);
    assertThat(relays.stream().mapToLong(node -> node.sentBytes).max().orElseThrow())
        .isLessThan(2 * simulation.file.sizeBytes());
    List<SimulatedNode> farRelays = relays.stream().filter(node -> node.region > 1).toList();
    assertThat(simulation.countCopies(farRelays, node -> node.bytesFromOtherRegions) / 3)
        .as("copies that enter a far region")
        .isLessThan(3);
  }

  /** One copy takes 16 s on a slow link. */
  @Test
  void fillsSlowLinksAndKeepsTheirQueuesShort() {
    Hardware slowLink = new Hardware(1, 12.5e6, 0, 0);
    SwarmSimulation simulation =
        distributeImage(200_000_000, 74, (_, index) -> index % 2 == 0 ? slowLink : drawHardware());

    List<SimulatedNode> relays = simulation.listRelays();
    assertThat(getCompletionSeconds(relays, 100)).isLessThan(24);
    List<Long> delays =
        relays.stream().flatMap(node -> node.frameDelaysNanos.stream()).sorted().toList();
    assertThat(Duration.ofNanos(delays.get(delays.size() * 99 / 100)))
        .as("the 99th percentile of the frames' delay")
        .isLessThan(Duration.ofMillis(100));
  }

  @Test
  void repeatsARunExactly() {
    BiFunction<Integer, Integer, Hardware> hardware = (_, _) -> new Hardware(1, 100e6, 0.1, 0.05);

    assertThat(listCompletionNanos(distributeImage(20_000_000, 12, hardware)))
        .isEqualTo(listCompletionNanos(distributeImage(20_000_000, 12, hardware)));
  }

  private static List<Long> listCompletionNanos(SwarmSimulation simulation) {
    return simulation.nodes.stream().map(node -> node.completionNanos).toList();
  }

  private Hardware drawHardware() {
    return new Hardware(
        random.nextDouble(0.7, 1.3), random.nextDouble(80e6, 160e6), random.nextDouble(0.2), 0.05);
  }

  /** {@code hardware} takes a relay's region, and its index there. */
  private static SwarmSimulation distributeImage(
      long sizeBytes, int relaysPerRegion, BiFunction<Integer, Integer, Hardware> hardware) {
    SwarmSimulation simulation = new SwarmSimulation(SEED, sizeBytes, Duration.ofMillis(2), ROOT);
    for (int region = 1; region < ROOT_CHILD_COUNT_BY_REGION.length; region++) {
      for (int index = 0; index < relaysPerRegion; index++) {
        simulation.addRelay(
            region,
            simulation.nodes.size(),
            index < ROOT_CHILD_COUNT_BY_REGION[region],
            hardware.apply(region, index));
      }
    }
    simulation.distributeImage();
    return simulation;
  }
}
