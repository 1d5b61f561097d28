package io.sablewire.zonedb.query;

import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Pipeline.RowMapper;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Runs single statements on a shard's primary, so that a client reads its own writes. */
record Statements(SessionProfile profile) {
  static Statements create(String poolName, int maxConnections) {
    return new Statements(
        SessionProfile.createIndexed(poolName, maxConnections, Duration.ofSeconds(30), Map.of()));
  }

  <T> List<T> readRows(Shard shard, String sql, RowMapper<T> mapper, Object... parameters)
      throws SQLException {
    try (Connection connection = shard.getPrimaryConnection(profile)) {
      return Pipeline.queryRows(connection, sql, mapper, parameters);
    }
  }

  /** Reads rows of {@code partitions}, and fails unless {@code shard} has them all. */
  <T> List<T> readFencedRows(
      Shard shard, IntStream partitions, String sql, RowMapper<T> mapper, Object... parameters)
      throws SQLException {
    List<T> rows = new ArrayList<>();
    try (Connection connection = shard.getPrimaryConnection(profile)) {
      new Pipeline()
          .addFence(shard, partitions)
          .addQuery(sql, row -> rows.add(mapper.mapRow(row)), parameters)
          .execute(connection);
    }
    return rows;
  }

  /** Reads rows of {@code partition} from the shard that has it, and follows a move. */
  <T> List<T> readPartitionRows(
      ZoneDatabase database, int partition, String sql, RowMapper<T> mapper, Object... parameters)
      throws SQLException {
    return database.runWithRerouting(
        () ->
            readFencedRows(
                database.getShardOfPartition(partition),
                IntStream.of(partition),
                sql,
                mapper,
                parameters));
  }

  <T> Optional<T> findRow(Shard shard, String sql, RowMapper<T> mapper, Object... parameters)
      throws SQLException {
    return readRows(shard, sql, mapper, parameters).stream().findFirst();
  }
}
