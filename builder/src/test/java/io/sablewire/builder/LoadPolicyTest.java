package io.sablewire.builder;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.build.BuildOutcome;
import io.sablewire.core.queue.GroupSelector;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LoadPolicyTest {
  private static final GroupSelector.Group QUIET_GROUP = new GroupSelector.Group(List.of(), true);

  private final AtomicLong nanos = new AtomicLong();

  @Test
  void leavesTheStandbysForAWhileAfterALaggingOrSlowRead() {
    StandbyPolicy policy = new StandbyPolicy(BuilderOptions.ReadSource.AUTO, nanos::get);
    assertThat(policy.readsStandby(new GroupSelector.Group(List.of(), false), false)).isFalse();
    assertThat(policy.readsStandby(QUIET_GROUP, true)).isFalse();
    policy.recordOutcomes(
        List.of(new BuildOutcome.Lagging(), new BuildOutcome.NeedsIsolation()), 0);
    assertThat(policy.readsStandby(QUIET_GROUP, false)).isTrue();

    policy.recordOutcomes(List.of(new BuildOutcome.Lagging()), 0);
    assertThat(policy.readsStandby(QUIET_GROUP, false)).isFalse();
    nanos.addAndGet(StandbyPolicy.SUSPENSION.toNanos());
    assertThat(policy.readsStandby(QUIET_GROUP, false)).isTrue();

    policy.recordOutcomes(List.of(), nanos.get() - 2 * StandbyPolicy.MAX_BUILD_TIME.toNanos());
    assertThat(policy.readsStandby(QUIET_GROUP, false)).isFalse();
  }

  @Test
  void delaysSingleEventsOnlyWhileHintsCoverThem() {
    long secondNanos = Duration.ofSeconds(1).toNanos();
    PollPacer pacer = new PollPacer(0);
    assertThat(pacer.computePause(1, 0, 0)).isZero();
    assertThat(pacer.computePause(1, 2, secondNanos)).isEqualTo(PollPacer.MAX_PAUSE);
    assertThat(pacer.computePause(1, 2, 2 * secondNanos)).isZero();
    assertThat(pacer.computePause(500, 2, 2 * secondNanos)).isEqualTo(PollPacer.MAX_PAUSE);
    assertThat(pacer.computePause(5000, 2, 2 * secondNanos)).isZero();
  }
}
