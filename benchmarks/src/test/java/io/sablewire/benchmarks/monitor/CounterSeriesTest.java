package io.sablewire.benchmarks.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.benchmarks.load.LatencySeries.Window;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class CounterSeriesTest {
  private final CounterSeries series = new CounterSeries();

  @Test
  void interpolatesBetweenSamplesAndIgnoresRestarts() {
    addSamples(100, 110, 0, 30);
    assertThat(series.getIncrease("key", new Window(5, 25))).isEqualTo(5 + 15);
    assertThat(series.getIncrease("key", new Window(-100, 100))).isEqualTo(40);
  }

  @Test
  void findsThePeriodInWhichTheCounterRose() {
    addSamples(7, 7, 7, 7, 8, 8, 8, 9, 9, 9, 9);
    assertThat(series.findActivity("key", new Window(0, 200))).contains(new Window(30, 70));
    assertThat(series.findActivity("key", new Window(71, 200))).isEmpty();
  }

  @Test
  void countsLateKeyFromZero() {
    addSamples(1, 2);
    series.addSample(20, Map.of("late", 5.0));
    assertThat(series.getIncrease("late", new Window(0, 20))).isEqualTo(5);
  }

  private void addSamples(double... values) {
    for (int i = 0; i < values.length; i++) {
      series.addSample(10L * i, Map.of("key", values[i]));
    }
  }
}
