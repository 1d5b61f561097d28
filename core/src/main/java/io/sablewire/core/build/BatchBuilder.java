package io.sablewire.core.build;

import com.google.common.base.Ascii;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.Failure;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Turns build requests into guarded batches. All its I/O goes through {@link StoreReader} and
 * {@link ZoneSnapshot}.
 */
public final class BatchBuilder {
  private final BuildPlanner planner;
  private final BuildLimits limits;
  private final StoreReader store;
  private final LongSupplier batchIds;

  /** {@code batchIds} must return values that are non-zero and unique across all builders. */
  public BatchBuilder(
      BuildPlanner planner, BuildLimits limits, StoreReader store, LongSupplier batchIds) {
    this.planner = planner;
    this.limits = limits;
    this.store = store;
    this.batchIds = batchIds;
  }

  /**
   * Builds distinct domains of one shard and returns their outcomes in order. A failed read throws.
   * Every batch is valid and fits the edge log.
   *
   * @param minPosition an edge-log position that includes every batch that this builder has
   *     confirmed or built on
   * @param snapshots opens a new database snapshot. The caller closes it at the next call or after
   *     this method, so that a batch need not wait for the end of the transaction.
   */
  public List<BuildOutcome> buildDomains(
      List<BuildRequest> requests, long minPosition, Supplier<? extends ZoneSnapshot> snapshots) {
    if (requests.size() == 1) {
      return List.of(buildAlone(requests.getFirst(), minPosition, snapshots));
    }
    try {
      return runGroup(requests, limits, minPosition, snapshots).stream()
          .map(outcome -> isOverLimit(outcome) ? new BuildOutcome.NeedsIsolation() : outcome)
          .toList();
    } catch (ReadLimitException e) {
      return Collections.nCopies(requests.size(), new BuildOutcome.NeedsIsolation());
    }
  }

  /** Repeats the build with fewer rows until its reads and its batch fit their byte limits. */
  private BuildOutcome buildAlone(
      BuildRequest request, long minPosition, Supplier<? extends ZoneSnapshot> snapshots) {
    BuildRequest remaining = request;
    for (BuildLimits attempt = limits; ; attempt = attempt.reduceRows()) {
      BuildOutcome outcome;
      try {
        outcome = runGroup(List.of(remaining), attempt, minPosition, snapshots).getFirst();
      } catch (ReadLimitException e) {
        outcome = new BuildOutcome.Failed(e);
      }
      if (!isOverLimit(outcome)
          || (attempt.equals(attempt.reduceRows()) && remaining.ranges().size() <= 1)) {
        return outcome;
      }
      remaining = remaining.halveRanges();
    }
  }

  private List<BuildOutcome> runGroup(
      List<BuildRequest> requests,
      BuildLimits attempt,
      long minPosition,
      Supplier<? extends ZoneSnapshot> snapshots) {
    StoredValues stored = new StoredValues(store, minPosition, requests);
    return new GroupBuild(planner, attempt, batchIds, stored, requests)
        .run(snapshots).stream()
            .map(
                outcome ->
                    outcome instanceof BuildOutcome.Built built
                        ? checkBatch(
                            new BuildOutcome.Built(
                                stored.addReadPosition(built.batch()), built.rowsRead()))
                        : outcome)
            .toList();
  }

  /** Turns a batch that the edge log would refuse into a failure of its own domain. */
  private BuildOutcome checkBatch(BuildOutcome.Built built) {
    long sizeBytes = built.batch().estimateSizeBytes();
    if (sizeBytes > limits.maxBatchBytes()) {
      return new BuildOutcome.Failed(new BatchLimitException(sizeBytes, limits.maxBatchBytes()));
    }
    String violation = built.batch().findViolation();
    return violation == null
        ? built
        : new BuildOutcome.Failed(new InvalidInputException(violation));
  }

  private static boolean isOverLimit(BuildOutcome outcome) {
    return outcome instanceof BuildOutcome.Failed(RuntimeException cause)
        && (cause instanceof BatchLimitException || cause instanceof ReadLimitException);
  }

  /** Returns the outcome that durably flags {@code domain} as failed. */
  public BuildOutcome flagFailure(DnsName domain, String reason, long minPosition) {
    DomainState state =
        store.read(StoreReader.Query.ofDomains(minPosition, List.of(domain))).states().getFirst();
    return DomainBuild.flagFailure(
        state, new Failure(Ascii.truncate(reason, 500, "..."), false), batchIds);
  }
}
