package io.sablewire.zonedb.backup;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Joiner;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.store.DomainState;
import io.sablewire.runtime.Backoff;
import io.sablewire.runtime.UsageException;
import io.sablewire.zonedb.FormatUpgrade;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.SqlErrors;
import io.sablewire.zonedb.StoredMap;
import io.sablewire.zonedb.history.HistoryBlocks;
import io.sablewire.zonedb.move.ExpiryTimers;
import io.sablewire.zonedb.move.Move;
import io.sablewire.zonedb.move.MovedTable;
import io.sablewire.zonedb.write.StalledSessions;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Gives the partitions of one live shard their content in a backup. The backup is staged in
 * temporary tables, and one transaction then replaces the domains that differ, as a new version.
 * Call the public methods in the order of their declaration. See journal/backup.md.
 */
public final class ShardRestore implements AutoCloseable {

  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration LOCK_RETRY_TIMEOUT = Duration.ofMinutes(5);
  private static final String RESTORED_TIMERS =
      "(SELECT * FROM staged_zone_refreshes WHERE zone_id IN (SELECT id FROM staged_zones))";

  private final Shard shard;
  private final Connection connection;
  private final List<Integer> partitions;
  private final List<Integer> partitionsWithChanges = new ArrayList<>();
  private boolean requiresEmptyShard;
  private long addedSkipCount;
  private long omittedCredentialCount;
  private long withheldPointCount;

  public ShardRestore(Shard shard) throws SQLException {
    this.shard = shard;
    connection = shard.getPrimaryConnection(DatabaseDump.PROFILE);
    partitions = readStablePartitions();
  }

  public List<Integer> getPartitions() {
    return partitions;
  }

  /** Makes {@link #replaceDomains} fail if the shard has received data by then. */
  public void requireEmptyShard() {
    requiresEmptyShard = true;
  }

  public boolean hasData() throws SQLException {
    return queryValue(
        Boolean.class, "SELECT EXISTS (SELECT FROM zones) OR EXISTS (SELECT FROM credentials)");
  }

  /** Loads this shard's partitions from whichever dumps have them. */
  public void stageDumps(List<ShardDump> dumps, DumpTools tools, Path directory)
      throws IOException, SQLException {
    executeSql(StalledSessions.EXEMPT_SESSION);
    SchemaVersion schemaVersion = SchemaVersion.read(connection);
    List<MovedTable> tables =
        MovedTable.readTables(connection).stream()
            .filter(
                table ->
                    !Set.of("activation_intents", "changes", "import_jobs", "signed_updates")
                        .contains(table.name()))
            .toList();
    for (MovedTable table : tables) {
      createStagingTable(table.name());
      createDifferenceView(table);
    }
    createStagingTable("changes");
    createStagingTable("signed_updates");
    createStagingTable("zone_refreshes");
    long formatUpgradeTime = 0;
    List<Integer> partitionsWithoutSerials = new ArrayList<>();
    for (ShardDump dump : dumps) {
      if (!schemaVersion.canLoad(dump.schemaVersion())) {
        throw new UsageException(
            "The backup has %s, but shard=%d has %s: restore it with the release that wrote it",
            dump.schemaVersion(), shard.getIndex(), schemaVersion);
      }
      String history =
          shadowTable(tools, directory.resolve(dump.formatFileName()), "flyway_schema_history");
      formatUpgradeTime = Math.max(formatUpgradeTime, FormatUpgrade.readTime(connection));
      if (!queryValue(Boolean.class, RestoreSerialSql.HAS_SERIALS)) {
        partitionsWithoutSerials.addAll(dump.partitions());
      }
      executeSql("DROP TABLE " + history);
    }
    for (ShardDump dump : dumps) {
      Path file = directory.resolve(dump.formatFileName());
      List<Integer> common = dump.partitions().stream().filter(partitions::contains).toList();
      if (!common.isEmpty()) {
        stagePartitions(tools, file, tables, common);
        stageChanges(tools, file, common);
        stageSignedUpdates(tools, file, common);
        stageExpiryTimers(tools, file, common);
        if (!dump.schemaVersion().protectsRollbackPoints()) {
          withholdIncompletePoints(tools, file, common, formatUpgradeTime);
        }
      }
      if (dump.shardIndex() == 0 && shard.getIndex() == 0) {
        for (String table : List.of("accounts", "credentials")) {
          createStagingTable(table);
          tools.loadTable(connection, file, table, "staged_" + table, "true");
        }
      }
    }
    for (MovedTable table : tables) {
      executeSql("ANALYZE staged_" + table.name());
    }
    new Pipeline()
        .addCommand(
            RestoreSerialSql.ADD_SERIALS,
            Pipeline.toInts(partitionsWithoutSerials, partition -> partition))
        .execute(connection);
    executeSql(RestoreSql.ARCHIVE_STAGED_CHANGES);
    executeSql(RestoreSql.FIND_ALTERED_DOMAINS);
    executeSql(RestoreSql.OMIT_LIVE_SIGNED_UPDATES);
    executeSql(
        "CREATE TEMPORARY TABLE edge_versions (LIKE domains INCLUDING DEFAULTS, serial bigint)");
    executeSql(
        "CREATE TEMPORARY TABLE unbuilt_versions (name text COLLATE \"C\", partition smallint, version bigint)");
  }

