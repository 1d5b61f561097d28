package io.sablewire.edge.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The windows of several peers on one simulated link, whose queue the frames would share. */
final class RequestWindowTest {
  private static final long STEP_NANOS = 100_000;
  private static final long DURATION_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long CONNECT_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final long HEARTBEAT_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private record Heartbeat(long delayNanos, long arrivalNanos) {}

  private record Slice(RequestWindow window, int length, long requestNanos, long arrivalNanos) {}

  @ParameterizedTest
  @CsvSource({
    "10, 1, 1",
    "10, 20, 10",
    "10, 250, 10",
    "100, 2, 10",
    "100, 80, 3",
    "500, 2, 10",
    "500, 250, 10",
    "200, 250, 1"
  })
  void fillsTheLinkAndKeepsItsQueueShort(
      int megabitsPerSecond, int roundTripMillis, int peerCount) {
    double nanosPerByte = 8000.0 / megabitsPerSecond;
    long roundTripNanos = Duration.ofMillis(roundTripMillis).toNanos();
    List<RequestWindow> windows = new ArrayList<>();
    Deque<Slice> slices = new ArrayDeque<>();
    List<Long> queueDelays = new ArrayList<>();
    Deque<Heartbeat> heartbeats = new ArrayDeque<>();
    long frameDelayNanos = 0;
    long linkFreeNanos = 0;
    long receivedBytes = 0;
    for (long now = 0; now < DURATION_NANOS; now += STEP_NANOS) {
      if (windows.size() < peerCount && now % CONNECT_INTERVAL_NANOS == 0) {
        windows.add(new RequestWindow(now));
        slices.add(
            new Slice(windows.getLast(), 0, now, Math.max(now, linkFreeNanos) + roundTripNanos));
      }
      if (now % HEARTBEAT_INTERVAL_NANOS == 0) {
        heartbeats.add(
            new Heartbeat(
                Math.max(0, linkFreeNanos - now),
                Math.max(now, linkFreeNanos) + roundTripNanos / 2));
      }
      while (!heartbeats.isEmpty() && heartbeats.element().arrivalNanos() <= now) {
        frameDelayNanos = heartbeats.remove().delayNanos();
      }
      while (!slices.isEmpty() && slices.element().arrivalNanos() <= now) {
        Slice slice = slices.remove();
        slice.window().recordReply(slice.length(), slice.requestNanos(), now, frameDelayNanos);
        receivedBytes += slice.length();
      }
      for (RequestWindow window : windows) {
        int length;
        while (window.isMeasured() && (length = window.getSliceLimit()) > 0) {
          window.recordRequest(length);
          linkFreeNanos = Math.max(now, linkFreeNanos) + (long) (length * nanosPerByte);
          slices.add(new Slice(window, length, now, linkFreeNanos + roundTripNanos));
        }
      }
      queueDelays.add(Math.max(0, linkFreeNanos - now));
    }

    queueDelays.sort(null);
    assertThat(receivedBytes * nanosPerByte / DURATION_NANOS).as("utilization").isGreaterThan(0.75);
    assertThat(Duration.ofNanos(queueDelays.get(queueDelays.size() * 99 / 100)))
        .as("the 99th percentile of the queueing delay")
        .isLessThan(Duration.ofMillis(100));
  }
}
