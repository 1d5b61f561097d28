package io.sablewire.api.overload;

import static io.sablewire.api.TestTickers.createTicker;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Admission in front of a simulated first-in, first-out server, in steps of one millisecond. */
class OverloadTest {
  private static final Cost COST = new Cost(1, 1);

  private record Write(Flow flow, long submitNanos) {}

  private final Deque<Write> queue = new ArrayDeque<>();
  private final Multiset<String> refusals = HashMultiset.create();
  private long nowNanos;
  private long maxLatencyNanos;
  private int savedCount;
  private final AdmissionControl admission =
      new AdmissionControl(new Cost(150_000, 1 << 30), createTicker(() -> nowNanos));

  @Test
  void limitsBytesAndLeavesCapacityForOtherAccounts() {
    AdmissionControl admission =
        new AdmissionControl(new Cost(1_000_000, 1000), Ticker.systemTicker());
    Cost cost = new Cost(1, 10);
    int admittedCount = 0;
    while (admission.tryAcquire(new Flow("product", admittedCount), cost)) {
      admittedCount++;
    }
    assertThat(admittedCount).isEqualTo(50);
    assertThat(admission.tryAcquire(new Flow("customer", 0), cost)).isTrue();

    admission.release(new Flow("customer", 0), cost, System.nanoTime(), true);
    admission.release(new Flow("product", 0), cost, System.nanoTime(), true);
    assertThat(admission.tryAcquire(new Flow("product", 0), cost)).isTrue();
  }

  @Test
  void boundsTheDelayOfSustainedOverloadAndRefusesOnlyItsCause() {
    simulateLoad(15_000, 10, 4);
    maxLatencyNanos = 0;
    savedCount = 0;
    simulateLoad(10_000, 10, 4);
    assertThat(maxLatencyNanos).isLessThan(MILLISECONDS.toNanos(1000));
    assertThat(savedCount).isEqualTo(40_000);
    assertThat(refusals.elementSet()).containsExactly("product");

    simulateLoad(6000, 1, 4);
    refusals.clear();
    simulateLoad(1000, 10, 4);
    assertThat(refusals).isEmpty();
  }

  @Test
  void admitsAOneSecondBurstThatTakesFiveSecondsToCommit() {
    simulateLoad(1000, 10, 2);
    simulateLoad(6000, 0, 2);
    assertThat(refusals).isEmpty();
    assertThat(savedCount).isGreaterThan(10_000);
  }

  @Test
  void admitsTheQueuedWritesOfAFailover() {
    simulateLoad(2000, 5, 10);
    simulateLoad(4000, 5, 0);
    simulateLoad(6000, 5, 10);
    assertThat(refusals).isEmpty();
    assertThat(queue).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1200, 1800, 2500, 4000})
  void admitsTheBacklogOfAFailoverThatDrainsSlowly(int outageMs) {
    simulateLoad(2000, 10, 12);
    simulateLoad(outageMs, 10, 0);
    // The new primary has cold caches at first.
    simulateLoad(1500, 10, 8);
    simulateLoad(30_000, 10, 12);
    assertThat(refusals).isEmpty();
    assertThat(queue).isEmpty();
  }

  @Test
  void limitsAnOverloadThatBeginsWithAFailover() {
    simulateLoad(2000, 4, 5);
    simulateLoad(2000, 4, 0);
    simulateLoad(4000, 10, 4);
    assertThat(refusals.elementSet()).containsExactly("product");
  }

  @Test
  void limitsABacklogOfAFailoverThatDoesNotDrain() {
    simulateLoad(2000, 4, 5);
    simulateLoad(2000, 4, 0);
    simulateLoad(15_000, 4, 4);
    assertThat(refusals.elementSet()).containsExactly("product");
  }

  /** Rates are per millisecond. A customer adds one write every 50 ms. */
  private void simulateLoad(int durationMs, int productRate, int serviceRate) {
    for (int step = 0; step < durationMs; step++) {
      nowNanos += MILLISECONDS.toNanos(1);
      for (int i = 0; i < productRate; i++) {
        submitWrite(new Flow("product", step * productRate + i));
      }
      if (step % 50 == 0) {
        submitWrite(new Flow("customer", 0));
      }
      for (int i = 0; i < serviceRate && !queue.isEmpty(); i++) {
        Write write = queue.removeFirst();
        admission.release(write.flow(), COST, write.submitNanos(), true);
        maxLatencyNanos = Math.max(maxLatencyNanos, nowNanos - write.submitNanos());
        savedCount++;
      }
    }
  }

  private void submitWrite(Flow flow) {
    if (admission.tryAcquire(flow, COST)) {
      queue.addLast(new Write(flow, nowNanos));
    } else {
      refusals.add(flow.account());
    }
  }
}
