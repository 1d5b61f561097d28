package io.sablewire.benchmarks.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.benchmarks.load.LatencySeries.Summary;
import io.sablewire.benchmarks.load.LatencySeries.Window;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class LatencySeriesTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void computesNearestRankPercentilesOfTheWindow() {
    LatencySeries series = new LatencySeries();
    for (int millis = 1; millis < 1000; millis++) {
      series.addSample(SECOND, millis * 1_000_000L);
    }
    series.addSample(2 * SECOND, LatencySeries.INFINITE);
    series.addSample(SECOND - 1, 0);
    series.addSample(3 * SECOND, 0);
    Window window = new Window(SECOND, 3 * SECOND);

    assertThat(series.summarize(window))
        .isEqualTo(new Summary(1000, 1, 500, 990, 999, Double.POSITIVE_INFINITY));
    assertThat(series.summarizeIntervals(window, Duration.ofSeconds(1)))
        .extracting(Summary::count)
        .containsExactly(999, 1);
    assertThat(series.countCompletions(new Window(SECOND + SECOND / 2, 3 * SECOND))).isEqualTo(500);
  }
}
