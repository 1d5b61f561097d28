package io.sablewire.api.operations;

import com.google.common.collect.Comparators;
import io.sablewire.api.operations.PartitionLagReader.LogState;
import io.sablewire.api.operations.PartitionLagReader.PartitionLag;
import io.sablewire.runtime.Timeouts;
import io.sablewire.store.ClusterMonitor;
import io.sablewire.store.proto.StoreRpc.Site;
import io.sablewire.zonedb.Shard;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * For how long changes have waited at one stage of their way to the edge.
 *
 * @param state {@code ok}, {@code stalled} or {@code unknown}
 */
record StageStatus(String stage, String state, long waitingMs, String detail) {
  /** Above every polling interval and most failovers. */
  private static final Duration STALL_THRESHOLD = Timeouts.scaleMillis(3000);

  /** Returns the stages in the order in which a change passes them. */
  static List<StageStatus> assessStages(
      List<Shard> shards,
      LogState log,
      List<Site> sites,
      Duration unsavedAge,
      Duration unassignedAge) {
    // A write is saved by the database and then the change log, and only the log knows its state.
    return List.of(
        assessDatabase(shards, log.problem() == null ? unsavedAge : Duration.ZERO),
        log.problem() == null
            ? create("change_log", Duration.ZERO, "")
            : create("change_log", Comparators.max(log.problemAge(), unsavedAge), log.problem()),
        assessBuilders(log, unassignedAge),
        assessEdges(sites));
  }

  private static StageStatus assessDatabase(List<Shard> shards, Duration unsavedAge) {
    Shard shard = shards.stream().max(Comparator.comparing(Shard::getPrimarySilence)).orElseThrow();
    Duration silence = shard.getPrimarySilence();
    if (silence.compareTo(STALL_THRESHOLD) > 0) {
      return create(
          "database",
          silence,
          "No primary of shard %d answers: %s"
              .formatted(shard.getIndex(), shard.describeServers()));
    }
    return create(
        "database", unsavedAge, "Writes wait for a lock, a disk or a synchronous standby");
  }

  /** An import waits for its builder without an event, so a missing builder is a stall too. */
  private static StageStatus assessBuilders(LogState log, Duration unassignedAge) {
    List<PartitionLag> partitions = log.partitions();
    if (partitions == null) {
      return new StageStatus("builders", "unknown", 0, "The change log cannot be read");
    }
    long waitingMs =
        partitions.stream()
            .mapToLong(partition -> Objects.requireNonNullElse(partition.waitingMs(), 0L))
            .max()
            .orElse(0);
    return create(
        "builders",
        Comparators.max(Duration.ofMillis(waitingMs), unassignedAge),
        // Events are no count of changes, since the outbox repeats them.
        "Changes wait in %d partitions; %d partitions have no builder"
            .formatted(
                partitions.stream().filter(partition -> partition.lag() > 0).count(),
                partitions.stream().filter(partition -> partition.builder() == null).count()));
  }

  private static StageStatus assessEdges(List<Site> sites) {
    return sites.stream()
        .filter(ClusterMonitor::isAnswering)
        .max(Comparator.comparingLong(Site::getLagMillis))
        .map(
            site ->
                create(
                    "edge_nodes", Duration.ofMillis(site.getLagMillis()), site.getName() + " lags"))
        .orElse(new StageStatus("edge_nodes", "stalled", 0, "No serving edge node is reachable"));
  }

  private static StageStatus create(String stage, Duration waiting, String stallDetail) {
    return waiting.compareTo(STALL_THRESHOLD) > 0
        ? new StageStatus(stage, "stalled", waiting.toMillis(), stallDetail)
        : new StageStatus(stage, "ok", waiting.toMillis(), "");
  }
}
