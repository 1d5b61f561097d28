package io.sablewire.zonedb.query;

import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Runs single statements on a shard's primary, so that a client reads its own writes. */
record Statements(SessionProfile profile) {
  interface RowReader<T> {
    T readRow(ResultSet row) throws SQLException;
  }

  static Statements create(String poolName, int maxConnections) {
    return new Statements(
        SessionProfile.createIndexed(poolName, maxConnections, Duration.ofSeconds(30), Map.of()));
  }

  <T> List<T> readRows(Shard shard, String sql, RowReader<T> reader, Object... parameters)
      throws SQLException {
    try (Connection connection = shard.getPrimaryConnection(profile);
        PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      try (ResultSet row = statement.executeQuery()) {
        List<T> values = new ArrayList<>();
        while (row.next()) {
          values.add(reader.readRow(row));
        }
        return values;
      }
    }
  }

  <T> Optional<T> findRow(Shard shard, String sql, RowReader<T> reader, Object... parameters)
      throws SQLException {
    return readRows(shard, sql, reader, parameters).stream().findFirst();
  }
}
