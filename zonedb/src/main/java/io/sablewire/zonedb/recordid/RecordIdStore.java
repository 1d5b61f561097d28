package io.sablewire.zonedb.recordid;

import io.sablewire.core.model.Partitions;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.PrimaryConnection;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives ids to records that another interface wrote, and deletes the ids of absent records.
 *
 * <p>An id that is assigned from an old snapshot would be a record's second one if, in between, the
 * record got an id and was moved by it. So an assignment needs an unchanged zone, or holds the
 * zone's assignment lock since before its snapshot. No write waits for that lock.
 */
public final class RecordIdStore {
  public static final int MAX_CONNECTIONS = 4;

  private static final Duration IDLE_TIMEOUT = Duration.ofMillis(1500);
  private static final SessionProfile PROFILE =
      SessionProfile.createIndexed(
          "record-ids",
          MAX_CONNECTIONS,
          Duration.ofSeconds(30),
          // Releases the domain lock of an API node that is frozen or cut off.
          Map.of("idle_in_transaction_session_timeout", IDLE_TIMEOUT.toMillis() + "ms"));

  /** The first key of the advisory assignment locks. */
  private static final int ASSIGNMENT_LOCK_CLASS = 0x52494453;

  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(10);
  private static final long DELETED_ZONE_VERSION = -1;

  private final ZoneDatabase database;

  public RecordIdStore(ZoneDatabase database) {
    this.database = database;
  }

  /**
   * Inserts the {@code identities} whose keys have no row, and returns the rows of all these keys.
   * Returns null without inserting if the zone changed after the domain version {@code version}.
   */
  public @Nullable Map<RecordKey, RecordIdentity> tryAssignIds(
      Zone zone, long version, Map<RecordKey, RecordIdentity> identities) throws SQLException {
    Map<RecordKey, RecordIdentity> stored = new HashMap<>();
    runTransaction(
        zone,
        (shard, connection) -> {
          lockAssignments(zone, connection);
          long zoneVersion = lockDomain(shard, zone, connection);
          if (zoneVersion == DELETED_ZONE_VERSION || zoneVersion > version) {
            return new Pipeline();
          }
          return RecordIdQuery.selectKeys(identities.keySet())
              .addStatement(createInsertion(identities), stored);
        });
    return stored.isEmpty() ? null : stored;
  }

  /**
   * Runs {@code reader}, which opens a snapshot, while no other ids are assigned in the zone. Then
   * inserts the {@code newIdentities} of its result.
   */
  public <T> T readAndAssignIds(
      Zone zone, Supplier<T> reader, Function<T, Map<RecordKey, RecordIdentity>> newIdentities)
      throws SQLException {
    AtomicReference<T> result = new AtomicReference<>();
    runTransaction(
        zone,
        (shard, connection) -> {
          lockAssignments(zone, connection);
          setIdleTimeout(connection, SNAPSHOT_TIMEOUT);
          T value = reader.get();
          result.set(value);
          setIdleTimeout(connection, IDLE_TIMEOUT);
          return lockDomain(shard, zone, connection) == DELETED_ZONE_VERSION
              ? new Pipeline()
              : createInsertion(newIdentities.apply(value));
        });
    return Objects.requireNonNull(result.get());
  }

  /**
   * Deletes the rows of {@code keys}, unless the zone changed after the domain version {@code
   * version}.
   */
  public void deleteRows(Zone zone, long version, Collection<RecordKey> keys) throws SQLException {
    RecordIdUpdates updates = new RecordIdUpdates();
    keys.forEach(updates::removeIdentity);
    runTransaction(
        zone,
        (shard, connection) -> {
          long zoneVersion = lockDomain(shard, zone, connection);
          Pipeline pipeline = new Pipeline();
          if (zoneVersion != DELETED_ZONE_VERSION && zoneVersion <= version) {
            updates.addListStatements(pipeline);
          }
          return pipeline;
        });
  }

  private interface TransactionBody {
    /** Returns the statements that are sent together with the COMMIT. */
    Pipeline prepareCommit(Shard shard, Connection connection) throws SQLException;
  }

  private void runTransaction(Zone zone, TransactionBody body) throws SQLException {
    database.runWithRerouting(
        () -> {
          Shard shard = database.getShard(zone.id());
          try (PrimaryConnection connection = shard.getUnconfirmedConnection(PROFILE)) {
            connection.setAutoCommit(false);
            shard.addDurableCommit(body.prepareCommit(shard, connection)).execute(connection);
          }
          shard.checkStandbySettings();
          return true;
        });
  }

  private static Pipeline createInsertion(Map<RecordKey, RecordIdentity> identities) {
    RecordIdUpdates updates = new RecordIdUpdates();
    identities.forEach(updates::putIdentity);
    Pipeline pipeline = new Pipeline();
    updates.addListStatements(pipeline);
    return pipeline;
  }

  private static void lockAssignments(Zone zone, Connection connection) throws SQLException {
    new Pipeline()
        .addCommand(
            "SELECT pg_advisory_xact_lock(?::int, ?::int)",
            ASSIGNMENT_LOCK_CLASS,
            Long.hashCode(zone.id()))
        .execute(connection);
  }

  private static void setIdleTimeout(Connection connection, Duration timeout) throws SQLException {
    new Pipeline()
        .addCommand("SET LOCAL idle_in_transaction_session_timeout = " + timeout.toMillis())
        .execute(connection);
  }

  /**
   * Takes the domain lock, which prevents a deadlock with a group commit. Returns the zone's
   * version.
   */
  private static long lockDomain(Shard shard, Zone zone, Connection connection)
      throws SQLException {
    AtomicLong version = new AtomicLong(DELETED_ZONE_VERSION);
    new Pipeline()
        .addFence(shard, IntStream.of(Partitions.getPartition(zone.id())))
        .addCommand(
            "SELECT FROM domains WHERE name = ? FOR NO KEY UPDATE", zone.domain().toString())
        .addQuery(
            "SELECT version FROM zones WHERE id = ? AND NOT deleted",
            row -> version.set(row.getLong(1)),
            zone.id())
        .execute(connection);
    return version.get();
  }
}
