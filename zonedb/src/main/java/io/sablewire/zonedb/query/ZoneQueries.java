package io.sablewire.zonedb.query;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.store.DomainState;
import io.sablewire.zonedb.HistoryQuery;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Pipeline.RowMapper;
import io.sablewire.zonedb.Rows;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.snapshot.PostgresSnapshot;
import io.sablewire.zonedb.snapshot.SnapshotSource;
import io.sablewire.zonedb.write.RequestId;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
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
    return database.runWithRerouting(
        () -> {
          PostgresSnapshot snapshot = SNAPSHOTS.openOnPrimary(database.getShard(domain));
          try {
            snapshot.checkPartitions(IntStream.of(Partitions.getPartition(domain)));
            return snapshot;
          } catch (RuntimeException e) {
            snapshot.close();
            throw e;
          }
        });
  }

  /** Finds a zone, deleted or not. */
  public Optional<ZoneRow> findZone(long zoneId) throws SQLException {
    return findRow(
        Partitions.getPartition(zoneId),
        SELECT_ZONES + "WHERE id = ?",
        ZoneQueries::readZoneRow,
        zoneId);
  }

  /** Returns the first zones after {@code afterId} in id order, of one account or of all. */
  public List<ZoneRow> listZones(@Nullable String account, long afterId, int limit)
      throws SQLException {
    String sql =
        SELECT_ZONES
            + "WHERE NOT deleted AND id > ? AND id & 255 = ANY (?::int[]) %s ORDER BY id LIMIT ?";
    List<ZoneRow> rows =
        readPartitions(
            Partitions.ALL,
            (shard, partitions) ->
                account == null
                    ? readZoneRows(shard, partitions, sql.formatted(""), afterId, partitions, limit)
                    : readZoneRows(
                        shard,
                        partitions,
                        sql.formatted("AND account = ?"),
                        afterId,
                        partitions,
                        account,
                        limit));
    return rows.stream().limit(limit).toList();
  }

  /** Returns the zones of {@code domains} that are not deleted, in id order. */
  public List<ZoneRow> listZonesOfDomains(Collection<DnsName> domains) throws SQLException {
    String sql = SELECT_ZONES + "WHERE NOT deleted AND domain = ANY (?)";
    Multimap<Integer, DnsName> domainsByPartition =
        Multimaps.index(domains, Partitions::getPartition);
    return readPartitions(
        domainsByPartition.keySet(),
        (shard, partitions) -> {
          List<DnsName> names =
              IntStream.of(partitions)
                  .boxed()
                  .flatMap(p -> domainsByPartition.get(p).stream())
                  .toList();
          return readZoneRows(shard, partitions, sql, Pipeline.toTexts(names, name -> name));
        });
  }

  /** Finds a change, unless it does not exist or retention has removed it. */
  public Optional<Change> findChange(DnsName domain, long version) throws SQLException {
    return findRow(
        Partitions.getPartition(domain),
        """
        SELECT version, history_token, previous_token, zone_id, kind, name_keys, types, setting_names,
          zone_status
        FROM changes WHERE domain = ? AND version = ?
        """,
        row -> Rows.readChange(row, domain),
        domain.toString(),
        version);
  }

  /**
   * What the database's history holds for one version number.
   *
   * @param isUndone whether a restore or the acceptance of a fork has discarded or skipped it
   * @param historyToken the token of its change, or 0 if no such change is retained
   */
  public record HistoryEntry(boolean isUndone, long historyToken) {}

  public HistoryEntry readHistoryEntry(DnsName domain, long version) throws SQLException {
    return findRow(
            Partitions.getPartition(domain),
            """
            SELECT undone_versions @> ?::bigint,
              (SELECT history_token FROM changes WHERE domain = name AND version = ?)
            FROM domains WHERE name = ?
            """,
            row -> new HistoryEntry(row.getBoolean(1), row.getLong(2)),
            version,
            version,
            domain.toString())
        .orElse(new HistoryEntry(false, 0));
  }

  /** Returns whether a request to the zone was saved with {@code requestId}; false for null. */
  public boolean isRequestSaved(long zoneId, @Nullable RequestId requestId) throws SQLException {
    return requestId != null
        && findRow(
                Partitions.getPartition(zoneId),
                "SELECT FROM changes WHERE request_id = ?",
                _ -> true,
                requestId.id())
            .isPresent();
  }

  /** Returns the domains of those {@code states} whose version may belong to a forked history. */
  public Set<DnsName> findUnprovenDomains(List<DomainState> states) throws SQLException {
    return database.runWithRerouting(
        () -> {
          Set<DnsName> unproven = new HashSet<>();
          for (var entry :
              Multimaps.asMap(Multimaps.index(states, state -> database.getShard(state.domain())))
                  .entrySet()) {
            unproven.addAll(
                STATEMENTS.readFencedRows(
                    entry.getKey(),
                    entry.getValue().stream()
                        .mapToInt(state -> Partitions.getPartition(state.domain())),
                    HistoryQuery.FIND_UNPROVEN,
                    HistoryQuery::readDomain,
                    HistoryQuery.createParameters(entry.getValue())));
          }
          return unproven;
        });
  }

  /** Returns when each of {@code versions} was written, unless retention has removed it. */
  public Map<Long, Instant> readChangeTimes(DnsName domain, Collection<Long> versions)
      throws SQLException {
    return ImmutableMap.copyOf(
        STATEMENTS.readRows(
            database.getShard(domain),
            "SELECT version, created_at FROM changes WHERE domain = ? AND version = ANY (?)",
            row -> Map.entry(row.getLong(1), row.getTimestamp(2).toInstant()),
            domain.toString(),
            Longs.toArray(versions)));
  }

  private <T> Optional<T> findRow(
      int partition, String sql, RowMapper<T> mapper, Object... parameters) throws SQLException {
    return STATEMENTS.readPartitionRows(database, partition, sql, mapper, parameters).stream()
        .findFirst();
  }

  private interface ShardReader {
    List<ZoneRow> readRows(Shard shard, int[] partitions) throws SQLException;
  }

  /** Reads each partition from exactly one shard, even during a move. Returns rows in id order. */
  private List<ZoneRow> readPartitions(Collection<Integer> partitions, ShardReader reader)
      throws SQLException {
    return database.runWithRerouting(
        () -> {
          List<ZoneRow> rows = new ArrayList<>();
          for (Map.Entry<Shard, Collection<Integer>> entry :
              Multimaps.index(partitions, database::getShardOfPartition).asMap().entrySet()) {
            rows.addAll(reader.readRows(entry.getKey(), Ints.toArray(entry.getValue())));
          }
          rows.sort(ID_ORDER);
          return rows;
        });
  }

  private static List<ZoneRow> readZoneRows(
      Shard shard, int[] partitions, String sql, Object... parameters) throws SQLException {
    return STATEMENTS.readFencedRows(
        shard, IntStream.of(partitions), sql, ZoneQueries::readZoneRow, parameters);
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
