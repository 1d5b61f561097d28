package io.sablewire.builder;

import io.sablewire.builder.BuilderOptions.ReadSource;
import io.sablewire.core.build.BuildOutcome;
import io.sablewire.core.queue.BuildTask;
import io.sablewire.core.queue.GroupSelector;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/** Decides which groups of one shard read a standby. See journal/builder-throughput.md. */
final class StandbyPolicy {
  static final Duration SUSPENSION = Duration.ofSeconds(5);
  static final Duration MAX_BUILD_TIME = Duration.ofMillis(250);

  private final ReadSource source;
  private final LongSupplier nanoClock;
  private volatile long resumeAtNanos;

  StandbyPolicy(ReadSource source, LongSupplier nanoClock) {
    this.source = source;
    this.nanoClock = nanoClock;
    resumeAtNanos = nanoClock.getAsLong();
  }

  boolean readsStandby(GroupSelector.Group group, boolean hasFartherStandby) {
    return switch (source) {
      case PRIMARY -> false;
      case STANDBY -> group.tasks().stream().noneMatch(BuildTask::needsPrimary);
      case AUTO ->
          group.suitsStandby() && !hasFartherStandby && nanoClock.getAsLong() - resumeAtNanos >= 0;
    };
  }

  /** Suspends automatic standby reads after one that was slow or mostly lagged. */
  void recordOutcomes(List<BuildOutcome> outcomes, long startNanos) {
    long laggingCount = outcomes.stream().filter(BuildOutcome.Lagging.class::isInstance).count();
    if (2 * laggingCount > outcomes.size()
        || nanoClock.getAsLong() - startNanos > MAX_BUILD_TIME.toNanos()) {
      suspendReads();
    }
  }

  void suspendReads() {
    resumeAtNanos = nanoClock.getAsLong() + SUSPENSION.toNanos();
  }
}
