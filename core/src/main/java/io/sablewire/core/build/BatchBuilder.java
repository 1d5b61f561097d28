package io.sablewire.core.build;

import com.google.common.base.Ascii;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.plan.BuildPlanner;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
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
  private final ReplicatedVersions replicatedVersions = new ReplicatedVersions();
  private final ChangedNameCache changedNames;

  /** {@code batchIds} must return values that are non-zero and unique across all builders. */
  public BatchBuilder(
      BuildPlanner planner, BuildLimits limits, StoreReader store, LongSupplier batchIds) {
    this.planner = planner;
    this.limits = limits;
    this.store = store;
    this.batchIds = batchIds;
    changedNames = new ChangedNameCache(limits);
  }

  public ChangedNameCache getChangedNames() {
    return changedNames;
  }

  public ReplicatedVersions getReplicatedVersions() {
    return replicatedVersions;
  }

  /**
   * Builds distinct domains of one shard and returns their outcomes in order. A failed read throws.
   * Every batch is valid and fits the edge log.
   *
   * @param minPosition an edge-log position that includes every batch that this builder has
   *     confirmed or built on
   * @param snapshots opens a new database snapshot, which may be unconfirmed. The caller closes it
   *     at the next call or after this method, so that a batch need not wait for the end of the
   *     transaction.
   */
  public List<BuildOutcome> buildDomains(
      List<BuildRequest> requests, long minPosition, Supplier<? extends ZoneSnapshot> snapshots) {
    if (requests.size() == 1 && requests.getFirst().mode() == BuildMode.LARGE) {
      return List.of(buildAlone(requests.getFirst(), minPosition, snapshots));
    }
    List<BuildOutcome> outcomes = new ArrayList<>(requests.size());
    long shareBytes = limits.maxReadBytes() / Math.max(1, requests.size());
    long builtBytes = 0;
    Deque<List<BuildRequest>> parts = new ArrayDeque<>(List.of(requests));
    while (!parts.isEmpty()) {
      List<BuildRequest> part = parts.pop();
      // Beyond the limit, only a batch that is within its domain's share of the limit is kept.
      long maxBatchBytes = builtBytes > limits.maxReadBytes() ? shareBytes : Long.MAX_VALUE;
      try {
        for (BuildOutcome outcome :
            runGroup(createGroup(part, limits, limits, minPosition), snapshots)) {
          long sizeBytes =
              outcome instanceof BuildOutcome.Built built ? built.batch().estimateSizeBytes() : 0;
          boolean isKept = !isOverLimit(outcome) && sizeBytes <= maxBatchBytes;
          outcomes.add(isKept ? outcome : new BuildOutcome.NeedsIsolation());
          builtBytes += isKept ? sizeBytes : 0;
        }
      } catch (ReadLimitException | BatchLimitException e) {
        // A read does not tell which domains exceeded its limit, so bisection finds them.
        if (part.size() == 1) {
          outcomes.add(new BuildOutcome.NeedsIsolation());
        } else {
          parts.push(part.subList(part.size() / 2, part.size()));
          parts.push(part.subList(0, part.size() / 2));
        }
      }
    }
    return outcomes;
  }

  /**
   * Repeats the build with fewer rows until its batch fits the byte limit. The owner's zone keeps
   * its limits while lower ones for the other zones may suffice.
   */
  private BuildOutcome buildAlone(
      BuildRequest request, long minPosition, Supplier<? extends ZoneSnapshot> snapshots) {
    BuildLimits ownerLimits = limits;
    BuildLimits otherLimits = limits;
    while (true) {
      GroupBuild group = createGroup(List.of(request), ownerLimits, otherLimits, minPosition);
      BuildOutcome outcome;
      try {
        outcome = runGroup(group, snapshots).getFirst();
      } catch (ReadLimitException | BatchLimitException e) {
        outcome = new BuildOutcome.Failed(e);
      }
      if (!isOverLimit(outcome)) {
        return outcome;
      }
      if (!group.isBuildingOwner() && !otherLimits.equals(otherLimits.reduceRows())) {
        otherLimits = otherLimits.reduceRows();
      } else if (!ownerLimits.equals(ownerLimits.reduceRows())) {
        ownerLimits = ownerLimits.reduceRows();
      } else {
        return outcome;
      }
    }
  }

  private GroupBuild createGroup(
      List<BuildRequest> requests,
      BuildLimits ownerLimits,
      BuildLimits otherLimits,
      long minPosition) {
    StoredValues stored = new StoredValues(store, minPosition, requests, limits.maxReadBytes());
    return new GroupBuild(
        planner,
        new DomainLimits(ownerLimits, otherLimits),
        batchIds,
        stored,
        replicatedVersions,
        changedNames,
        requests);
  }

  private List<BuildOutcome> runGroup(
      GroupBuild group, Supplier<? extends ZoneSnapshot> snapshots) {
    return group.run(snapshots).stream()
        .map(outcome -> outcome instanceof BuildOutcome.Built built ? checkBatch(built) : outcome)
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
