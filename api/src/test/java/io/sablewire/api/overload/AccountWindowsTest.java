package io.sablewire.api.overload;

import static io.sablewire.api.TestTickers.createTicker;
import static io.sablewire.api.overload.AccountWindows.MIN_WINDOW_WRITES;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.api.overload.AccountWindows.Admission;
import io.sablewire.api.overload.AccountWindows.Slot;
import io.sablewire.core.KnownBug;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;

/** The windows in front of a simulated first-in, first-out shard, in steps of one millisecond. */
class AccountWindowsTest {
  private record Write(String account, long zoneId, long submitMillis) {}

  private record Started(Slot<Write> slot, long startMillis) {}

  private final Deque<Started> shardQueue = new ArrayDeque<>();
  private long nowMillis;
  private final AccountWindows<Write> windows =
      new AccountWindows<>(createTicker(() -> MILLISECONDS.toNanos(nowMillis)));
  private long nextZoneId;
  private long maxCustomerMillis;
  private long floodSavedCount;

  @Test
  void keepsAnotherAccountFastBesideAFloodThatStillGetsTheCapacity() {
    submitWrite("customer", -1);
    submitFlood(14_000);
    simulateClosedLoop(10_000, 5, 30);
    assertThat(maxCustomerMillis).isLessThan(50);
    assertThat(floodSavedCount).isGreaterThan(295_000);
  }

  @Test
  void growsToTheRateOfADistantShard() {
    submitWrite("customer", -1);
    submitFlood(14_000);
    simulateClosedLoop(2000, 150, 30);
    floodSavedCount = 0;
    simulateClosedLoop(5000, 150, 30);
    assertThat(floodSavedCount).isGreaterThan(145_000);
  }

  @Test
  void growsAfterAFailoverToADistantPrimary() {
    submitWrite("customer", -1);
    submitFlood(14_000);
    simulateClosedLoop(2000, 25, 30);
    nowMillis += 1500;
    simulateClosedLoop(3000, 150, 30);
    floodSavedCount = 0;
    simulateClosedLoop(5000, 150, 30);
    assertThat(floodSavedCount).isGreaterThan(145_000);
  }

  /** Every write then waits behind the window, so the lowest recent latency rises with it. */
  @Test
  @KnownBug("account-window")
  void keepsAnotherAccountFastBesideAFloodThatLastsForMinutes() {
    submitWrite("customer", -1);
    submitFlood(14_000);
    simulateClosedLoop(120_000, 5, 30);

    assertThat(maxCustomerMillis).isLessThan(50);
  }

  @Test
  @KnownBug("account-window")
  void growsWhenTheLatencyRisesWithoutAStall() {
    submitWrite("customer", -1);
    submitFlood(14_000);
    simulateClosedLoop(2000, 25, 30);
    simulateClosedLoop(3000, 150, 30);
    floodSavedCount = 0;
    simulateClosedLoop(5000, 150, 30);

    assertThat(floodSavedCount).isGreaterThan(145_000);
  }

  /** Only a write that has left the queue is checked for its timeout of 15 s. */
  @Test
  @KnownBug("account-window")
  void releasesEveryQueuedWriteWithinTheRequestTimeout() {
    submitWrite("customer", -1);
    submitFlood(40_000);
    for (int second = 0; second < 15; second++) {
      submitFlood(1);
      simulateClosedLoop(1000, 5, 0);
    }

    assertThat(shardQueue.size()).isGreaterThan(40_000);
  }

  @Test
  void queuesNothingOfTheOnlyAccount() {
    submitFlood(14_000);
    assertThat(shardQueue).hasSize(14_000);
  }

  @Test
  void startsAnotherZoneAheadOfItsAccountsBurstAndBesideBlockedWrites() {
    submitWrite("customer", -1);
    for (int i = 0; i < 10_000; i++) {
      submitWrite("flood", 1);
    }
    submitWrite("flood", 2);
    assertThat(windows.startQueuedWrites()).isEmpty();
    nowMillis += 501;
    assertThat(windows.startQueuedWrites())
        .hasSize(MIN_WINDOW_WRITES)
        .map(slot -> slot.getWrite().zoneId())
        .startsWith(1L, 2L, 1L);
  }

  @Test
  void refusesOnlyTheWritesThatItWouldQueue() {
    submitWrite("customer", -1);
    submitFlood(MIN_WINDOW_WRITES);
    assertThat(windows.addWrite(createSlot("flood", 1), () -> false)).isEqualTo(Admission.REFUSED);
    assertThat(windows.addWrite(createSlot("other", 1), () -> false)).isEqualTo(Admission.STARTED);
  }

  /** Each saved write of the flood is followed by another. A customer writes every 50 ms. */
  private void simulateClosedLoop(int durationMillis, int latencyMillis, int writesPerMillisecond) {
    for (int step = 0; step < durationMillis; step++) {
      if (++nowMillis % 50 == 0) {
        submitWrite("customer", -1);
      }
      for (int i = 0;
          i < writesPerMillisecond
              && !shardQueue.isEmpty()
              && nowMillis - shardQueue.getFirst().startMillis() >= latencyMillis;
          i++) {
        finishWrite(shardQueue.removeFirst().slot());
      }
      windows.startQueuedWrites().forEach(slot -> shardQueue.add(new Started(slot, nowMillis)));
    }
  }

  private void finishWrite(Slot<Write> slot) {
    var _ = windows.finishWrite(slot, true);
    if (slot.getWrite().account().equals("flood")) {
      floodSavedCount++;
      submitFlood(1);
    } else {
      maxCustomerMillis = Math.max(maxCustomerMillis, nowMillis - slot.getWrite().submitMillis());
    }
  }

  private void submitFlood(int writeCount) {
    for (int i = 0; i < writeCount; i++) {
      submitWrite("flood", nextZoneId++);
    }
  }

  private void submitWrite(String account, long zoneId) {
    Slot<Write> slot = createSlot(account, zoneId);
    if (windows.addWrite(slot, () -> true) == Admission.STARTED) {
      shardQueue.add(new Started(slot, nowMillis));
    }
  }

  private Slot<Write> createSlot(String account, long zoneId) {
    return new Slot<>(new Write(account, zoneId, nowMillis), new Flow(account, zoneId));
  }
}
