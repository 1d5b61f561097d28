package io.sablewire.edge.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CpuMeterTest {
  private long nowNanos;
  private long totalCpuNanos;
  private long queryCpuNanos;
  private final CpuMeter meter =
      new CpuMeter(
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          },
          () -> totalCpuNanos,
          () -> queryCpuNanos,
          4);

  private CpuMeter.Usage measureAfter(int millis, int totalCpuMillis, int queryCpuMillis) {
    nowNanos += Duration.ofMillis(millis).toNanos();
    totalCpuNanos += Duration.ofMillis(totalCpuMillis).toNanos();
    queryCpuNanos += Duration.ofMillis(queryCpuMillis).toNanos();
    return meter.measureUsage();
  }

  @Test
  void reportsTheLastPeriodAsAShareOfAllCores() {
    assertThat(measureAfter(100, 300, 200)).isEqualTo(new CpuMeter.Usage(75, 50));
    assertThat(measureAfter(10, 40, 0)).isEqualTo(new CpuMeter.Usage(75, 50));
    assertThat(measureAfter(90, 0, 0)).isEqualTo(new CpuMeter.Usage(10, 0));
    assertThat(measureAfter(100, 410, 400)).isEqualTo(new CpuMeter.Usage(100, 100));
  }
}
