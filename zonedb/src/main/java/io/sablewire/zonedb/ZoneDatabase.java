package io.sablewire.zonedb;

import static com.google.common.base.Preconditions.checkArgument;

import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.PartitionMap;
import io.sablewire.core.model.Partitions;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** All shards of the database. Call {@link #migrateSchema} or {@link #awaitSchema} before use. */
public final class ZoneDatabase implements AutoCloseable {
  private final List<Shard> shards;
  private final PartitionMap partitionMap;

  private ZoneDatabase(List<Shard> shards) {
    this.shards = shards;
    partitionMap = PartitionMap.createInitial(shards.size());
  }

  /** Starts to connect to one libpq URL for each shard, without waiting. */
  public static ZoneDatabase open(List<String> urls) {
    checkArgument(
        !urls.isEmpty() && urls.size() <= Partitions.COUNT,
        "Expected 1 to %s database URLs but got %s",
        Partitions.COUNT,
        urls.size());
    List<DatabaseUrl> parsed = urls.stream().map(DatabaseUrl::parse).toList();
    return new ZoneDatabase(
        IntStream.range(0, urls.size()).mapToObj(i -> new Shard(i, parsed.get(i))).toList());
  }

  /**
   * Creates or upgrades the schema, waiting for as long as a shard has no primary.
   *
   * @throws IllegalStateException if the shards' count, order or format differs from the stored one
   */
  public void migrateSchema() throws InterruptedException {
    new Schema(shards).migrate();
  }

  /** Waits until an API node has created the schema, and checks it as {@link #migrateSchema}. */
  public void awaitSchema() throws InterruptedException {
    new Schema(shards).awaitMigration();
  }

  /** Returns the shards that are known now, in index order. Shards are never removed. */
  public List<Shard> getShards() {
    return shards;
  }

  /** Returns the latest map that this node knows. It may be stale. */
  public PartitionMap getPartitionMap() {
    return partitionMap;
  }

  /**
   * Calls {@code listener} for each shard in index order: now for the known ones, and for an added
   * one before any partition maps to it. It must not block.
   */
  public void addShardListener(Consumer<Shard> listener) {
    shards.forEach(listener);
  }

  /**
   * Calls {@code listener} with the current map, and with each later one once {@link #getShard}
   * follows it. Calls do not overlap, and must not block.
   */
  public void addMapListener(Consumer<PartitionMap> listener) {
    listener.accept(partitionMap);
  }

  public Shard getShard(DnsName domain) {
    return getShardOfPartition(Partitions.getPartition(domain));
  }

  public Shard getShard(long zoneId) {
    return getShardOfPartition(Partitions.getPartition(zoneId));
  }

  public Shard getShardOfPartition(int logicalPartition) {
    return shards.get(partitionMap.getShardIndex(logicalPartition));
  }

  @Override
  public void close() {
    shards.forEach(Shard::close);
  }
}
