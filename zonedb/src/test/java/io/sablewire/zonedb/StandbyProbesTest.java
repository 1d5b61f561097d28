package io.sablewire.zonedb;

import static io.sablewire.zonedb.StandbyProbes.NO_POSITION;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StandbyProbesTest {
  /** Answers with each position in turn, and then no more. */
  private static final class FakeServer implements StandbyProbes.Target {
    final Deque<Long> positions;

    FakeServer(Long... positions) {
      this.positions = new ArrayDeque<>(List.of(positions));
    }

    @Override
    public CompletableFuture<Long> requestProbe() {
      return positions.isEmpty()
          ? new CompletableFuture<>()
          : CompletableFuture.completedFuture(positions.remove());
    }
  }

  @Test
  void waitsForNoDistantStandbyOnceAnotherHasFlushedTheCommit() {
    FakeServer near = new FakeServer(98L, 99L, 100L, 101L);

    StandbyProbes.awaitProbes(
        new FakeServer(100L), List.of(new FakeServer(), near), Duration.ofDays(1));

    assertThat(near.positions).containsExactly(101L);
  }

  @Test
  void pausesBetweenTheProbesOfAStandbyThatStaysBehind() {
    FakeServer behind = new FakeServer(Collections.nCopies(500, 99L).toArray(Long[]::new));

    StandbyProbes.awaitProbes(
        new FakeServer(100L), List.of(new FakeServer(), behind), Duration.ofMillis(200));

    assertThat(behind.positions).hasSizeGreaterThan(390);
  }

  @ParameterizedTest
  @CsvSource({"100, 99", "100, " + NO_POSITION, NO_POSITION + ", 100"})
  void waitsForADistantStandbyThatMayHoldTheOnlyCopy(long primaryPosition, long nearPosition) {
    Duration timeout = Duration.ofMillis(200);
    long startNanos = System.nanoTime();

    StandbyProbes.awaitProbes(
        new FakeServer(primaryPosition),
        List.of(new FakeServer(), new FakeServer(nearPosition)),
        timeout);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(timeout);
  }
}
