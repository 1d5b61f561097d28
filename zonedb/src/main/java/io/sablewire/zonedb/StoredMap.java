package io.sablewire.zonedb;

import com.google.common.primitives.Bytes;
import io.sablewire.core.model.PartitionMap;
import io.sablewire.core.model.Partitions;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** One shard's row of {@code partition_map}. {@code shardAddresses} never gets shorter. */
public record StoredMap(PartitionMap map, List<String> shardAddresses) {
  /** Computes a shard's next map from its current one. */
  @FunctionalInterface
  public interface MapUpdate {
    PartitionMap computeMap(PartitionMap current) throws SQLException;
  }

  /** Returns empty if the shard has no schema of this format yet. */
  public static Optional<StoredMap> find(Connection connection) throws SQLException {
    try {
      return Pipeline.queryRows(connection, "SELECT * FROM partition_map", StoredMap::readRow)
          .stream()
          .findAny();
    } catch (SQLException e) {
      if (SqlErrors.isUndefinedTable(e)) {
        return Optional.empty();
      }
      throw e;
    }
  }

  public static StoredMap read(Connection connection) throws SQLException {
    return find(connection)
        .orElseThrow(() -> new SQLException("No API node has created the partition map", "57P03"));
  }

  private static StoredMap readRow(ResultSet row) throws SQLException {
    byte[] shardIndexes = row.getBytes("shard_indexes");
    return new StoredMap(
        new PartitionMap(
            IntStream.range(0, Partitions.COUNT)
                .mapToObj(partition -> Byte.toUnsignedInt(shardIndexes[partition]))
                .toList(),
            List.of((Integer[]) row.getArray("epochs").getArray())),
        List.of((String[]) row.getArray("shard_addresses").getArray()));
  }

  /** Inserts this row unless the shard has one, whose addresses it then extends. */
  void register(Connection connection) throws SQLException {
    new Pipeline()
        .addCommand(
            """
            INSERT INTO partition_map AS old (shard_indexes, epochs, shard_addresses) VALUES (?, ?, ?)
            ON CONFLICT (is_singleton) DO UPDATE SET shard_addresses =
              old.shard_addresses || excluded.shard_addresses[cardinality(old.shard_addresses) + 1:]
            WHERE cardinality(old.shard_addresses) < cardinality(excluded.shard_addresses)
            """,
            encodeShardIndexes(map),
            encodeEpochs(map),
            Pipeline.toTexts(shardAddresses, address -> address))
        .execute(connection);
  }

  /** Replaces the first of the shard's addresses, and keeps the others. */
  static void replaceAddresses(Connection connection, List<String> addresses) throws SQLException {
    new Pipeline()
        .addCommand(
            """
            UPDATE partition_map SET shard_addresses = new || shard_addresses[cardinality(new) + 1:]
            FROM (VALUES (?::text[])) AS configured(new) WHERE shard_addresses[:cardinality(new)] <> new
            """,
            Pipeline.toTexts(addresses, address -> address))
        .execute(connection);
  }

  /** Applies {@code update}, again after a concurrent change, and returns the resulting row. */
  public static StoredMap updateMap(Connection connection, MapUpdate update) throws SQLException {
    String sql =
        "UPDATE partition_map SET shard_indexes = ?, epochs = ? WHERE epochs = ? RETURNING *";
    while (true) {
      StoredMap stored = read(connection);
      PartitionMap next = update.computeMap(stored.map);
      if (next.equals(stored.map)) {
        return stored;
      }
      List<StoredMap> updated =
          Pipeline.queryRows(
              connection,
              sql,
              StoredMap::readRow,
              encodeShardIndexes(next),
              encodeEpochs(next),
              encodeEpochs(stored.map));
      if (!updated.isEmpty()) {
        return updated.getFirst();
      }
    }
  }

  /**
   * Gives a shard those partitions of its incoming move that {@code latest} assigns to it. A source
   * commits that assignment only after the target has committed all rows, so anyone may call this.
   * A target that has since gone back to a partial copy gains nothing.
   *
   * @return the shard's row afterward
   */
  public static StoredMap activatePartitions(
      Connection connection, int shardIndex, PartitionMap latest) throws SQLException {
    return updateMap(
        connection,
        own -> {
          PartitionMap gained = own.merge(latest, p -> latest.getShardIndex(p) == shardIndex);
          if (gained.equals(own)) {
            return own;
          }
          String sql =
              "SELECT unnest(partitions) FROM partition_move WHERE target_shard = ? AND has_all_rows";
          List<Integer> incoming =
              Pipeline.queryRows(connection, sql, row -> row.getInt(1), shardIndex);
          return own.merge(gained, incoming::contains);
        });
  }

  private static byte[] encodeShardIndexes(PartitionMap map) {
    return Bytes.toArray(map.shardIndexes());
  }

  private static Object encodeEpochs(PartitionMap map) {
    return Pipeline.toInts(map.epochs(), epoch -> epoch);
  }
}
