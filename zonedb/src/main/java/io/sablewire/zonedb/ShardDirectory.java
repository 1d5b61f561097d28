package io.sablewire.zonedb;

import com.google.common.collect.ImmutableList;
import io.sablewire.core.model.PartitionMap;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's view of the shards and the partition map: for each partition, the latest assignment that
 * it has read from any shard. It reads shard 0 every second, and any shard whose fence has refused
 * a transaction. Thread-safe.
 */
final class ShardDirectory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardDirectory.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final int configuredCount;

  // Guarded by this.
  private final @Nullable String nodeRole;
  private final List<DatabaseUrl> urls = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final List<Consumer<Shard>> shardListeners = new ArrayList<>();
  private final List<Consumer<PartitionMap>> mapListeners = new ArrayList<>();
  private boolean isMapLoaded;
  private boolean isClosed;

  private final Map<Shard, StoredMap> confirmedMaps = new ConcurrentHashMap<>();
  private volatile List<Shard> shards = List.of();
  private volatile PartitionMap map;

  /**
   * The longest list that any shard has stored. It lacks configured shards that are not added yet.
   */
  private volatile List<String> storedAddresses = List.of();

  /** Assumes the map of a new deployment until it has read a shard. */
  ShardDirectory(List<DatabaseUrl> configuredUrls, @Nullable String nodeRole) {
    this.nodeRole = nodeRole;
    configuredCount = configuredUrls.size();
    map = PartitionMap.createInitial(configuredUrls.size());
    synchronized (this) {
      configuredUrls.forEach(this::openShard);
    }
  }

  List<Shard> getShards() {
    return shards;
  }

  PartitionMap getMap() {
    return map;
  }

  synchronized List<String> listAddresses() {
    return urls.stream().map(DatabaseUrl::formatAddress).toList();
  }

  List<String> getStoredAddresses() {
    return storedAddresses;
  }

  /** Replaces the stored addresses of the configured shards, whose servers may have changed. */
  void publishAddresses() throws SQLException {
    List<String> configured = listAddresses().subList(0, configuredCount);
    for (Shard shard : shards) {
      try (Connection connection = shard.getPrimaryConnection()) {
        StoredMap.replaceAddresses(connection, configured);
      }
    }
    synchronized (this) {
      storedAddresses = listAddresses();
    }
  }

  synchronized void addShardListener(Consumer<Shard> listener) {
    shards.forEach(listener);
    shardListeners.add(listener);
  }

  synchronized void addMapListener(Consumer<PartitionMap> listener) {
    listener.accept(map);
    mapListeners.add(listener);
  }

  /** Reads every added shard, including those that it discovers meanwhile. */
  void loadMap() throws SQLException {
    for (int index = 0; index < Math.clamp(storedAddresses.size(), 1, shards.size()); index++) {
      synchronizeMap(shards.get(index));
    }
  }

  /** Merges a shard's map, and completes a move to it whose mover stopped after the switch. */
  void synchronizeMap(Shard shard) throws SQLException {
    try (PrimaryConnection connection = shard.getUnconfirmedConnection(SessionProfile.DEFAULT)) {
      StoredMap stored = StoredMap.activatePartitions(connection, shard.getIndex(), map);
      // Otherwise every node's poll would commit a record each second.
      if (!stored.equals(confirmedMaps.get(shard))) {
        connection.confirmReads();
        confirmedMaps.put(shard, stored);
      }
      mergeMap(stored);
      if (stored.shardAddresses().size() < storedAddresses.size()) {
        // The shard may have gone back to before an addition.
        new StoredMap(stored.map(), storedAddresses).register(connection);
      }
    }
  }

  synchronized void mergeMap(StoredMap stored) {
    if (isClosed) {
      return;
    }
    List<String> addresses = stored.shardAddresses();
    if (addresses.size() > storedAddresses.size()) {
      storedAddresses = addresses;
    }
    while (shards.size() < addresses.size()) {
      DatabaseUrl url = urls.getFirst().withAddress(addresses.get(shards.size()));
      LOG.info("Discovered database shard={} at {}", shards.size(), url);
      openShard(url);
    }
    PartitionMap next = isMapLoaded ? map.merge(stored.map(), _ -> true) : stored.map();
    isMapLoaded = true;
    if (!next.equals(map)) {
      LOG.info("The partition map has version={}", next.getVersion());
      map = next;
      mapListeners.forEach(listener -> listener.accept(next));
    }
  }

  private void openShard(DatabaseUrl url) {
    Semaphore requests = new Semaphore(0);
    Shard shard = new Shard(shards.size(), url, nodeRole, requests::release);
    urls.add(url);
    // Listeners first: whoever sees the shard in the list can rely on their state for it.
    shardListeners.forEach(listener -> listener.accept(shard));
    shards = ImmutableList.<Shard>builder().addAll(shards).add(shard).build();
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .name("partition-map-" + shard.getIndex())
            .start(() -> serveRequests(shard, requests)));
  }

  private void serveRequests(Shard shard, Semaphore requests) {
    try {
      while (true) {
        if (shard.getIndex() == 0) {
          boolean _ = requests.tryAcquire(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        } else {
          requests.acquire();
        }
        requests.drainPermits();
        try {
          synchronizeMap(shard);
        } catch (SQLException e) {
          LOG.debug("Cannot read the partition map of shard={}", shard.getIndex(), e);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    threads.forEach(Thread::interrupt);
    shards.forEach(Shard::close);
  }
}
