package io.sablewire.cli.verify;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import io.sablewire.builder.audit.DatabaseScan;
import io.sablewire.core.model.PartitionMap;
import io.sablewire.launcher.local.ClusterFile;
import io.sablewire.launcher.node.Role;
import io.sablewire.runtime.Token;
import io.sablewire.runtime.UsageException;
import io.sablewire.store.StoreClient;
import io.sablewire.store.StoreTransport;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.SqlErrors;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.snapshot.SnapshotException;
import io.sablewire.zonedb.snapshot.SnapshotSource;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Compares every edge node of a cluster with a full rebuild from its database. It writes nothing.
 */
public final class Verifier {
  static final int MAX_THREAD_COUNT = 64;
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(2);

  /**
   * How to verify.
   *
   * @param zoneId the only zone to compare; null for all zones and orphan keys
   * @param settleTimeout how long domains that were changing are compared again
   * @param threadCount threads for each shard, up to {@link #MAX_THREAD_COUNT} in all
   */
  public record Options(@Nullable Long zoneId, Duration settleTimeout, int threadCount) {
    public static final Options DEFAULT =
        new Options(
            null,
            Duration.ofSeconds(10),
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 12));

    public Options withZone(long id) {
      return new Options(id, settleTimeout, threadCount);
    }

    public Options withSettleTimeout(Duration timeout) {
      return new Options(zoneId, timeout, threadCount);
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
    Map<String, StoreClient> nodes = connectToNodes(cluster);
    try (ZoneDatabase database = ZoneDatabase.open(cluster.databaseUrls())) {
      // A move can hide a partition from the scans of both of its shards.
      for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
        PartitionMap map = loadPartitionMap(database);
        try {
          VerifyReport report = compareNodes(database, nodes, options);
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
    } finally {
      nodes.values().forEach(StoreClient::close);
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
      ZoneDatabase database, Map<String, StoreClient> nodes, Options options)
      throws InterruptedException {
    int threadCount =
        Math.min(MAX_THREAD_COUNT, options.threadCount() * database.getShards().size());
    try (TaskGroup tasks = new TaskGroup(threadCount)) {
      SnapshotSource snapshots = new SnapshotSource("verify", threadCount + 1, READ_TIMEOUT);
      // A shard that is added later has no position, and its primary is read.
      Map<Shard, String> walPositions =
          Maps.toMap(
              database.getShards(),
              shard -> DatabaseScan.retryRead(() -> snapshots.readWalPosition(shard)));
      DatabaseScan scan =
          new DatabaseScan(
              database,
              snapshots,
              shard -> {
                String position = walPositions.get(shard);
                return position == null
                    ? snapshots.openOnPrimary(shard)
                    : snapshots.openAtOrAfter(shard, position);
              });
      return new Verification(scan, Collections.unmodifiableMap(nodes), tasks, options.zoneId())
          .run(options.settleTimeout());
    }
  }

  public static StoreTransport createTransport(ClusterFile cluster) {
    return new StoreTransport(
        new Token(cluster.clusterToken()),
        cluster.tlsCa() == null ? null : Path.of(cluster.tlsCa()));
  }

  private static Map<String, StoreClient> connectToNodes(ClusterFile cluster) {
    StoreTransport transport = createTransport(cluster);
    Map<String, HostAndPort> addresses = new TreeMap<>();
    for (ClusterFile.NodeEntry node : cluster.findNodes(Role.EDGE)) {
      if (node.storeAddress() == null) {
        throw new UsageException("Edge node=%s has no store_address in cluster.json", node.name());
      }
      addresses.put(node.name(), HostAndPort.fromString(node.storeAddress()));
    }
    if (addresses.isEmpty()) {
      throw new UsageException("cluster.json lists no edge node");
    }
    return Maps.toMap(
        addresses.keySet(),
        name -> new StoreClient(List.of(requireNonNull(addresses.get(name))), transport));
  }
}
