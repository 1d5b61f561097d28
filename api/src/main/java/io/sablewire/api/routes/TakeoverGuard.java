package io.sablewire.api.routes;

import io.sablewire.api.http.BlockingExecutor;
import io.sablewire.api.write.WriteException;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.core.model.DnsName;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Refuses an unconfirmed activation below another account's zone, whose names it would hide. The
 * ancestors may be on other shards, so this check precedes the write. The write itself checks for
 * an owner of the same name.
 */
final class TakeoverGuard {
  private static final int MAX_CONCURRENT_CHECKS = 4096;

  private final BlockingExecutor executor =
      new BlockingExecutor("activation", MAX_CONCURRENT_CHECKS);
  private final ZoneQueries zones;

  TakeoverGuard(ZoneQueries zones) {
    this.zones = zones;
  }

  CompletableFuture<?> checkCreation(WriteRequest.CreateZone creation) {
    if (creation.allowsTakeover() || !creation.status().isOwner()) {
      return CompletableFuture.completedFuture(true);
    }
    return executor.submit(() -> checkAncestors(creation.domain(), creation.account()));
  }

  CompletableFuture<?> checkUpdate(WriteRequest.UpdateZone update) {
    if (update.allowsTakeover() || update.status() == null || !update.status().isOwner()) {
      return CompletableFuture.completedFuture(true);
    }
    return executor.submit(
        () -> {
          ZoneRow row = zones.findZone(update.target().zoneId()).orElse(null);
          return row == null
              || row.isDeleted()
              || row.zone().status().isOwner()
              || checkAncestors(row.zone().domain(), row.account());
        });
  }

  /** Returns true, or throws if the nearest owner above {@code domain} has another account. */
  private boolean checkAncestors(DnsName domain, String account) throws SQLException {
    List<DnsName> ancestors = new ArrayList<>();
    for (DnsName name = domain; !name.isRoot(); name = name.getParent()) {
      ancestors.add(name.getParent());
    }
    Optional<ZoneRow> nearest =
        zones.listZonesOfDomains(ancestors).stream()
            .filter(row -> row.zone().status().isOwner())
            .max(Comparator.comparing(row -> row.zone().domain()));
    if (nearest.isPresent() && !nearest.get().account().equals(account)) {
      throw WriteException.createTakeoverError(
          domain, nearest.get().zone(), nearest.get().account());
    }
    return true;
  }
}
