package io.sablewire.cli.verify;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import io.sablewire.builder.audit.DatabaseScan;
import io.sablewire.core.model.PartitionMap;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.node.Role;
import io.sablewire.runtime.Token;
import io.sablewire.runtime.UsageException;
import io.sablewire.store.StoreTransport;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.SqlErrors;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.snapshot.SnapshotException;
import io.sablewire.zonedb.snapshot.SnapshotSource;
import io.sablewire.zonedb.snapshot.WalPosition;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares every edge node of a cluster with a full rebuild from its database. It writes nothing.
 */
public final class Verifier {
  static final int MAX_THREAD_COUNT = 64;
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(2);

  /**
   * How to verify.
   *
   * @param zoneId the only zone to compare; null for all zones and orphan keys
   * @param settleTimeout how long domains that were changing are compared again
   * @param threadCount threads for each shard, up to {@link #MAX_THREAD_COUNT} in all
   * @param usesHashes whether the nodes hash their replicas, so that only differing partitions are
   *     read
   */
  public record Options(
      @Nullable Long zoneId, Duration settleTimeout, int threadCount, boolean usesHashes) {
    public static final Options DEFAULT =
        new Options(
            null,
            Duration.ofSeconds(10),
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 12),
            false);

    public Options withZone(long id) {
      return new Options(id, settleTimeout, threadCount, usesHashes);
    }

    public Options withSettleTimeout(Duration timeout) {
      return new Options(zoneId, timeout, threadCount, usesHashes);
    }
  }

  private Verifier() {}

  /**
   * Verifies all changes that were saved before the call.
   *
   * @throws UsageException if the database cannot be read or lacks the zone
   */
  public static VerifyReport verifyCluster(ClusterFile cluster, Options options)
      throws InterruptedException {
    return verifyNodes(cluster, cluster.findNodes(Role.EDGE), options, _ -> {});
  }

  /** Like {@link #verifyCluster}, for {@code edgeNodes} only. */
  public static VerifyReport verifyNodes(
      ClusterFile cluster,
      List<ClusterFile.NodeEntry> edgeNodes,
      Options options,
      Consumer<String> progressListener)
      throws InterruptedException {
    try (EdgeNodes nodes = new EdgeNodes(edgeNodes, createTransport(cluster));
        ZoneDatabase database = ZoneDatabase.open(cluster.databaseUrls())) {
      // A move can hide a partition from the scans of both of its shards.
      for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
        PartitionMap map = loadPartitionMap(database);
        try {
          VerifyReport report = compareNodes(database, nodes, options, progressListener);
          if (map.equals(loadPartitionMap(database))) {
            return report;
          }
        } catch (RuntimeException e) {
          if (!SqlErrors.isPartitionMoved(e)) {
            throw e;
          }
        }
      }
      throw new UsageException("Partitions moved during each of %d attempts", MAX_ATTEMPT_COUNT);
    } catch (SnapshotException | CompletionException e) {
      for (Throwable cause : Throwables.getCausalChain(e)) {
        if (cause instanceof SnapshotException) {
          throw new UsageException("%s", String.valueOf(cause.getMessage()));
        }
      }
      throw e;
    }
  }

  private static PartitionMap loadPartitionMap(ZoneDatabase database) {
    return DatabaseScan.retryRead(
        () -> {
          try {
            database.loadPartitionMap();
            return database.getPartitionMap();
          } catch (SQLException e) {
            throw new SnapshotException(e);
          }
        });
  }

  private static VerifyReport compareNodes(
      ZoneDatabase database, EdgeNodes nodes, Options options, Consumer<String> progressListener)
      throws InterruptedException {
    int threadCount =
        Math.min(MAX_THREAD_COUNT, options.threadCount() * database.getShards().size());
    Map<String, NodeHashScan> hashScans = options.usesHashes() ? nodes.startHashScans() : Map.of();
    try (TaskGroup tasks = new TaskGroup(threadCount);
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      SnapshotSource snapshots = new SnapshotSource("verify", threadCount + 1, READ_TIMEOUT);
      // A shard that is added later has no position, and its primary is read.
      Map<Shard, WalPosition> walPositions =
          Maps.toMap(
              database.getShards(),
              shard -> DatabaseScan.retryRead(() -> snapshots.readWalPosition(shard)));
      DatabaseScan scan =
          new DatabaseScan(
              database,
              snapshots,
              shard -> {
                WalPosition position = walPositions.get(shard);
                return position == null
                    ? snapshots.openOnPrimary(shard)
                    : snapshots.openAtOrAfter(shard, position);
              });
      Verification verification =
          new Verification(scan, nodes.getReaders(), tasks, options.zoneId(), progressListener);
      var _ =
          timer.scheduleWithFixedDelay(
              () ->
                  progressListener.accept(
                      verification.describeProgress() + describeScans(hashScans)),
              PROGRESS_INTERVAL.toSeconds(),
              PROGRESS_INTERVAL.toSeconds(),
              TimeUnit.SECONDS);
      return verification.run(options.settleTimeout(), hashScans);
    } finally {
      hashScans.values().forEach(NodeHashScan::close);
    }
  }

  private static String describeScans(Map<String, NodeHashScan> hashScans) {
    Map<String, Integer> running =
        Maps.filterValues(
            Map.copyOf(Maps.transformValues(hashScans, NodeHashScan::getDonePercent)),
            percent -> percent < 100);
    return running.entrySet().stream()
        .min(Map.Entry.comparingByValue())
        .map(
            slowest ->
                " hashing_nodes=%d slowest_node=%s slowest_percent=%d"
                    .formatted(running.size(), slowest.getKey(), slowest.getValue()))
        .orElse("");
  }

  public static StoreTransport createTransport(ClusterFile cluster) {
    return new StoreTransport(
        new Token(cluster.clusterToken()),
        cluster.tlsCa() == null ? null : Path.of(cluster.tlsCa()));
  }
}
