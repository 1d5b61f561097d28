package io.sablewire.api.dnsupdate;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sablewire.api.http.BlockingExecutor;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.zonedb.query.ZoneQueries;
import io.sablewire.zonedb.query.ZoneRow;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Maps names to zones. An account sees its own zones; an unsigned request sees active zones. */
final class ZoneLocator {
  private static final int MAX_CACHE_ENTRIES = 250_000;
  private static final int MAX_CONCURRENT_LOADS = 16_384;

  private record ZoneKey(String account, DnsName domain) {}

  private final ZoneQueries zones;
  private final BlockingExecutor executor =
      new BlockingExecutor("zone lookup", MAX_CONCURRENT_LOADS);
  // An entry is stale only after its zone is deleted, which the write path detects.
  private final AsyncCache<ZoneKey, @Nullable Long> zoneIds =
      Caffeine.newBuilder().maximumSize(MAX_CACHE_ENTRIES).buildAsync();

  ZoneLocator(ZoneQueries zones) {
    this.zones = zones;
  }

  /** Returns the id of the account's zone {@code domain}, possibly cached. Does not block. */
  CompletableFuture<Optional<Long>> findZoneId(String account, DnsName domain) {
    return zoneIds
        .get(
            new ZoneKey(account, domain),
            (_, _) ->
                executor.submit(
                    () -> findZone(account, List.of(domain)).map(Zone::id).orElse(null)))
        .thenApply(Optional::ofNullable);
  }

  void evictZoneId(String account, DnsName domain) {
    zoneIds.synchronous().invalidate(new ZoneKey(account, domain));
  }

  /** Returns the zones at or above {@code name}, the one with the longest name first. */
  List<Zone> listEnclosingZones(@Nullable String account, DnsName name) throws SQLException {
    List<DnsName> ancestors = new ArrayList<>(List.of(name));
    while (!ancestors.getLast().isRoot()) {
      ancestors.add(ancestors.getLast().getParent());
    }
    return listZones(account, ancestors);
  }

  /** Returns the zone with the longest of the nested names {@code domains}. */
  Optional<Zone> findZone(@Nullable String account, List<DnsName> domains) throws SQLException {
    return listZones(account, domains).stream().findFirst();
  }

  private List<Zone> listZones(@Nullable String account, List<DnsName> domains)
      throws SQLException {
    return zones.listZonesOfDomains(domains).stream()
        .filter(
            row ->
                account == null
                    ? row.zone().status() == ZoneStatus.ACTIVE
                    : row.account().equals(account))
        .map(ZoneRow::zone)
        .sorted(Comparator.comparing(Zone::domain).reversed())
        .toList();
  }
}
