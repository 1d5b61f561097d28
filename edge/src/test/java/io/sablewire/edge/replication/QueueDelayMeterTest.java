package io.sablewire.edge.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class QueueDelayMeterTest {
  private static final long SECOND = 1_000_000_000L;

  @Test
  void ignoresClockOffsetAndDriftButNotQueueing() {
    QueueDelayMeter meter = new QueueDelayMeter();
    long sendNanos = -500 * SECOND;
    long receiveNanos = 0;
    for (int i = 0; i < 100_000; i++) {
      sendNanos += SECOND;
      receiveNanos += SECOND + 100_000;
      assertThat(meter.measureDelay(sendNanos, receiveNanos)).isZero();
    }
    assertThat(meter.measureDelay(sendNanos + SECOND, receiveNanos + 3 * SECOND)).hasMillis(1997);
  }
}
