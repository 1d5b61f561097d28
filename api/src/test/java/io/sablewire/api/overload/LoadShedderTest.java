package io.sablewire.api.overload;

import static io.sablewire.api.TestTickers.createTicker;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LoadShedderTest {
  private final List<Runnable> tasks = new ArrayList<>();
  private long nowNanos;
  private final LoadShedder shedder = new LoadShedder(tasks::add, createTicker(() -> nowNanos));

  @Test
  void refusesNothingAfterOnePause() {
    assertThat(runIterations(1, 10_000)).isEmpty();
    assertThat(runIterations(10, 50)).isEmpty();
  }

  @Test
  void refusesOnlyTheHeavyAccountUntilTheLagEnds() {
    assertThat(runIterations(10, 600)).containsExactly("heavy");
    runIterations(1, 50);
    assertThat(runIterations(10, 50)).isEmpty();
  }

  /** Runs event loop iterations of 50 requests each, and returns the refused accounts. */
  private Set<String> runIterations(int iterationCount, long iterationMs) {
    Set<String> refused = new HashSet<>();
    for (int iteration = 0; iteration < iterationCount; iteration++) {
      for (int i = 0; i < 50; i++) {
        String account = i == 25 ? "light" : "heavy";
        if (shedder.shouldRefuse(account)) {
          refused.add(account);
        }
        nowNanos += MILLISECONDS.toNanos(iterationMs) / 50;
      }
      tasks.forEach(Runnable::run);
      tasks.clear();
    }
    return refused;
  }
}
