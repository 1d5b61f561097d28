package io.sablewire.edge.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CpuMeterTest {
  private long nowNanos;
  private long queryCpuNanos;
  private final CpuMeter meter =
      new CpuMeter(
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          },
          () -> queryCpuNanos,
          4);

  private double measureAfter(int millis, int queryCpuMillis) {
    nowNanos += Duration.ofMillis(millis).toNanos();
    queryCpuNanos += Duration.ofMillis(queryCpuMillis).toNanos();
    return meter.measureRatio();
  }

  @Test
  void reportsTheLastPeriodAsAShareOfAllCores() {
    assertThat(measureAfter(100, 200)).isEqualTo(0.5);
    assertThat(measureAfter(10, 0)).isEqualTo(0.5);
    assertThat(measureAfter(90, 0)).isEqualTo(0.0);
    assertThat(measureAfter(100, 410)).isEqualTo(1.0);
  }
}
