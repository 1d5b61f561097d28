package io.sablewire.api.overload;

import static io.sablewire.api.TestTickers.createTicker;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** The limiter in front of simulated first-in, first-out builders, in steps of 50 ms. */
class BacklogLimiterTest {
  private static final int STEPS_PER_SECOND = 20;

  private final Deque<BacklogLimiter.Group> groups = new ArrayDeque<>();
  private final Multiset<String> refusals = HashMultiset.create();
  private long nowNanos;
  private long maxDelayNanos;
  private long appliedCount;
  private int batchSteps = 1;
  private final BacklogLimiter limiter = new BacklogLimiter(createTicker(() -> nowNanos));

  @Test
  void boundsTheDelayAndRefusesOnlyTheAccountThatCausesIt() {
    simulateLoad(60, 20_000, 5000, _ -> "product");
    assertThat(maxDelayNanos).isLessThan(MILLISECONDS.toNanos(8000));
    assertThat(appliedCount).isGreaterThan(59 * 5000);
    assertThat(refusals.elementSet()).containsExactly("product");

    simulateLoad(5, 1000, 5000, _ -> "product");
    refusals.clear();
    simulateLoad(5, 4000, 5000, _ -> "product");
    assertThat(refusals).isEmpty();
  }

  @Test
  void boundsTheDelayThatManyEqualAccountsCause() {
    simulateLoad(120, 10_000, 5000, index -> "account-" + index % 100);
    assertThat(maxDelayNanos).isLessThan(MILLISECONDS.toNanos(10_000));
    assertThat(refusals).doesNotContain("customer");
  }

  @Test
  void boundsTheDelayOfBuildersThatApplyLargeBatches() {
    batchSteps = 3 * STEPS_PER_SECOND;
    simulateLoad(60, 20_000, 5000, _ -> "product");
    maxDelayNanos = 0;
    simulateLoad(60, 20_000, 5000, _ -> "product");
    assertThat(maxDelayNanos).isLessThan(MILLISECONDS.toNanos(10_000));
  }

  @Test
  void boundsTheDelayOfASuddenLoadOfManyTimesTheCapacity() {
    simulateLoad(5, 100, 5000, _ -> "product");
    simulateLoad(30, 60_000, 5000, _ -> "product");
    assertThat(maxDelayNanos).isLessThan(MILLISECONDS.toNanos(10_000));
    assertThat(refusals.elementSet()).containsExactly("product");
  }

  @Test
  void admitsTheBacklogOfAFailoverAfterLateGroups() {
    batchSteps = STEPS_PER_SECOND / 2;
    simulateLoad(20, 10_000, 20_000, _ -> "product");
    simulateLoad(6, 10_000, 0, _ -> "product");
    assertThat(refusals).isEmpty();
  }

  @Test
  void admitsTwentyBurstsAtOnce() {
    simulateLoad(1, 200_000, 50_000, _ -> "product");
    simulateLoad(5, 1000, 50_000, _ -> "product");
    assertThat(refusals).isEmpty();
  }

  @Test
  void admitsWritesWhileNoBuilderRuns() {
    simulateLoad(5, 10_000, 20_000, _ -> "product");
    simulateLoad(25, 10_000, 0, _ -> "product");
    assertThat(refusals).isEmpty();
    // The last changes of a heavy account join a later sample.
    simulateLoad(2, 0, 0, _ -> "product");
    groups.forEach(group -> limiter.releaseGroup(group, false));
    assertThat(limiter.getWeight()).isZero();
  }

  @Test
  void admitsTheBacklogOfAFailover() {
    simulateLoad(5, 10_000, 20_000, _ -> "product");
    simulateLoad(3, 10_000, 0, _ -> "product");
    simulateLoad(10, 10_000, 20_000, _ -> "product");
    assertThat(refusals).isEmpty();
  }

  /** Fair builders apply the customer's changes at once, and 10 large ones in each step. */
  @Test
  void refusesFewLargeEditsAlthoughEveryLatencySampleIsFast() {
    long buildBudget = 0;
    for (int step = 0; step < 60 * STEPS_PER_SECOND; step++) {
      nowNanos += MILLISECONDS.toNanos(1000 / STEPS_PER_SECOND);
      for (int index = 0; index < 100; index++) {
        submitWrite("large", 940, false);
      }
      submitWrite("customer", 1, true);
      limiter.releaseGroup(groups.removeLast(), true);
      buildBudget += 10 * 940;
      while (!groups.isEmpty() && groups.getFirst().weights().size() <= buildBudget) {
        BacklogLimiter.Group group = groups.removeFirst();
        buildBudget -= group.weights().size();
        appliedCount += group.weights().size();
        maxDelayNanos = Math.max(maxDelayNanos, nowNanos - group.savedNanos());
        limiter.releaseGroup(group, true);
      }
    }
    assertThat(refusals.elementSet()).containsExactly("large");
    assertThat(maxDelayNanos).isLessThan(MILLISECONDS.toNanos(10_000));
    assertThat(appliedCount).isGreaterThan(58L * STEPS_PER_SECOND * 10 * 940);
  }

  /** Rates are per second. A customer adds one write in each step. */
  private void simulateLoad(
      int seconds, int offeredRate, int buildRate, IntFunction<String> accounts) {
    long buildBudget = 0;
    for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
      nowNanos += MILLISECONDS.toNanos(1000 / STEPS_PER_SECOND);
      for (int index = 0; index < offeredRate / STEPS_PER_SECOND; index++) {
        submitWrite(accounts.apply(index), 1, false);
      }
      submitWrite("customer", 1, true);
      buildBudget += step % batchSteps == 0 ? batchSteps * buildRate / STEPS_PER_SECOND : 0;
      while (!groups.isEmpty() && groups.getFirst().weights().size() <= buildBudget) {
        BacklogLimiter.Group group = groups.removeFirst();
        buildBudget -= group.weights().size();
        appliedCount += group.weights().size();
        maxDelayNanos = Math.max(maxDelayNanos, nowNanos - group.savedNanos());
        limiter.releaseGroup(group, true);
      }
    }
  }

  private void submitWrite(String account, int weight, boolean isSampled) {
    if (limiter.isAdmitted(account)) {
      BacklogLimiter.Group group = limiter.recordSaved(account, weight, isSampled);
      if (group != null) {
        groups.addLast(group);
      }
    } else {
      refusals.add(account);
    }
  }
}
