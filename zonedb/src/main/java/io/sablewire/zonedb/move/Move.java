package io.sablewire.zonedb.move;

import io.sablewire.core.model.Labels;
import io.sablewire.zonedb.Pipeline;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * A row of {@code partition_move}. The source has it from the first step to the last, and the
 * target while it holds rows of the move that it does not own.
 */
public record Move(
    UUID id,
    int sourceShard,
    int targetShard,
    List<Integer> partitions,
    State state,
    UUID moverId,
    Instant updateTime) {
  /** PREPARING, COPYING, SWITCHED; or ABORTED after one of the first two. */
  public enum State {
    /** The target's row and the triggers are being created. */
    PREPARING,
    /** The source owns the partitions and captures their changes. */
    COPYING,
    /** The target has every row and the source's map assigns them to it. Cleanup remains. */
    SWITCHED,
    /** The source keeps the partitions. Cleanup remains. */
    ABORTED;

    @Override
    public String toString() {
      return Labels.getLabel(this);
    }
  }

  /** Returns the move that a shard is the source or the target of. */
  public static Optional<Move> find(Connection connection) throws SQLException {
    return queryMove(connection, "SELECT * FROM partition_move");
  }

  static Optional<Move> queryMove(Connection connection, String sql, Object... values)
      throws SQLException {
    return Pipeline.queryRows(connection, sql, Move::readRow, values).stream().findAny();
  }

  private static Move readRow(ResultSet row) throws SQLException {
    return new Move(
        row.getObject("id", UUID.class),
        row.getInt("source_shard"),
        row.getInt("target_shard"),
        List.of((Integer[]) row.getArray("partitions").getArray()),
        Labels.findConstant(State.class, row.getString("state")).orElseThrow(),
        row.getObject("mover_id", UUID.class),
        row.getTimestamp("updated_at").toInstant());
  }

  /** Inserts this row, or takes over the same move. Returns empty if the shard has another move. */
  Optional<Move> register(Connection connection) throws SQLException {
    return queryMove(
        connection,
        """
        INSERT INTO partition_move AS old (id, source_shard, target_shard, partitions, state, mover_id)
        VALUES (?, ?, ?, ?, ?, ?)
        ON CONFLICT (is_singleton) DO UPDATE SET mover_id = excluded.mover_id WHERE old.id = excluded.id
        RETURNING *
        """,
        id,
        sourceShard,
        targetShard,
        Pipeline.toInts(partitions, partition -> partition),
        state.toString(),
        moverId);
  }

  Move withMoverId(UUID nextMoverId) {
    return new Move(id, sourceShard, targetShard, partitions, state, nextMoverId, updateTime);
  }

  boolean sharesShard(Move other) {
    List<Integer> shards = List.of(sourceShard, targetShard);
    return shards.contains(other.sourceShard) || shards.contains(other.targetShard);
  }

  @Override
  public String toString() {
    return "%d partitions from shard %d to shard %d"
        .formatted(partitions.size(), sourceShard, targetShard);
  }
}