  /**
   * Records versions that the lost shard has saved, and that the edge store may lack. {@link
   * Long#MAX_VALUE} stands for an unknown one.
   */
  public void stageUnbuiltVersions(Map<DnsName, Long> versions) throws SQLException {
    Set<Integer> owned = Set.copyOf(partitions);
    List<Map.Entry<DnsName, Long>> rows =
        versions.entrySet().stream()
            .filter(row -> owned.contains(Partitions.getPartition(row.getKey())))
            .toList();
    if (!rows.isEmpty()) {
      new Pipeline()
          .addCommand(
              "INSERT INTO unbuilt_versions SELECT * FROM unnest(?::text[], ?::int[], ?::bigint[])",
              Pipeline.toTexts(rows, Map.Entry::getKey),
              Pipeline.toInts(rows, row -> Partitions.getPartition(row.getKey())),
              Pipeline.toLongs(rows, Map.Entry::getValue))
          .execute(connection);
    }
  }

  /** Records the versions of those {@code states} that belong to this shard. */
  public void stageEdgeVersions(List<DomainState> states) throws SQLException {
    Set<Integer> owned = Set.copyOf(partitions);
    List<DomainState> rows =
        states.stream()
            .filter(state -> owned.contains(Partitions.getPartition(state.domain())))
            .toList();
    new Pipeline()
        .addCommand(
            """
            INSERT INTO edge_versions (name, partition, version, history_token, serial)
            SELECT * FROM unnest(?::text[], ?::int[], ?::bigint[], ?::bigint[], ?::bigint[])
            """,
            Pipeline.toTexts(rows, DomainState::domain),
            Pipeline.toInts(rows, state -> Partitions.getPartition(state.domain())),
            Pipeline.toLongs(rows, state -> state.version().number()),
            Pipeline.toLongs(rows, state -> state.version().historyToken()),
            Pipeline.toLongs(rows, DomainState::serial))
        .execute(connection);
  }

  /** Call it if the change log cannot be read: each domain may have had unbuilt versions. */
  public void assumeUnbuiltVersions() throws SQLException {
    executeSql(RestoreSql.ASSUME_UNBUILT_VERSIONS);
  }

  /**
   * Call it for an empty shard. Makes its domains skip the numbers that only the lost shard knew,
   * if the edge store has none of them or {@code isLogLost} is true.
   */
  public void skipUnrecordedVersions(boolean isLogLost, Duration backupAge) throws SQLException {
    if (isLogLost || queryValue(Boolean.class, "SELECT NOT EXISTS (SELECT FROM edge_versions)")) {
      addedSkipCount = RestoreSkipSql.computeSkipCount(backupAge);
    }
  }

  /** Call it if the edge store has lost its log: the domains that it lacks skip far ahead. */
  public void assumeLostVersions(Duration backupAge) throws SQLException {
    new Pipeline()
        .addCommand("ANALYZE edge_versions")
        .addCommand(RestoreSql.ASSUME_LOST_VERSIONS, Math.max(0, backupAge.toSeconds()))
        .execute(connection);
  }

