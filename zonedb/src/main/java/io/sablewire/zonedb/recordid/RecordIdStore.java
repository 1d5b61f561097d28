package io.sablewire.zonedb.recordid;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Partitions;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Rows;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Reads {@code record_ids}, and gives ids to records that another interface wrote. A row may
 * outlive its record, so callers match rows with the records of a snapshot.
 */
public final class RecordIdStore {
  private static final SessionProfile PROFILE =
      SessionProfile.createIndexed(
          "record-ids",
          4,
          Duration.ofSeconds(30),
          // Releases the domain lock of an API node that is frozen or cut off.
          Map.of("idle_in_transaction_session_timeout", "1500ms"));
  private static final String SELECT = "SELECT * FROM record_ids WHERE zone_id = ? ";

  private final ZoneDatabase database;

  public RecordIdStore(ZoneDatabase database) {
    this.database = database;
  }

  public Map<RecordKey, RecordIdentity> findByIds(Zone zone, Collection<String> ids)
      throws SQLException {
    return readRows(zone, "AND id = ANY (?::text[])", Pipeline.toTexts(ids, id -> id));
  }

  public Map<RecordKey, RecordIdentity> findByNames(Zone zone, Collection<NameKey> names)
      throws SQLException {
    Object keys = Pipeline.toByteArrays(names, name -> name.bytes().array());
    return readRows(zone, "AND name_key = ANY (?::bytea[])", keys);
  }

  /** Reads the first {@code limit} rows of a zone, in name order. */
  public Map<RecordKey, RecordIdentity> listRows(Zone zone, long limit) throws SQLException {
    return readRows(zone, "ORDER BY name_key LIMIT ?", limit);
  }

  /**
   * Inserts the {@code identities} whose keys have no row. Deletes {@code staleKeys}, which had no
   * record at the domain version {@code version}, unless the zone has changed since.
   */
  public void reconcileRows(
      Zone zone,
      long version,
      Map<RecordKey, RecordIdentity> identities,
      Collection<RecordKey> staleKeys)
      throws SQLException {
    database.runWithRerouting(
        () -> {
          writeRows(zone, version, identities, staleKeys);
          return true;
        });
  }

  private void writeRows(
      Zone zone,
      long version,
      Map<RecordKey, RecordIdentity> identities,
      Collection<RecordKey> staleKeys)
      throws SQLException {
    Shard shard = database.getShard(zone.id());
    try (Connection connection = shard.getUnconfirmedConnection(PROFILE)) {
      connection.setAutoCommit(false);
      RecordIdUpdates updates = new RecordIdUpdates();
      // Under the domain lock, this transaction cannot deadlock with a group commit.
      createFencedPipeline(shard, zone)
          .addCommand(
              "SELECT FROM domains WHERE name = ? FOR NO KEY UPDATE", zone.domain().toString())
          .addQuery(
              "SELECT version FROM zones WHERE id = ? AND NOT deleted",
              row -> {
                if (row.getLong(1) <= version) {
                  staleKeys.forEach(updates::removeIdentity);
                }
                identities.forEach(updates::putIdentity);
              },
              zone.id())
          .execute(connection);
      Pipeline pipeline = new Pipeline();
      updates.addStatements(pipeline, "DO NOTHING");
      pipeline.addCommand("COMMIT").execute(connection);
    }
  }

  private Map<RecordKey, RecordIdentity> readRows(Zone zone, String clause, Object parameter)
      throws SQLException {
    Map<RecordKey, RecordIdentity> identities = new HashMap<>();
    Pipeline.RowHandler handler =
        row ->
            identities.put(
                new RecordKey(
                    zone.id(),
                    Rows.readNameKey(row),
                    row.getInt("type"),
                    Bytes.wrap(row.getBytes("rdata_hash"))),
                new RecordIdentity(row.getString("id"), row.getString("attributes")));
    return database.runWithRerouting(
        () -> {
          Shard shard = database.getShard(zone.id());
          try (Connection connection = shard.getPrimaryConnection(PROFILE)) {
            createFencedPipeline(shard, zone)
                .addQuery(SELECT + clause, handler, zone.id(), parameter)
                .execute(connection);
          }
          return identities;
        });
  }

  private static Pipeline createFencedPipeline(Shard shard, Zone zone) {
    return new Pipeline().addFence(shard, IntStream.of(Partitions.getPartition(zone.id())));
  }
}
