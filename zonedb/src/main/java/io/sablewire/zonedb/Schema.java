package io.sablewire.zonedb;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.sablewire.core.model.Labels;
import io.sablewire.core.model.PartitionMap;
import io.sablewire.core.model.Setting;
import io.sablewire.zonedb.backup.StalledBackups;
import io.sablewire.zonedb.query.RevocationKeys;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.flywaydb.core.Flyway;
import org.flywaydb.core.api.FlywayException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Migrates the shards, and checks that each one is where the configuration says it is. */
final class Schema {
  /** Raise this when a migration changes data that an older program would misread. */
  static final int FORMAT_VERSION = 2;

  private static final Logger LOG = LoggerFactory.getLogger(Schema.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
  private static final int RETRIES_PER_WARNING = 50;

  private static final Duration LOCK_RETRY_INTERVAL = Duration.ofSeconds(3);

  /** {@code shardCount} is the number of shards when this one was created. */
  private record Identity(int formatVersion, UUID deploymentId, int shardIndex, int shardCount) {}

  private interface Attempt {
    void run() throws SQLException, InterruptedException;
  }

  private interface FlywayAction {
    void run(Flyway flyway) throws SQLException;
  }

  private final ShardDirectory directory;

  Schema(ShardDirectory directory) {
    this.directory = directory;
  }

  void migrate(boolean acceptsLostShards, ZoneDatabase.HistoryProbe history)
      throws InterruptedException {
    retryUntilAvailable(
        () -> {
          // Checked first, so that a wrong configuration leaves no mark on an empty database.
          findMissingShards();
          List<Shard> shards = directory.getShards();
          List<Shard> lostShards = findLostShards(shards, history);
          if (!acceptsLostShards && !lostShards.isEmpty()) {
            throw new IllegalStateException(
                ("Database shard=%d is empty, but is not part of a new deployment: correct its"
                        + " --database-url, or run 'sablewire restore --shard'")
                    .formatted(lostShards.getFirst().getIndex()));
          }
          UUID deploymentId = findDeploymentId(shards).orElseGet(UUID::randomUUID);
          SessionProfile profile = createMigrationProfile(shards);
          for (Shard shard : shards) {
            migrateShard(shard, profile);
            registerSettings(shard);
            deploymentId = registerShard(shard, deploymentId, lostShards.contains(shard));
          }
          findMissingShards();
          registerMaps(shards);
          checkMigration();
        });
  }

  void awaitMigration() throws InterruptedException {
    retryUntilAvailable(
        () -> {
          List<Integer> missing = findMissingShards();
          // A configured shard has no partitions before it is added, so a node need not wait for
          // it.
          int addedCount = directory.getStoredAddresses().size();
          missing.removeIf(index -> addedCount > 0 && index >= addedCount);
          loadMap(missing);
          for (Shard shard : directory.getShards()) {
            if (addedCount == 0 || shard.getIndex() < addedCount) {
              checkNoPendingMigration(shard);
            }
          }
        });
  }

  void checkMigration() throws SQLException {
    loadMap(findMissingShards());
  }

  void publishAddresses() throws InterruptedException {
    retryUntilAvailable(directory::publishAddresses);
  }

  UUID readDeploymentId() throws InterruptedException {
    List<UUID> ids = new ArrayList<>();
    retryUntilAvailable(() -> findDeploymentId(directory.getShards()).ifPresent(ids::add));
    return ids.getFirst();
  }

  private void loadMap(List<Integer> missing) throws SQLException {
    if (!missing.isEmpty()) {
      throw new SQLException(
          "shards=%s have no schema: start an API node or run 'sablewire shards add'"
              .formatted(missing),
          "57P03");
    }
    directory.loadMap();
  }

  /**
   * Returns the empty shards that should have partitions or, as shard 0, the accounts. Without any
   * map, {@code history} decides: the shards that still have data may be unknown to this process.
   */
  private static List<Shard> findLostShards(List<Shard> shards, ZoneDatabase.HistoryProbe history)
      throws SQLException, InterruptedException {
    // Identities are read last: a concurrent first start stores them before any map or change.
    PartitionMap map = findMergedMap(shards).orElse(null);
    if (map == null && (listEmptyShards(shards).isEmpty() || !history.hasSavedChanges())) {
      return List.of();
    }
    return listEmptyShards(shards).stream()
        .filter(
            shard ->
                map == null
                    || shard.getIndex() == 0
                    || !map.listPartitions(shard.getIndex()).isEmpty())
        .toList();
  }

  private static List<Shard> listEmptyShards(List<Shard> shards) throws SQLException {
    List<Shard> emptyShards = new ArrayList<>();
    for (Shard shard : shards) {
      if (readIdentity(shard) == null) {
        emptyShards.add(shard);
      }
    }
    return emptyShards;
  }

  private static Optional<PartitionMap> findMergedMap(List<Shard> shards) throws SQLException {
    List<PartitionMap> maps = new ArrayList<>();
    for (Shard shard : shards) {
      findMap(shard).ifPresent(found -> maps.add(found.map()));
    }
    return maps.stream().reduce((first, second) -> first.merge(second, _ -> true));
  }

  /** Shard 0 may be the empty one, after it has lost its data. */
  private static Optional<UUID> findDeploymentId(List<Shard> shards) throws SQLException {
    for (Shard shard : shards) {
      Identity identity = readIdentity(shard);
      if (identity != null) {
        return Optional.of(identity.deploymentId());
      }
    }
    return Optional.empty();
  }

  /** Gives each shard a map and every address. A new shard has its map before others know of it. */
  private void registerMaps(List<Shard> shards) throws SQLException {
    int initialShardCount = requireNonNull(readIdentity(shards.getFirst())).shardCount();
    PartitionMap map =
        findMergedMap(shards).orElseGet(() -> PartitionMap.createInitial(initialShardCount));
    StoredMap stored = new StoredMap(map, directory.listAddresses().subList(0, shards.size()));
    for (Shard shard : shards.reversed()) {
      try (Connection connection = shard.getPrimaryConnection()) {
        stored.register(connection);
        if (shard.getIndex() == 0 && shards.size() > 1) {
          recordShardCount(connection, shards.size());
        }
      }
    }
  }

  private static void recordShardCount(Connection connection, int count) throws SQLException {
    List<String> keys =
        Pipeline.queryRows(
            connection,
            "SELECT key FROM revocations WHERE starts_with(key, ?)",
            row -> row.getString(1),
            RevocationKeys.SHARD_COUNT_PREFIX);
    new Pipeline()
        .addCommand(
            "INSERT INTO revocations VALUES (?) ON CONFLICT DO NOTHING",
            RevocationKeys.formatRaisedShardCount(Set.copyOf(keys), count))
        .execute(connection);
  }

  private static Optional<StoredMap> findMap(Shard shard) throws SQLException {
    try (Connection connection = shard.getPrimaryConnection()) {
      return StoredMap.find(connection);
    }
  }

  private static void retryUntilAvailable(Attempt attempt) throws InterruptedException {
    for (int retryCount = 1; ; retryCount++) {
      try {
        attempt.run();
        return;
      } catch (SQLException e) {
        if (!SqlErrors.isTransient(e)) {
          throw new IllegalStateException("Cannot open the database: " + e.getMessage(), e);
        }
        if (retryCount % RETRIES_PER_WARNING == 1 || SqlErrors.isLockTimeout(e)) {
          LOG.info("Waiting for the database: {}", e.getMessage());
        }
        Thread.sleep(SqlErrors.isLockTimeout(e) ? LOCK_RETRY_INTERVAL : RETRY_INTERVAL);
      }
    }
  }

  /** Writers queue behind a migration that waits for a lock. An autovacuum yields after 1 s. */
  private static SessionProfile createMigrationProfile(List<Shard> shards) throws SQLException {
    long upgradeTime = 0;
    for (Shard shard : shards) {
      try (Connection connection = shard.getPrimaryConnection()) {
        upgradeTime = Math.max(upgradeTime, FormatUpgrade.readTime(connection));
      }
    }
    return new SessionProfile(
        "migration",
        2,
        Duration.ZERO,
        Map.of(
            "lock_timeout", "1200ms", "sablewire.format_upgrade_time", Long.toString(upgradeTime)));
  }

  /** On an older schema, this program's statements would fail like those of a malformed domain. */
  private static void checkNoPendingMigration(Shard shard) throws SQLException {
    runFlyway(
        shard,
        SessionProfile.DEFAULT,
        flyway -> {
          if (flyway.info().pending().length > 0) {
            throw new SQLException(
                "shard=%d has the schema of an earlier release: start an API node of this one"
                    .formatted(shard.getIndex()),
                "57P03");
          }
        });
  }

  private static void migrateShard(Shard shard, SessionProfile profile) throws SQLException {
    runFlyway(
        shard,
        profile,
        flyway -> {
          // Migrating takes a lock even if nothing is pending, and a frozen node would keep it.
          if (!flyway.validateWithResult().validationSuccessful) {
            StalledBackups.terminateSessions(shard);
            try (Connection connection = shard.getPrimaryConnection()) {
              new Pipeline().addCommand(Autovacuums.formatCancellation("%")).execute(connection);
            }
            flyway.migrate();
          }
        });
  }

  private static void runFlyway(Shard shard, SessionProfile profile, FlywayAction action)
      throws SQLException {
    try {
      action.run(
          Flyway.configure()
              .dataSource(shard.createPrimaryDataSource(profile))
              .placeholderReplacement(false)
              .load());
    } catch (FlywayException e) {
      for (Throwable cause : Throwables.getCausalChain(e)) {
        if (cause instanceof SQLException error && SqlErrors.isTransient(error)) {
          throw error;
        }
      }
      throw e;
    }
  }

  /** Tells {@code update_zone_settings} which settings to validate, and how. */
  private static void registerSettings(Shard shard) throws SQLException {
    List<Setting> settings = List.of(Setting.values());
    try (Connection connection = shard.getPrimaryConnection()) {
      new Pipeline()
          .addCommand(
              """
              INSERT INTO setting_formats SELECT * FROM unnest(?::text[], ?::text[])
              ON CONFLICT (name) DO UPDATE SET format = excluded.format
              """,
              Pipeline.toTexts(settings, setting -> setting),
              Pipeline.toTexts(settings, setting -> Labels.getLabel(setting.getFormat())))
          .execute(connection);
    }
  }

  /** Stores the shard's identity unless it has one, and returns its deployment id. */
  private UUID registerShard(Shard shard, UUID deploymentId, boolean awaitsRestore)
      throws SQLException {
    try (Connection connection = shard.getPrimaryConnection();
        PreparedStatement statement =
            connection.prepareStatement(
                """
                INSERT INTO shard_identity
                  (format_version, deployment_id, shard_index, shard_count, awaits_restore)
                VALUES (?, ?, ?, ?, ?)
                ON CONFLICT (is_singleton) DO UPDATE SET is_singleton = true
                RETURNING deployment_id
                """)) {
      statement.setInt(1, FORMAT_VERSION);
      statement.setObject(2, deploymentId);
      statement.setInt(3, shard.getIndex());
      statement.setInt(4, directory.getShards().size());
      statement.setBoolean(5, awaitsRestore);
      try (ResultSet row = statement.executeQuery()) {
        row.next();
        return row.getObject(1, UUID.class);
      }
    }
  }

  /** Checks the stored identities, and returns the indexes of the shards that have none. */
  List<Integer> findMissingShards() throws SQLException {
    List<Integer> missing = new ArrayList<>();
    UUID deploymentId = null;
    for (int index = 0; index < directory.getShards().size(); index++) {
      Shard shard = directory.getShards().get(index);
      Identity stored = readIdentity(shard);
      if (stored == null) {
        missing.add(shard.getIndex());
        continue;
      }
      checkState(
          stored.formatVersion() <= FORMAT_VERSION,
          "Database shard=%s has format_version=%s, but this program reads format_version=%s",
          shard.getIndex(),
          stored.formatVersion(),
          FORMAT_VERSION);
      int configuredCount = directory.getShards().size();
      Optional<StoredMap> map = findMap(shard);
      checkState(
          stored.shardIndex() == index
              && (map.isPresent() || stored.shardCount() <= configuredCount),
          "The database configured as shard %s of %s was created as shard %s of %s: give the same"
              + " --database-url options in the same order",
          shard.getIndex(),
          configuredCount,
          stored.shardIndex(),
          stored.shardCount());
      checkState(
          deploymentId == null || deploymentId.equals(stored.deploymentId()),
          "Database shard=%s belongs to deployment_id=%s, but the shards before it to %s",
          shard.getIndex(),
          stored.deploymentId(),
          deploymentId);
      deploymentId = stored.deploymentId();
      map.ifPresent(directory::mergeMap);
    }
    return missing;
  }

  private static @Nullable Identity readIdentity(Shard shard) throws SQLException {
    try (Connection connection = shard.getPrimaryConnection();
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT format_version, deployment_id, shard_index, shard_count"
                    + " FROM shard_identity");
        ResultSet row = statement.executeQuery()) {
      return row.next()
          ? new Identity(row.getInt(1), row.getObject(2, UUID.class), row.getInt(3), row.getInt(4))
          : null;
    } catch (SQLException e) {
      if (SqlErrors.isUndefinedTable(e)) {
        return null;
      }
      throw e;
    }
  }
}