  /**
   * Blocks the shard's writers until it has committed. Returns the number of replaced domains.
   *
   * @param addsCredentials whether credentials that the shard lacks return, unless they are revoked
   */
  public long replaceDomains(boolean addsCredentials) throws SQLException {
    executeSql("ANALYZE edge_versions, unbuilt_versions, staged_changes");
    String changeColumns = String.join(", ", readTable("changes").columns());
    blockWriters();
    if (!readStablePartitions().equals(partitions)) {
      throw new UsageException(
          "Partitions of shard=%d moved meanwhile; repeat the restore", shard.getIndex());
    }
    if (requiresEmptyShard) {
      executeSql("LOCK TABLE credentials IN EXCLUSIVE MODE");
      if (hasData()) {
        throw new UsageException(
            "shard=%d has received zones, tokens or keys meanwhile, and is unchanged; other shards may be restored."
                + " To delete that data, repeat the restore with --yes",
            shard.getIndex());
      }
    }
    executeSql(RestoreSql.SELECT_DOMAINS);
    new Pipeline().addCommand(RestoreSkipSql.MERGE_SKIPS, addedSkipCount).execute(connection);
    executeSql(RestoreSkipSql.RAISE_VERSIONS);
    executeSql(RestoreSerialSql.RAISE_STAGED_SERIALS);
    executeSql(RestoreSql.FAIL_IMPORT_JOBS);
    executeSql(RestoreSql.DELETE_ROWS);
    executeSql(RestoreSql.INSERT_ROWS);
    executeSql(ExpiryTimers.formatUpdate(RESTORED_TIMERS));
    executeSql(RestoreSql.REPLACE_HISTORY);
    new Pipeline()
        .addCommand(
            RestoreSql.CLEAR_REQUEST_IDS,
            Pipeline.toInts(partitionsWithChanges, partition -> partition))
        .execute(connection);
    executeSql(RestoreSql.INSERT_REQUEST_IDS.formatted(changeColumns));
    executeSql(RestoreSql.INSERT_SIGNED_UPDATES);
    executeSql(RestoreSql.APPEND_CHANGES);
    executeSql(RestoreSkipSql.STORE_APPLIED_SKIPS);
    executeSql(RestoreSerialSql.STORE_FORMER_SERIALS);
    if (shard.getIndex() == 0) {
      executeSql(RestoreSql.OMIT_REVOKED_CREDENTIALS);
      if (!addsCredentials) {
        omittedCredentialCount = queryValue(Long.class, RestoreSql.OMIT_ABSENT_CREDENTIALS);
      }
      executeSql(RestoreSql.REPLACE_CREDENTIALS);
    }
    executeSql("UPDATE shard_identity SET awaits_restore = false WHERE awaits_restore");
    long domainCount = queryValue(Long.class, "SELECT count(*) FROM restored_domains");
    connection.commit();
    connection.setAutoCommit(true);
    executeSql("DISCARD TEMPORARY");
    return domainCount;
  }

  /** Returns how many credentials were left out because they may have been revoked. */
  public long getOmittedCredentialCount() {
    return omittedCredentialCount;
  }

  /** Returns how many of the backup's rollback points may be incomplete. */
  public long getWithheldPointCount() {
    return withheldPointCount;
  }

  /** Ends the session, which rolls back what is not committed. */
  @Override
  public void close() throws SQLException {
    connection.abort(Runnable::run);
  }

  /** Begins the transaction, which ends if this process stalls. */
  @VisibleForTesting
  void blockWriters() throws SQLException {
    executeSql("SELECT pg_advisory_unlock_all()");
    connection.setAutoCommit(false);
    new Backoff(Duration.ofMillis(200), Duration.ofSeconds(2))
        .runWithRetries(LOCK_RETRY_TIMEOUT, SqlErrors::isLockConflict, this::lockTables);
  }

  private boolean lockTables() throws SQLException {
    try {
      executeSql(StalledSessions.formatStallTimeout(STALL_TIMEOUT) + ";" + RestoreSql.LOCK_TABLES);
      return true;
    } catch (SQLException e) {
      if (SqlErrors.isLockConflict(e)) {
        connection.rollback();
        StalledSessions.terminateSessions(shard);
      }
      throw e;
    }
  }

