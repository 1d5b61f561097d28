package io.sablewire.zonedb.query;

import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.zonedb.Rows;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.snapshot.PostgresSnapshot;
import io.sablewire.zonedb.snapshot.SnapshotSource;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads zones and changes for API clients. Methods block, and reach every row by an index. */
public final class ZoneQueries {
  private static final Statements STATEMENTS = Statements.create("query", 8);
  private static final SnapshotSource SNAPSHOTS =
      new SnapshotSource("view", 8, Duration.ofSeconds(30));
  private static final String SELECT_ZONES =
      """
      SELECT zones.*, (SELECT version FROM domains WHERE name = zones.domain) AS domain_version
      FROM zones
      """;
  private static final Comparator<ZoneRow> ID_ORDER =
      Comparator.comparingLong(row -> row.zone().id());

  private final ZoneDatabase database;

  public ZoneQueries(ZoneDatabase database) {
    this.database = database;
  }

  /** Opens a snapshot of the primary that holds {@code domain}, for a {@link ZoneView}. */
  public PostgresSnapshot openSnapshot(DnsName domain) {
    return SNAPSHOTS.openOnPrimary(database.getShard(domain));
  }

  /** Finds a zone, deleted or not. */
  public Optional<ZoneRow> findZone(long zoneId) throws SQLException {
    return STATEMENTS.findRow(
        database.getShard(zoneId), SELECT_ZONES + "WHERE id = ?", ZoneQueries::readZoneRow, zoneId);
  }

  /** Returns the first zones after {@code afterId} in id order, of one account or of all. */
  public List<ZoneRow> listZones(@Nullable String account, long afterId, int limit)
      throws SQLException {
    String sql = SELECT_ZONES + "WHERE NOT deleted AND id > ? %s ORDER BY id LIMIT ?";
    List<ZoneRow> rows = new ArrayList<>();
    for (Shard shard : database.getShards()) {
      rows.addAll(
          account == null
              ? readZoneRows(shard, sql.formatted(""), afterId, limit)
              : readZoneRows(shard, sql.formatted("AND account = ?"), afterId, account, limit));
    }
    return rows.stream().sorted(ID_ORDER).limit(limit).toList();
  }

  /** Returns the zones of {@code domains} that are not deleted, in id order. */
  public List<ZoneRow> listZonesOfDomains(Collection<DnsName> domains) throws SQLException {
    Map<Shard, List<String>> namesByShard = new HashMap<>();
    for (DnsName domain : domains) {
      namesByShard
          .computeIfAbsent(database.getShard(domain), _ -> new ArrayList<>())
          .add(domain.toString());
    }
    List<ZoneRow> rows = new ArrayList<>();
    for (Map.Entry<Shard, List<String>> entry : namesByShard.entrySet()) {
      Object names = entry.getValue().toArray(String[]::new);
      String sql = SELECT_ZONES + "WHERE NOT deleted AND domain = ANY (?)";
      rows.addAll(readZoneRows(entry.getKey(), sql, names));
    }
    rows.sort(ID_ORDER);
    return rows;
  }

  /** Finds a change, unless it does not exist or retention has removed it. */
  public Optional<Change> findChange(DnsName domain, long version) throws SQLException {
    return STATEMENTS.findRow(
        database.getShard(domain),
        "SELECT * FROM changes WHERE domain = ? AND version = ?",
        row -> Rows.readChange(row, domain),
        domain.toString(),
        version);
  }

  private static List<ZoneRow> readZoneRows(Shard shard, String sql, Object... parameters)
      throws SQLException {
    return STATEMENTS.readRows(shard, sql, ZoneQueries::readZoneRow, parameters);
  }

  private static ZoneRow readZoneRow(ResultSet row) throws SQLException {
    return new ZoneRow(
        Rows.readZone(row),
        row.getString("account"),
        row.getLong("version"),
        row.getLong("domain_version"),
        row.getBoolean("deleted"));
  }
}
