package io.sablewire.edge.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SendWindowTest {
  private static final int FRAME_BYTES = 50_000;

  /** Simulates 30 s with unlimited frames to send, with a report every 100 ms. */
  @ParameterizedTest
  @CsvSource({"1250, 4", "1250, 250", "12500, 20", "12500, 250"})
  void fillsALinkWithAShortQueue(int bytesPerMilli, int roundTripMillis) {
    SendWindow window = new SendWindow(Duration.ofMillis(roundTripMillis));
    Deque<Long> acknowledgeMillis = new ArrayDeque<>();
    long sentCount = 0;
    long idleMillis = 0;
    for (long nowMillis = 0; nowMillis < 30_000; nowMillis++) {
      while (window.hasRoom(true)) {
        window.recordFrame(++sentCount, FRAME_BYTES);
        idleMillis = Math.max(idleMillis, nowMillis) + FRAME_BYTES / bytesPerMilli;
        acknowledgeMillis.add(idleMillis + roundTripMillis);
      }
      assertThat(idleMillis - nowMillis).isLessThan(500);
      while (!acknowledgeMillis.isEmpty() && acknowledgeMillis.element() <= nowMillis) {
        acknowledgeMillis.remove();
      }
      if (nowMillis % 100 == 0) {
        long position = sentCount - acknowledgeMillis.size();
        window.recordReport(position, position, Duration.ofMillis(nowMillis).toNanos());
      }
    }
    assertThat(sentCount * FRAME_BYTES).isGreaterThan(25_000L * bytesPerMilli);
  }

  @Test
  void reopensAfterTheChildAppliedFramesThatWereInFlight() {
    SendWindow window = new SendWindow(Duration.ZERO);
    long position = 0;
    while (window.hasRoom(true)) {
      window.recordFrame(++position, FRAME_BYTES);
    }
    window.recordReport(0, position + 10, 0);
    window.recordReport(position, position + 10, 1);
    assertThat(window.hasRoom(true)).isTrue();
  }

  @Test
  void boundsWhatAChildHasReceivedAndNotApplied() {
    SendWindow window = new SendWindow(Duration.ZERO);
    long position = 0;
    while (window.hasRoom(false)) {
      window.recordFrame(++position, FRAME_BYTES);
      window.recordReport(position, 0, position);
    }
    assertThat(position).isEqualTo(Math.ceilDiv(SendWindow.MAX_UNAPPLIED_BYTES, FRAME_BYTES));
    window.recordReport(position, 1, position + 1);
    assertThat(window.hasRoom(false)).isTrue();
  }
}
