package io.sablewire.api.forward;

import com.google.common.net.HostAndPort;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.Timeouts;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.ext.web.Router;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;

/**
 * Keeps the {@link ShardOwners} current, from the distances that the API nodes report to each
 * other. Thread-safe. See journal/colocation.md.
 */
public final class OwnerTracker {
  /** The reply is the bit set of the shards whose primary is distant from that node. */
  private static final String PATH = "/distant-shards";

  private static final Duration POLL_INTERVAL = Timeouts.scaleMillis(400);

  /** A node that has not reported for this long is near no primary. */
  private static final Duration REPORT_TIMEOUT = Timeouts.scaleMillis(2000);

  private record Report(BitSet distantShards, long timeNanos) {}

  private final ZoneDatabase database;
  private final List<HostAndPort> addresses;
  private final HostAndPort self;
  private final Map<HostAndPort, Report> reports = new ConcurrentHashMap<>();
  private volatile ShardOwners owners;

  OwnerTracker(ZoneDatabase database, List<HostAndPort> addresses, HostAndPort self) {
    this.database = database;
    this.addresses = addresses.isEmpty() ? List.of(self) : Peers.sortAddresses(addresses);
    this.self = self;
    addresses.forEach(address -> reports.put(address, new Report(new BitSet(), System.nanoTime())));
    owners = computeOwners();
  }

  void registerRoute(Router adminRouter) {
    adminRouter
        .get(PATH)
        .handler(context -> context.end(Buffer.buffer(findDistantShards().toByteArray())));
  }

  /** {@code client} returns the body of a path of a node, within a timeout. */
  void runPolls(BiFunction<HostAndPort, String, Future<Buffer>> client)
      throws InterruptedException {
    while (true) {
      for (HostAndPort address : addresses) {
        if (!address.equals(self)) {
          client
              .apply(address, PATH)
              .onSuccess(
                  body -> {
                    BitSet distantShards = BitSet.valueOf(body.getBytes());
                    reports.put(address, new Report(distantShards, System.nanoTime()));
                    updateOwners();
                  });
        }
      }
      Thread.sleep(POLL_INTERVAL);
      updateOwners();
    }
  }

  /** Returns owners that cover {@code shardIndex}, which must be a known shard. */
  ShardOwners getOwners(int shardIndex) {
    if (shardIndex >= owners.getShardCount()) {
      updateOwners();
    }
    return owners;
  }

  /** Returns whether this node is listed among its peers, and owns the shard. */
  public boolean ownsShard(Shard shard) {
    return reports.containsKey(self)
        && addresses.get(getOwners(shard.getIndex()).getOwner(shard.getIndex())).equals(self);
  }

  private synchronized void updateOwners() {
    owners = computeOwners();
  }

  private ShardOwners computeOwners() {
    List<BitSet> distantShards = new ArrayList<>();
    for (HostAndPort address : addresses) {
      Report report = reports.get(address);
      if (address.equals(self)) {
        distantShards.add(findDistantShards());
      } else if (report != null
          && System.nanoTime() - report.timeNanos() < REPORT_TIMEOUT.toNanos()) {
        distantShards.add(report.distantShards());
      } else {
        distantShards.add(new BitSet());
        distantShards.getLast().set(0, Partitions.COUNT);
      }
    }
    return new ShardOwners(database.getShards().size(), distantShards);
  }

  private BitSet findDistantShards() {
    BitSet distantShards = new BitSet();
    database.getShards().forEach(it -> distantShards.set(it.getIndex(), it.isPrimaryDistant()));
    return distantShards;
  }
}
