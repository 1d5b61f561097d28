package io.sablewire.builder.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateControllerTest {
  private static final long MIN_KEYS_PER_SECOND = SweepRateLimit.MIN_RELAY_KEYS_PER_SECOND;
  private static final int BATCH_KEY_COUNT = 4096;
  private static final long REPORT_DELAY_NANOS = Duration.ofMillis(300).toNanos();

  private record Report(long arrivalNanos, Duration queueDelay) {}

  private final RateController controller = new RateController(40, MIN_KEYS_PER_SECOND, 0);

  /** Simulates one minute of a relay that applies {@code capacity} keys per second. */
  @ParameterizedTest
  @ValueSource(ints = {120_000, 300_000, 1_000_000})
  void usesMostOfTheCapacityWithAShortQueue(int capacity) {
    Deque<Report> reports = new ArrayDeque<>();
    Duration reportedDelay = Duration.ZERO;
    long idleNanos = 0;
    long keyCount = 0;
    for (long nowNanos = 0; nowNanos < Duration.ofMinutes(1).toNanos(); ) {
      Duration queueDelay = Duration.ofNanos(Math.max(0, idleNanos - nowNanos));
      assertThat(queueDelay).isLessThan(Duration.ofMillis(350));
      idleNanos = Math.max(idleNanos, nowNanos) + BATCH_KEY_COUNT * 1_000_000_000L / capacity;
      reports.add(new Report(nowNanos + REPORT_DELAY_NANOS, queueDelay));
      while (reports.element().arrivalNanos() <= nowNanos) {
        reportedDelay = reports.remove().queueDelay();
      }
      keyCount += BATCH_KEY_COUNT;
      nowNanos +=
          BATCH_KEY_COUNT
              * 1_000_000_000L
              / controller.recordKeys(BATCH_KEY_COUNT, (double) reportedDelay.toMillis(), nowNanos);
    }
    assertThat(keyCount / 60.0).isGreaterThan(0.7 * capacity);
  }

  @Test
  void keepsTheMinimumRateBesideAStalledRelay() {
    assertThat(controller.recordKeys(1, 60_000, RateController.PERIOD.toNanos()))
        .isEqualTo(MIN_KEYS_PER_SECOND);
  }

  @Test
  void restartsAtTheInitialRateAfterAnIdlePeriod() {
    long nowNanos = 0;
    long rate = 0;
    for (int i = 0; i < 20; i++) {
      nowNanos += RateController.PERIOD.toNanos();
      rate = controller.recordKeys(1_000_000, 0, nowNanos);
    }
    assertThat(rate).isGreaterThan(5 * MIN_KEYS_PER_SECOND);
    assertThat(controller.recordKeys(1, 0, nowNanos + Duration.ofHours(1).toNanos()))
        .isEqualTo(MIN_KEYS_PER_SECOND);
  }
}
