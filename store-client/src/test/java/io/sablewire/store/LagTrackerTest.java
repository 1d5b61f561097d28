package io.sablewire.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class LagTrackerTest {
  private long nowMillis;
  private final LagTracker tracker =
      new LagTracker(
          new Ticker() {
            @Override
            public long read() {
              return Duration.ofMillis(nowMillis).toNanos();
            }
          });

  @Test
  void measuresFromWhenTheNextPositionBecameKnown() {
    tracker.recordHead(10);
    nowMillis = 100;
    tracker.recordHead(20);
    nowMillis = 150;
    tracker.recordHead(15);
    assertThat(tracker.getLag(9)).hasMillis(150);
    assertThat(tracker.getLag(10)).hasMillis(50);
    assertThat(tracker.getLag(20)).isZero();
  }

  @Test
  void reportsEveryLagWithinTwoPercentAfterALongUptime() {
    int headPosition = 1_000_000;
    for (int position = 1; position <= headPosition; position++) {
      tracker.recordHead(position);
      nowMillis += 20;
    }

    for (int distance = 1; distance < headPosition; distance += distance / 10 + 1) {
      assertThat(tracker.getLag(headPosition - distance).toMillis())
          .isBetween(distance * 20L, distance * 20L * 102 / 100);
    }
  }

  @Test
  void keepsGrowingAfterOldSamplesAreDropped() {
    for (int position = 1; position <= 20_000; position++) {
      tracker.recordHead(position);
      nowMillis += 10;
    }
    assertThat(tracker.getLag(0)).hasMillis(200_000);
  }
}
