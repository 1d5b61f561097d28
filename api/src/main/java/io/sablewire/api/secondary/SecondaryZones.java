package io.sablewire.api.secondary;

import io.sablewire.api.write.ZoneWriter;
import io.sablewire.api.zonefile.TransferImporter;
import io.sablewire.core.model.SecondarySettings;
import io.sablewire.core.model.Zone;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.SecretCipher;
import io.sablewire.runtime.dns.AddressPolicy;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.query.AccountStore;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.transfer.RefreshQueue;
import java.net.InetAddress;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Keeps secondary zones current, and takes the requests to refresh them. Thread-safe. */
public final class SecondaryZones {
  private static final int ALL_PRIMARIES = -1;

  private final ZoneDatabase database;
  private final RefreshQueue queue;
  private final HostResolver resolver;
  private final RefreshScheduler scheduler;

  /** Starts to refresh the zones of each shard. */
  public SecondaryZones(
      Node node,
      ZoneDatabase database,
      ZoneWriter writer,
      TransferImporter importer,
      AccountStore accounts,
      AddressPolicy policy,
      SecretCipher cipher) {
    this.database = database;
    queue = new RefreshQueue(database);
    resolver = new HostResolver(policy);
    scheduler =
        new RefreshScheduler(
            queue,
            new ZoneRefresh.Services(
                new ZoneQueries(database),
                writer,
                new PrimaryClient(database, writer, importer, resolver, cipher, node.getMetrics()),
                new AccountChecks(accounts)),
            node.getMetrics());
    database.addShardListener(
        shard ->
            node.startThread("secondary-" + shard.getIndex(), () -> scheduler.runRefreshes(shard)));
  }

  /**
   * Has all primaries asked. With {@code needsAxfr}, the zone takes their version whatever its
   * serial.
   */
  public void requestRefresh(long zoneId, boolean needsAxfr) throws SQLException {
    queue.requestRefresh(zoneId, ALL_PRIMARIES, needsAxfr);
    scheduler.wakeUpShard(database.getShard(zoneId));
  }

  /** Stores a NOTIFY. {@code primaryMask} has bit i if primary i may have sent it. */
  public void storeNotify(long zoneId, int primaryMask) throws SQLException {
    queue.requestRefresh(zoneId, primaryMask, false);
    scheduler.wakeUpShard(database.getShard(zoneId));
  }

  /**
   * Resolves all {@code primaries} at once. The result has bit i if primary i has {@code address}.
   */
  public CompletableFuture<Integer> matchAddress(List<Primary> primaries, InetAddress address) {
    CompletableFuture<Integer> result = CompletableFuture.completedFuture(0);
    for (int i = 0; i < primaries.size(); i++) {
      int bit = 1 << i;
      result =
          result.thenCombine(
              resolver.startLookup(primaries.get(i).address().getHost()),
              (mask, addresses) -> addresses.contains(address) ? mask | bit : mask);
    }
    return result;
  }

  /** Returns the status of each secondary zone among {@code zones}, by id. */
  public Map<Long, RefreshQueue.Status> readStatuses(List<Zone> zones) throws SQLException {
    return queue.readStatuses(
        zones.stream()
            .filter(zone -> SecondarySettings.isSecondary(zone.settings()))
            .map(Zone::id)
            .toList());
  }
}
