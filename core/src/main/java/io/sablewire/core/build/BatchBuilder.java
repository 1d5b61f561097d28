package io.sablewire.core.build;

import com.google.common.base.Ascii;
import io.sablewire.core.model.DnsName;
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
   *
   * @param minPosition an edge-log position that includes every batch that this builder has
   *     confirmed or built on
   * @param snapshots opens a new database snapshot. The caller closes it at the next call or after
   *     this method, so that a batch need not wait for the end of the transaction.
   */
  public List<BuildOutcome> buildDomains(
      List<BuildRequest> requests, long minPosition, Supplier<? extends ZoneSnapshot> snapshots) {
    for (BuildLimits attempt = limits; ; attempt = attempt.reduceNames()) {
      try {
        return new GroupBuild(
                planner,
                attempt,
                batchIds,
                new StoredValues(store, minPosition, requests),
                requests)
            .run(snapshots);
      } catch (ReadLimitException e) {
        if (requests.size() > 1) {
          return Collections.nCopies(requests.size(), new BuildOutcome.NeedsIsolation());
        }
        if (attempt.maxNames() == 1) {
          return List.of(new BuildOutcome.Failed(e));
        }
      }
    }
  }

  /** Returns the outcome that durably flags {@code domain} as failed. */
  public BuildOutcome flagFailure(DnsName domain, String reason, long minPosition) {
    DomainState state =
        store.read(StoreReader.Query.ofDomains(minPosition, List.of(domain))).states().getFirst();
    return DomainBuild.flagFailure(
        state, new Failure(Ascii.truncate(reason, 500, "..."), false), batchIds);
  }
}
