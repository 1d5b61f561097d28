package io.sablewire.zonedb.transfer;

import io.sablewire.core.model.Partitions;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the records of a zone's generation readable after an import or a deletion replaces it. */
public final class GenerationLease implements AutoCloseable {
  /** Far above the time for which an export's client may stall. */
  public static final Duration EXPIRY = Duration.ofMinutes(10);

  private static final Logger LOG = LoggerFactory.getLogger(GenerationLease.class);
  private static final Duration RENEWAL_INTERVAL = Duration.ofMinutes(1);
  private static final SessionProfile PROFILE =
      SessionProfile.createIndexed("lease", 2, Duration.ofSeconds(30), Map.of());

  private static final String IS_LIVE_OR_RETAINED =
      """
      SELECT FROM zones WHERE id = ? AND generation = ? AND NOT deleted
      UNION ALL
      SELECT FROM detached_generations WHERE zone_id = ? AND generation = ? AND replaced_at IS NOT NULL
      """;

  private final ZoneDatabase database;
  private final Zone zone;
  private final UUID id = UUID.randomUUID();
  private final boolean isEffective;
  private long renewalNanos = System.nanoTime();

  GenerationLease(ZoneDatabase database, Zone zone) throws SQLException {
    this.database = database;
    this.zone = zone;
    runStatement(
        "INSERT INTO generation_leases VALUES (?, ?) ON CONFLICT DO NOTHING",
        id,
        zone.generation());
    // If it is intact after that commit, every cleaner that finds it retired also sees the lease.
    isEffective = isLiveOrRetained(zone.generation());
  }

  void renewIfDue() throws SQLException {
    if (System.nanoTime() - renewalNanos > RENEWAL_INTERVAL.toNanos()) {
      runStatement("UPDATE generation_leases SET renewed_at = now() WHERE id = ?", id);
      renewalNanos = System.nanoTime();
    }
  }

  /** Returns true only if no cleaner has deleted a record of one of the zone's generations yet. */
  boolean isIntact(long generation) throws SQLException {
    return (isEffective
            && generation == zone.generation()
            && runStatement("SELECT FROM generation_leases WHERE id = ?", id))
        || isLiveOrRetained(generation);
  }

  private boolean isLiveOrRetained(long generation) throws SQLException {
    return runStatement(IS_LIVE_OR_RETAINED, zone.id(), generation, zone.id(), generation);
  }

  /** Returns whether the statement has returned a row. */
  private boolean runStatement(String sql, Object... parameters) throws SQLException {
    return database.runWithRerouting(
        () -> {
          Shard shard = database.getShard(zone.id());
          List<Boolean> rows = new ArrayList<>();
          try (Connection connection = shard.getPrimaryConnection(PROFILE)) {
            new Pipeline()
                .addFence(shard, IntStream.of(Partitions.getPartition(zone.id())))
                .addQuery(sql, _ -> rows.add(true), parameters)
                .execute(connection);
          }
          return !rows.isEmpty();
        });
  }

  @Override
  public void close() {
    try {
      runStatement("DELETE FROM generation_leases WHERE id = ?", id);
    } catch (SQLException e) {
      LOG.debug("Cannot release the lease of generation={}; it expires", zone.generation(), e);
    }
  }
}
