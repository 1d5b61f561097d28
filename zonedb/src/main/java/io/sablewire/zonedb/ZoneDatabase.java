package io.sablewire.zonedb;

import static com.google.common.base.Preconditions.checkArgument;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.PartitionMap;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.Backoff;
import io.sablewire.runtime.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** All shards of the database. Call {@link #migrateSchema} or {@link #awaitSchema} before use. */
public final class ZoneDatabase implements AutoCloseable {
  private static final Duration PRIMARY_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration REROUTE_TIMEOUT = Duration.ofSeconds(5);

  /** Asks the systems beside the database whether the deployment has ever saved a change. */
  @FunctionalInterface
  public interface HistoryProbe {
    boolean hasSavedChanges() throws InterruptedException;
  }

  private final ShardDirectory directory;

  private ZoneDatabase(ShardDirectory directory) {
    this.directory = directory;
  }

  /**
   * Starts to connect to one libpq URL for each shard, without waiting. Shards that were added
   * after the first start may be left out: they are reached with the first URL's parameters.
   */
  public static ZoneDatabase open(List<String> urls) {
    return open(urls, null);
  }

  /** A primary is replaced if no node of one {@code nodeRole} reaches it. Tools have no role. */
  static ZoneDatabase open(List<String> urls, @Nullable String nodeRole) {
    checkArgument(
        !urls.isEmpty() && urls.size() <= Partitions.COUNT,
        "Expected 1 to %s database URLs but got %s",
        Partitions.COUNT,
        urls.size());
    return new ZoneDatabase(
        new ShardDirectory(urls.stream().map(DatabaseUrl::parse).toList(), nodeRole));
  }

  /**
   * Creates or upgrades the schema, waiting for as long as a shard has no primary. An empty
   * database after the existing shards becomes a shard without partitions.
   *
   * @throws IllegalStateException if the shards' order or format differs from the stored one
   */
  public void migrateSchema() throws InterruptedException {
    migrateSchema(() -> false);
  }

  /**
   * Like {@link #migrateSchema()}, but creates no new deployment if {@code history} knows of one.
   */
  public void migrateSchema(HistoryProbe history) throws InterruptedException {
    new Schema(directory).migrate(false, history);
  }

  /**
   * Like {@link #migrateSchema()}, but an empty database may replace a lost shard. Its fence
   * refuses every transaction until a restore has committed.
   */
  public void migrateSchemaForRestore() throws InterruptedException {
    new Schema(directory).migrate(true, () -> true);
  }

  /**
   * Opens the shards that this node has recorded in {@code dataDirectory}, and records later ones.
   * A shard 0 that went back to before an addition would otherwise serve its old copy of moved
   * partitions. Also stores this node's configured addresses, for the nodes that lack them. Call it
   * after {@link #migrateSchema()}.
   */
  public void trackAddedShards(Path dataDirectory) throws IOException, InterruptedException {
    ShardAddressFile file =
        new ShardAddressFile(
            dataDirectory.resolve("shards-" + new Schema(directory).readDeploymentId()));
    List<String> addresses = file.readAddresses();
    if (addresses.size() > getShards().size()) {
      directory.mergeMap(new StoredMap(getPartitionMap(), addresses));
      migrateSchema();
    }
    new Schema(directory).publishAddresses();
    addShardListener(_ -> file.updateAddresses(directory.getStoredAddresses()));
  }

  /** Runs each shard's {@link VersionWitness}, with its file in {@code dataDirectory}. */
  public void startWitnesses(Node node, Path dataDirectory) throws InterruptedException {
    String prefix = "seen-changes-" + new Schema(directory).readDeploymentId() + "-";
    addShardListener(
        shard -> {
          Path file = dataDirectory.resolve(prefix + shard.getIndex());
          shard.getWitness().loadChanges(file);
          node.startThread("witness-" + shard.getIndex(), () -> shard.getWitness().runPolls(file));
        });
  }

  /** Returns whether no known shard has been initialized. */
  public boolean isUninitialized() throws SQLException {
    return new Schema(directory).findMissingShards().size() == getShards().size();
  }

  /** Waits until an API node has created the schema, and checks it as {@link #migrateSchema}. */
  public void awaitSchema() throws InterruptedException {
    new Schema(directory).awaitMigration();
  }

  /**
   * Checks the schema and reads the map of every shard, like one attempt of {@link #awaitSchema}.
   */
  public void loadPartitionMap() throws SQLException {
    new Schema(directory).checkMigration();
  }

  /** Outlasts a failover, and fails for a shard that stays down. */
  public void awaitPrimaries() throws SQLException {
    long deadline = System.nanoTime() + PRIMARY_TIMEOUT.toNanos();
    for (int index = 0; index < getShards().size(); ) {
      try {
        getShards().get(index).getPrimaryConnection().close();
        index++;
      } catch (SQLException e) {
        if (!SqlErrors.isTransient(e) || System.nanoTime() - deadline > 0) {
          throw e;
        }
      }
    }
  }

  /** Returns the shards that are known now, in index order. Shards are never removed. */
  public List<Shard> getShards() {
    return directory.getShards();
  }

  /**
   * Returns the latest map that this node knows. It may be stale: see {@link Pipeline#addFence}.
   */
  public PartitionMap getPartitionMap() {
    return directory.getMap();
  }

  /**
   * Calls {@code listener} for each shard in index order: now for the known ones, and for an added
   * one before any partition maps to it. It must not block.
   */
  public void addShardListener(Consumer<Shard> listener) {
    directory.addShardListener(listener);
  }

  /**
   * Calls {@code listener} with the current map, and with each later one once {@link #getShard}
   * follows it. Calls do not overlap, and must not block.
   */
  public void addMapListener(Consumer<PartitionMap> listener) {
    directory.addMapListener(listener);
  }

  public Shard getShard(DnsName domain) {
    return getShardOfPartition(Partitions.getPartition(domain));
  }

  public Shard getShard(long zoneId) {
    return getShardOfPartition(Partitions.getPartition(zoneId));
  }

  public Shard getShardOfPartition(int logicalPartition) {
    // The map is read first, because the list grows before the map refers to a new shard.
    int shardIndex = getPartitionMap().getShardIndex(logicalPartition);
    return getShards().get(shardIndex);
  }

  /**
   * Runs {@code operation} again, for up to 5 seconds, while it finds that a partition has moved.
   * It must look up its shards, and have no effect if their fence refuses it.
   */
  public <T, E extends Exception> T runWithRerouting(Backoff.Operation<T, E> operation) throws E {
    return new Backoff(Duration.ofMillis(4), Duration.ofMillis(100))
        .runWithRetries(REROUTE_TIMEOUT, SqlErrors::isPartitionMoved, operation);
  }

  @Override
  public void close() {
    directory.close();
  }
}
