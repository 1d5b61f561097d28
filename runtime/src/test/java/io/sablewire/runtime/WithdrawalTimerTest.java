package io.sablewire.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WithdrawalTimerTest {
  private static final Duration STOP_DELAY = Duration.ofSeconds(15);

  private long nowSecond;
  private final WithdrawalTimer timer =
      new WithdrawalTimer(
          new Ticker() {
            @Override
            public long read() {
              return Duration.ofSeconds(nowSecond).toNanos();
            }
          });

  @Test
  void hasNoDelayWithoutARecentSuccessfulCheck() {
    timer.recordCheck(false);
    assertThat(timer.getRemainingDelay(STOP_DELAY)).isZero();
    timer.recordCheck(true);
    nowSecond = 59;
    assertThat(timer.getRemainingDelay(STOP_DELAY)).isEqualTo(STOP_DELAY);
    nowSecond = 60;
    assertThat(timer.getRemainingDelay(STOP_DELAY)).isZero();
  }

  @Test
  void countsFromTheFirstFailedCheck() {
    timer.recordCheck(true);
    for (nowSecond = 1; nowSecond < 11; nowSecond++) {
      timer.recordCheck(false);
    }
    assertThat(timer.getRemainingDelay(STOP_DELAY)).hasSeconds(5);
    nowSecond = 20;
    assertThat(timer.getRemainingDelay(STOP_DELAY)).isZero();
  }
}