  private MovedTable readTable(String name) throws SQLException {
    return MovedTable.readTables(connection).stream()
        .filter(table -> table.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  private void stageChanges(DumpTools tools, Path file, List<Integer> selected)
      throws IOException, SQLException {
    String condition = readTable("changes").formatPartitionFilter(selected);
    if (tools.loadTableIfPresent(connection, file, "changes", "staged_changes", condition)) {
      partitionsWithChanges.addAll(selected);
    }
  }

  /** The backups of earlier releases lack this table. */
  private void stageSignedUpdates(DumpTools tools, Path file, List<Integer> selected)
      throws IOException, SQLException {
    String condition =
        "deadline_epoch_ms > extract(epoch FROM now() - interval '1 hour') * 1000 AND "
            + readTable("signed_updates").formatPartitionFilter(selected);
    tools.loadTableIfPresent(
        connection, file, "signed_updates", "staged_signed_updates", condition);
  }

  /** The backups of earlier releases lack this table. */
  private void stageExpiryTimers(DumpTools tools, Path file, List<Integer> selected)
      throws IOException, SQLException {
    String condition = "zone_id & 255 IN (%s)".formatted(Joiner.on(',').join(selected));
    tools.loadTableIfPresent(
        connection, file, "zone_refreshes", "staged_zone_refreshes", condition);
    executeSql("ANALYZE staged_zone_refreshes");
  }

  private List<Integer> readStablePartitions() throws SQLException {
    Optional<Move> move = Move.find(connection);
    if (move.isPresent()) {
      throw new UsageException(
          "Cannot restore during the move of %s: run 'shards resume' or 'shards abort'",
          move.get());
    }
    return StoredMap.read(connection).map().listPartitions(shard.getIndex());
  }

  private void createStagingTable(String table) throws SQLException {
    executeSql("CREATE TEMPORARY TABLE staged_%s (LIKE %1$s INCLUDING DEFAULTS)".formatted(table));
  }

  /** The view lists the keys whose live and staged rows differ. */
  private void createDifferenceView(MovedTable table) throws SQLException {
    // A zone's records are counted without a new version, and earlier backups have no count.
    List<String> columns =
        table.columns().stream()
            .filter(column -> !Set.of("record_count", "recount_token").contains(column))
            .toList();
    executeSql(
        """
        CREATE TEMPORARY VIEW differing_%1$s AS
        SELECT %2$s FROM %1$s AS live FULL JOIN staged_%1$s AS staged USING (%2$s)
        WHERE (%3$s) IS DISTINCT FROM (%4$s)
        """
            .formatted(
                table.name(),
                table.formatKeys(),
                MovedTable.joinColumns(columns, column -> "live." + column),
                MovedTable.joinColumns(columns, column -> "staged." + column)));
  }

  private void stagePartitions(
      DumpTools tools, Path file, List<MovedTable> tables, List<Integer> selected)
      throws IOException, SQLException {
    // get_global_generation must resolve the dump's legacy ids.
    String legacyTable = shadowTable(tools, file, "legacy_generations");
    for (MovedTable table : tables) {
      String staged = "staged_" + table.name();
      String filter = table.formatPartitionFilter(selected);
      if (Set.of("retained_record_ids", "version_skips").contains(table.name())
          || HistoryBlocks.TABLES.contains(table.name())) {
        // The backups of earlier releases lack these tables.
        tools.loadTableIfPresent(connection, file, table.name(), staged, filter);
      } else {
        tools.loadTable(connection, file, table.name(), staged, filter);
      }
      if (table.columns().contains("generation")) {
        executeSql(
            """
            UPDATE %s AS staged SET generation = replacement
            FROM %s AS legacy WHERE legacy.generation = staged.generation
            """
                .formatted(staged, legacyTable));
      }
    }
    executeSql("DROP TABLE " + legacyTable);
  }

  private void withholdIncompletePoints(
      DumpTools tools, Path file, List<Integer> selected, long formatUpgradeTime)
      throws IOException, SQLException {
    createStagingTable("partition_map");
    tools.loadTable(connection, file, "partition_map", "staged_partition_map", "true");
    executeSql("ANALYZE staged_detached_generations, staged_partition_map");
    new Pipeline()
        .addQuery(
            "SELECT withhold_incomplete_points('staged_', ?, ?)",
            row -> withheldPointCount += row.getLong(1),
            Pipeline.toInts(selected, partition -> partition),
            formatUpgradeTime)
        .addCommand("DROP TABLE staged_partition_map")
        .execute(connection);
  }

  /** Hides the shard's {@code table} behind the dump's, until the returned table is dropped. */
  private String shadowTable(DumpTools tools, Path file, String table)
      throws IOException, SQLException {
    executeSql("CREATE TABLE pg_temp.%s (LIKE public.%1$s INCLUDING ALL)".formatted(table));
    tools.loadTable(connection, file, table, "pg_temp." + table, "true");
    return "pg_temp." + table;
  }

  private <T> T queryValue(Class<T> type, String sql) throws SQLException {
    return Pipeline.queryRows(connection, sql, row -> row.getObject(1, type)).getFirst();
  }

  @VisibleForTesting
  void executeSql(String statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(statements);
    }
  }
}
