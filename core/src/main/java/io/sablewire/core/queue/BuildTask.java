package io.sablewire.core.queue;

import com.google.common.collect.Maps;
import io.sablewire.core.build.BatchBuilder;
import io.sablewire.core.build.BuildRequest;
import io.sablewire.core.plan.BuildScope;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A started build. The worker must pass it to {@link WorkQueue#completeBuild} or {@link
 * WorkQueue#retryBuild}.
 */
public final class BuildTask {
  final QueueEntry entry;
  final Work work;
  private final BuildRequest request;
  private final Attempt.ReadMode readMode;
  private final @Nullable String failureToRecord;

  BuildTask(QueueEntry entry, Work work) {
    this.entry = entry;
    this.work = work;
    // A repair or a step has no event version by which a standby's lag would show.
    this.readMode =
        work.results.isEmpty() ? entry.attempt.readMode() : Attempt.ReadMode.STORE_THEN_PRIMARY;
    this.failureToRecord = entry.attempt.failureToRecord();
    this.request =
        new BuildRequest(
            entry.domain,
            work.eventVersion,
            work.eventToken,
            guessStoredVersion(),
            selectExpectedScopes(),
            Map.copyOf(work.repairScopes),
            Map.copyOf(work.steps),
            entry.unconfirmed.stream().map(QueueEntry.Unconfirmed::batch).toList(),
            entry.scanFailure,
            entry.attempt.mode());
  }

  /** A busy domain's builds run ahead of its events, whose names are then not worth reading. */
  private Map<Long, BuildScope> selectExpectedScopes() {
    long unbuiltCount = work.eventVersion - entry.builtVersion;
    return Map.copyOf(
        entry.builtVersion > 0 && 2 * unbuiltCount < work.eventCount
            ? Maps.transformValues(work.expectedScopes, scope -> BuildScope.of(scope.kind()))
            : work.expectedScopes);
  }

  private OptionalLong guessStoredVersion() {
    if (readMode == Attempt.ReadMode.STORE_THEN_PRIMARY || work.eventCount == 0) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(
        entry.unconfirmed.isEmpty()
            ? Math.max(entry.builtVersion, work.eventVersion - work.eventCount)
            : entry.unconfirmed.getLast().batch().state().version().number());
  }

  public BuildRequest getRequest() {
    return request;
  }

  /** Returns whether the work is a repair, or a snapshot was already found lagging for it. */
  public boolean needsPrimary() {
    return readMode != Attempt.ReadMode.ANY_SERVER;
  }

  /** Returns whether one event is all that is known to be happening to the domain. */
  boolean isQuiet() {
    return work.eventCount == 1 && request.unconfirmedBatches().isEmpty() && !needsPrimary();
  }

  /** Returns the reason to pass to {@link BatchBuilder#flagFailure} instead of building, if any. */
  public @Nullable String getFailureToRecord() {
    return failureToRecord;
  }

  /** Returns when the oldest event of the task was queued, or nothing if it has no events. */
  public OptionalLong getQueuedNanos() {
    return work.eventCount == 0 ? OptionalLong.empty() : OptionalLong.of(work.createdNanos);
  }
}
