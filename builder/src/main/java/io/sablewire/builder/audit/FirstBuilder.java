package io.sablewire.builder.audit;

import com.google.common.collect.Lists;
import io.sablewire.builder.WorkerSnapshot;
import io.sablewire.core.build.BatchBuilder;
import io.sablewire.core.build.BuildMode;
import io.sablewire.core.build.BuildOutcome;
import io.sablewire.core.build.BuildRequest;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.EdgeBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Builds the first batches of many domains at once, outside the work queue. To the domain's owner
 * such a batch is that of a replaced builder: the guard accepts it only while the domain has no
 * state. Whatever needs more than one plain batch is left to the owner. Thread-safe.
 */
final class FirstBuilder {
  /** Zones share their group's row limit, so those that exceed it move to the next size. */
  private static final List<Integer> GROUP_SIZES = List.of(1024, 16, 1);

  static final int PAGE_DOMAINS = GROUP_SIZES.getFirst();

  private final BatchBuilder builder;

  /** {@code builder} must read the store at or after every position that this process has seen. */
  FirstBuilder(BatchBuilder builder) {
    this.builder = builder;
  }

  /** {@code domains} must be distinct. {@code snapshots} opens one on their shard's primary. */
  List<EdgeBatch> buildDomains(List<DnsName> domains, Supplier<? extends ZoneSnapshot> snapshots) {
    List<EdgeBatch> batches = new ArrayList<>();
    List<DnsName> remaining = domains;
    for (int groupSize : GROUP_SIZES) {
      List<DnsName> isolated = new ArrayList<>();
      for (List<DnsName> group : Lists.partition(remaining, groupSize)) {
        List<BuildOutcome> outcomes = DatabaseScan.retryRead(() -> buildGroup(group, snapshots));
        for (int i = 0; i < group.size(); i++) {
          if (outcomes.get(i) instanceof BuildOutcome.NeedsIsolation) {
            isolated.add(group.get(i));
          } else if (outcomes.get(i) instanceof BuildOutcome.Built built
              && built.batch().parentBatchId() == 0
              && !built.batch().state().hasOpenWork()) {
            batches.add(built.batch());
          }
        }
      }
      remaining = isolated;
    }
    return batches;
  }

  private List<BuildOutcome> buildGroup(
      List<DnsName> group, Supplier<? extends ZoneSnapshot> snapshots) {
    try (WorkerSnapshot snapshot = new WorkerSnapshot()) {
      return builder.buildDomains(
          group.stream().map(FirstBuilder::createRequest).toList(),
          0,
          () -> snapshot.openSnapshot(snapshots));
    }
  }

  private static BuildRequest createRequest(DnsName domain) {
    return new BuildRequest(
        domain,
        0,
        0,
        OptionalLong.empty(),
        Map.of(),
        Map.of(),
        Map.of(),
        List.of(),
        null,
        BuildMode.SHARED);
  }
}
