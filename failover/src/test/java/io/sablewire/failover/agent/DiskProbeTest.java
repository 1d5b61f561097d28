package io.sablewire.failover.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DiskProbeTest {
  private final AwakeClock clock = new AwakeClock();
  private final DiskProbe probe = new DiskProbe(Path.of("unused"), clock);

  @Test
  void isDegradedOnlyAfterSustainedSlowFlushes() {
    recordProbes(4, 1);
    assertThat(probe.isFast()).isTrue();
    recordProbes(3, 150);
    assertThat(probe.isDegraded()).isFalse();
    assertThat(probe.isFast()).isFalse();
    recordProbes(2, 150);
    assertThat(probe.isDegraded()).isTrue();
    recordProbes(1, 1);
    assertThat(probe.isDegraded()).isFalse();
  }

  @Test
  void isNeitherFastNorDegradedOnABusyDisk() {
    recordProbes(20, 60);
    assertThat(probe.isDegraded()).isFalse();
    assertThat(probe.isFast()).isFalse();
  }

  @Test
  void isDegradedAtOnceWhenNearlyFull() {
    recordProbes(4, 1);
    probe.recordProbe(Duration.ofMillis(1), 1 << 20);
    assertThat(probe.isDegraded()).isTrue();
    assertThat(probe.isFast()).isFalse();
  }

  private void recordProbes(int count, int latencyMillis) {
    for (int index = 0; index < count; index++) {
      clock.advanceTime(Duration.ofMillis(400));
      probe.recordProbe(Duration.ofMillis(latencyMillis), 1L << 30);
    }
  }
}
