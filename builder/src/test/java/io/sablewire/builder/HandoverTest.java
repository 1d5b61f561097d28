package io.sablewire.builder;

import static io.sablewire.builder.Availability.AVAILABLE;
import static io.sablewire.builder.Availability.STALLED;
import static io.sablewire.builder.Availability.SUSPECT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.model.Partitions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandoverTest {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

  private final SimulatedGroup group = new SimulatedGroup();

  @Test
  void movesThePartitionsOfAStalledBuilderAndReturnsItsShare() {
    rebalanceGroup(AVAILABLE, AVAILABLE);
    rebalanceGroup(STALLED, AVAILABLE);
    assertThat(group.getPartitions("first")).isEmpty();
    rebalanceGroup(SUSPECT, AVAILABLE);
    assertThat(group.getPartitions("first")).isEmpty();
    rebalanceGroup(AVAILABLE, AVAILABLE);
    assertThat(group.getPartitions("first")).hasSize(8);
  }

  @Test
  void movesOnlyThePartitionsOfTheUnreachableShard() {
    rebalanceGroup(AVAILABLE, AVAILABLE);
    group.rebalance(
        Map.of(
            "first", createStatus(STALLED, AVAILABLE), "second", createStatus(AVAILABLE, STALLED)));
    assertThat(group.getPartitions("first")).hasSize(8).allMatch(partition -> partition % 2 == 1);
  }

  @Test
  void movesNothingInAnOutageThatBuildersSeeAtDifferentTimes() {
    rebalanceGroup(AVAILABLE, AVAILABLE);
    List<Integer> expected = group.getPartitions("first");
    ProgressTracker first = new ProgressTracker(0);
    ProgressTracker second = new ProgressTracker(0);
    int stalledCount = 0;
    for (int millis = 0; millis < 12_000; millis += (int) CHECK_INTERVAL.toMillis()) {
      long nowNanos = Duration.ofMillis(millis).toNanos();
      if (millis < 1000 || millis > 5000) {
        first.recordSuccess(nowNanos);
      }
      if (millis < 1500 || millis > 6500) {
        second.recordSuccess(nowNanos);
      }
      Availability availability = first.updateAvailability(true, nowNanos);
      stalledCount += availability == STALLED ? 1 : 0;
      rebalanceGroup(availability, second.updateAvailability(true, nowNanos));
      assertThat(group.getPartitions("first")).as("millis=%d", millis).isEqualTo(expected);
    }
    assertThat(stalledCount).isPositive();
  }

  @Test
  void stallsOnlyAfterAnUnansweredProbe() {
    ProgressTracker tracker = new ProgressTracker(0);
    long nowNanos = Duration.ofMinutes(1).toNanos();
    assertThat(tracker.updateAvailability(false, nowNanos)).isEqualTo(AVAILABLE);
    assertThat(tracker.needsProbe()).isFalse();

    nowNanos *= 2;
    assertThat(tracker.updateAvailability(true, nowNanos)).isEqualTo(AVAILABLE);
    assertThat(tracker.needsProbe()).isTrue();

    nowNanos += ProgressTracker.STALL_TIMEOUT.toNanos();
    assertThat(tracker.updateAvailability(false, nowNanos)).isEqualTo(STALLED);
    assertThat(tracker.needsProbe()).isTrue();
  }

  @Test
  void requestsARebalanceForEveryChangeExceptToSuspect() {
    MemberStatus available = createStatus(AVAILABLE, AVAILABLE);
    assertThat(available.needsRebalance(available)).isFalse();
    assertThat(createStatus(AVAILABLE, SUSPECT).needsRebalance(available)).isFalse();
    assertThat(createStatus(AVAILABLE, STALLED).needsRebalance(available)).isTrue();
    assertThat(available.needsRebalance(createStatus(SUSPECT, AVAILABLE))).isTrue();
    assertThat(available.needsRebalance(SimulatedGroup.createStatus(1, available.availability())))
        .isTrue();
  }

  private void rebalanceGroup(Availability first, Availability second) {
    group.rebalance(
        Map.of("first", createStatus(first, first), "second", createStatus(second, second)));
  }

  private static MemberStatus createStatus(Availability evenShard, Availability oddShard) {
    return SimulatedGroup.createStatus(
        SlowStart.SHARE_COUNT,
        IntStream.range(0, Partitions.COUNT)
            .mapToObj(partition -> partition % 2 == 0 ? evenShard : oddShard)
            .toList());
  }
}
