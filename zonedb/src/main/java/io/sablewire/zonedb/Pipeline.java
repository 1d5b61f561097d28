package io.sablewire.zonedb;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Prepared statements that share one round trip. Under READ COMMITTED each has its own snapshot. An
 * error skips the statements after it.
 */
public final class Pipeline {
  /** Consumes the current row of a result. */
  @FunctionalInterface
  public interface RowHandler {
    void handleRow(ResultSet row) throws SQLException;
  }

  /** Converts the current row of a result. */
  @FunctionalInterface
  public interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  private static final String FENCE =
      """
      SELECT raise_partition_moved(partition) FROM unnest(?::int[]) AS partition
      WHERE get_byte((SELECT shard_indexes FROM partition_map WHERE is_singleton), partition)
        IS DISTINCT FROM ?
      UNION ALL
      SELECT raise_restore_awaited(shard_index) FROM shard_identity WHERE is_singleton AND awaits_restore
      """;

  private final StringJoiner sql = new StringJoiner(";");
  private final List<Object> parameters = new ArrayList<>();
  private final List<RowHandler> handlers = new ArrayList<>();
  private @Nullable Shard fencedShard;

  /**
   * Adds a statement that fails unless {@code shard} has all {@code partitions}. It must precede a
   * transaction's first use of their rows. The error is transient and makes this node read the
   * shard's map, so the caller looks the shard up again before it retries. It also fails, for any
   * partitions, while the shard awaits a restore.
   */
  public Pipeline addFence(Shard shard, IntStream partitions) {
    fencedShard = shard;
    BitSet distinct = new BitSet();
    partitions.forEach(distinct::set);
    return addCommand(FENCE, distinct.stream().toArray(), shard.getIndex());
  }

  /** Adds a statement whose rows, if any, are ignored. A Java array binds as an SQL array. */
  public Pipeline addCommand(String statement, Object... values) {
    return addQuery(statement, _ -> {}, values);
  }

  public Pipeline addQuery(String statement, RowHandler handler, Object... values) {
    sql.add(statement);
    handlers.add(handler);
    Collections.addAll(parameters, values);
    return this;
  }

  public void execute(Connection connection) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql.toString())) {
      for (int i = 0; i < parameters.size(); i++) {
        statement.setObject(i + 1, parameters.get(i));
      }
      boolean hasRows = statement.execute();
      for (RowHandler handler : handlers) {
        if (hasRows) {
          try (ResultSet rows = statement.getResultSet()) {
            while (rows.next()) {
              handler.handleRow(rows);
            }
          }
        }
        hasRows = statement.getMoreResults();
      }
    } catch (SQLException e) {
      if (fencedShard != null && SqlErrors.isPartitionMoved(e)) {
        fencedShard.reportStaleMap();
      }
      throw e;
    }
  }

  /** Fails while {@code shard} awaits a restore. */
  public static void checkRestored(Shard shard) throws SQLException {
    try (Connection connection = shard.getPrimaryConnection()) {
      new Pipeline().addFence(shard, IntStream.empty()).execute(connection);
    }
  }

  /** Runs one query and returns its converted rows. */
  public static <T> List<T> queryRows(
      Connection connection, String query, RowMapper<T> mapper, Object... values)
      throws SQLException {
    List<T> results = new ArrayList<>();
    new Pipeline()
        .addQuery(query, row -> results.add(mapper.mapRow(row)), values)
        .execute(connection);
    return results;
  }

  /** Returns a {@code bigint[]} parameter. */
  public static <T> Object toLongs(Collection<T> rows, ToLongFunction<T> column) {
    return rows.stream().mapToLong(column).toArray();
  }

  /** Returns an {@code int[]} parameter. */
  public static <T> Object toInts(Collection<T> rows, ToIntFunction<T> column) {
    return rows.stream().mapToInt(column).toArray();
  }

  /** Returns a {@code text[]} parameter. */
  public static <T> Object toTexts(Collection<T> rows, Function<T, ?> column) {
    return rows.stream().map(row -> column.apply(row).toString()).toArray(String[]::new);
  }

  /** Returns a {@code bytea[]} parameter. */
  public static <T> Object toByteArrays(Collection<T> rows, Function<T, byte[]> column) {
    return rows.stream().map(column).toArray(byte[][]::new);
  }
}
