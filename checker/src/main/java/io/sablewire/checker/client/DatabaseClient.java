package io.sablewire.checker.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.sablewire.checker.history.Event.ChangeRow;
import io.sablewire.checker.history.Operation;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs SQL statements, each on a new connection and in its own transaction. */
public record DatabaseClient(List<String> urls, Map<Long, Integer> shardsByPartition) {
  public static final int PARTITION_COUNT = 256;
  public static final String SQL_STATE_PARTITION_MOVED = "55M00";

  private static final Pattern URL = Pattern.compile("postgresql://([^:]+):([^@]*)@(.+)");

  private interface RowReader<T> {
    T readRow(ResultSet row) throws SQLException;
  }

  public DatabaseClient(List<String> urls) {
    this(urls, new ConcurrentHashMap<>());
  }

  /** Follows the shards' partition maps to the shard that names itself as the zone's owner. */
  public int findShard(long zoneId) throws SQLException {
    long partition = zoneId % PARTITION_COUNT;
    int shard = shardsByPartition.getOrDefault(partition, (int) (partition % urls.size()));
    for (int hopCount = 0; hopCount < urls.size(); hopCount++) {
      int owner =
          Integer.parseInt(queryPrimary(shard, "SELECT get_zone_shard(?)", zoneId).getFirst());
      shardsByPartition.put(partition, owner);
      if (owner == shard) {
        return shard;
      }
      shard = owner;
    }
    throw new SQLException("No shard owns partition=" + partition, SQL_STATE_PARTITION_MOVED);
  }

  /** Returns the first column of each row from the shard's primary. */
  public List<String> queryPrimary(int shard, String sql, Object... parameters)
      throws SQLException {
    try (Connection connection = openConnection(shard, "primary")) {
      return queryRows(connection, sql, row -> row.getString(1), parameters);
    }
  }

  /** Returns the event of the change. Uses a cached shard index, which the fence must correct. */
  public String updateSettings(long zoneId, String patch) throws SQLException {
    String sql = "SELECT update_zone_settings(?, ?::jsonb)";
    Integer cachedShard = shardsByPartition.get(zoneId % PARTITION_COUNT);
    if (cachedShard != null) {
      try {
        return queryPrimary(cachedShard, sql, zoneId, patch).getFirst();
      } catch (SQLException e) {
        if (!SQL_STATE_PARTITION_MOVED.equals(e.getSQLState())) {
          throw e;
        }
      }
    }
    return queryPrimary(findShard(zoneId), sql, zoneId, patch).getFirst();
  }

  public long readVersion(int shard, String domain) throws SQLException {
    return Long.parseLong(
        queryPrimary(shard, "SELECT coalesce(max(version), 0) FROM domains WHERE name = ?", domain)
            .getFirst());
  }

  public List<ChangeRow> readChanges(int shard, String domain, Collection<Long> versions)
      throws SQLException {
    try (Connection connection = openConnection(shard, "primary")) {
      return queryRows(
          connection,
          """
          SELECT changes.*, start_version FROM changes LEFT JOIN import_jobs USING (domain, version)
          WHERE domain = ? AND version = ANY (?)
          """,
          DatabaseClient::readChangeRow,
          domain,
          connection.createArrayOf("bigint", versions.toArray()));
    }
  }

  /** {@code serverType} is "primary" or "secondary". */
  public Connection openConnection(int shard, String serverType) throws SQLException {
    Matcher url = URL.matcher(urls.get(shard));
    if (!url.matches()) {
      throw new IllegalArgumentException("database_urls[" + shard + "] must match " + URL);
    }
    Properties properties = new Properties();
    properties.put("user", url.group(1));
    properties.put("password", url.group(2));
    properties.put("targetServerType", serverType);
    properties.put("hostRecheckSeconds", "1");
    properties.put("connectTimeout", "2");
    properties.put("socketTimeout", "5");
    return DriverManager.getConnection("jdbc:postgresql://" + url.group(3), properties);
  }

  private static ChangeRow readChangeRow(ResultSet row) throws SQLException {
    List<String> details =
        new ArrayList<>(List.of((String[]) row.getArray("setting_names").getArray()));
    boolean isImport = row.getString("kind").equals("import");
    Arrays.stream((byte[][]) row.getArray("name_keys").getArray())
        .map(key -> new String(key, US_ASCII).trim())
        .filter(name -> !isImport && name.matches("w\\d+"))
        .forEach(details::add);
    long zoneId = row.getLong("zone_id");
    return new ChangeRow(
        row.getString("domain"),
        row.getLong("version"),
        zoneId,
        Operation.formatSignature(row.getString("kind"), zoneId, details),
        row.getObject("start_version", Long.class));
  }

  private static <T> List<T> queryRows(
      Connection connection, String sql, RowReader<T> reader, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      List<T> values = new ArrayList<>();
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          values.add(reader.readRow(rows));
        }
      }
      return values;
    }
  }
}
