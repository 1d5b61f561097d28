package io.sablewire.zonedb.backup;

import static java.util.Objects.requireNonNull;

import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.UsageException;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.move.MovedTable;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * One exported snapshot of each shard, which together hold every partition exactly once. No
 * transaction spans shards, so the snapshots need not be of one instant.
 */
public final class DatabaseDump implements AutoCloseable {
  /** Lifts the timeouts that a server may set, because these sessions last as long as a command. */
  static final SessionProfile PROFILE =
      new SessionProfile(
          "backup",
          1,
          Duration.ZERO,
          Map.of(
              "statement_timeout", "0",
              "idle_in_transaction_session_timeout", "0",
              "idle_session_timeout", "0",
              "lock_timeout", "1min",
              // Releases the locks of a killed command before its statement ends.
              "client_connection_check_interval", "1s",
              "work_mem", "64MB"));

  private static final int HEARTBEAT_TIMEOUT_SECONDS = 30;
  private static final int MAX_ATTEMPT_COUNT = 50;
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private record Snapshot(String id, List<Integer> partitions, int backendPid) {}

  private final Map<Shard, Connection> connections = new HashMap<>();
  private final Map<Shard, Snapshot> snapshots = new HashMap<>();

  /** Exports the snapshots, and again if a move switched between two of them. */
  public void exportSnapshots(List<Shard> shards) throws SQLException, InterruptedException {
    for (Shard shard : shards) {
      Connection connection = shard.getPrimaryConnection(PROFILE);
      connections.put(shard, connection);
      new Pipeline()
          .addCommand("SELECT pg_advisory_lock_shared(?)", MovedTable.ALTERATION_LOCK_KEY)
          .execute(connection);
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      connection.setAutoCommit(false);
    }
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      // Shard 0 is last, so that it has the account of every zone.
      for (Shard shard : shards.reversed()) {
        snapshots.put(shard, exportSnapshot(requireNonNull(connections.get(shard))));
      }
      if (isExactCover(snapshots.values().stream().map(Snapshot::partitions).toList())) {
        return;
      }
      Thread.sleep(RETRY_INTERVAL);
    }
    throw new UsageException(
        "The shards disagree about their partitions; see 'sablewire shards status'");
  }

  private static Snapshot exportSnapshot(Connection connection) throws SQLException {
    connection.rollback();
    return Pipeline.queryRows(
            connection,
            "SELECT pg_export_snapshot(), get_owned_partitions(), pg_backend_pid()",
            row ->
                new Snapshot(
                    row.getString(1),
                    List.of((Integer[]) row.getArray(2).getArray()),
                    row.getInt(3)))
        .getFirst();
  }

  /** Returns whether each logical partition is in exactly one of {@code partitionLists}. */
  public static boolean isExactCover(List<List<Integer>> partitionLists) {
    return partitionLists.stream()
        .flatMap(List::stream)
        .sorted()
        .toList()
        .equals(IntStream.range(0, Partitions.COUNT).boxed().toList());
  }

  /** Dumps the snapshot of {@code shard}. Calls for different shards may overlap. */
  public ShardDump writeDump(Shard shard, DumpTools tools, Path directory)
      throws IOException, SQLException {
    Snapshot snapshot = requireNonNull(snapshots.get(shard));
    Connection connection = requireNonNull(connections.get(shard));
    long zoneCount =
        Pipeline.queryRows(
                connection,
                "SELECT count(*) FROM zones WHERE NOT deleted AND (id & 255)::int = ANY (?)",
                row -> row.getLong(1),
                Pipeline.toInts(snapshot.partitions(), partition -> partition))
            .getFirst();
    ShardDump dump =
        new ShardDump(
            shard.getIndex(), SchemaVersion.read(connection), zoneCount, snapshot.partitions());
    tools.writeDump(
        shard.getUrl(),
        snapshot.id(),
        StalledBackups.DUMP_NAME_PREFIX + snapshot.backendPid(),
        directory.resolve(dump.formatFileName()),
        // If the session has ended, pg_dump's exit code still says whether the dump is complete.
        () -> connection.isValid(HEARTBEAT_TIMEOUT_SECONDS));
    // The dumps of other shards may take longer.
    connection.abort(Runnable::run);
    return dump;
  }

  /** Ends the sessions, because a pool would keep their advisory locks. */
  @Override
  public void close() throws SQLException {
    for (Connection connection : connections.values()) {
      connection.abort(Runnable::run);
    }
  }
}
