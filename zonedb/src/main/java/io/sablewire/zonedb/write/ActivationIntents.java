package io.sablewire.zonedb.write;

import static io.sablewire.zonedb.Pipeline.toInts;
import static io.sablewire.zonedb.Pipeline.toLongs;
import static io.sablewire.zonedb.Pipeline.toTexts;

import com.google.common.collect.Multimaps;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Partitions;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.PrimaryConnection;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.SqlErrors;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The durable form of a shared {@link OwnerLocks owner lock} on another shard. It outlasts its API
 * node, a failover and a move, and is void only once the activation's own shard shows that its
 * transaction has ended.
 */
public final class ActivationIntents {
  private static final Logger LOG = LoggerFactory.getLogger(ActivationIntents.class);
  private static final Duration CLEANUP_INTERVAL = Duration.ofSeconds(5);

  /** The transaction holds the advisory lock {@code lockId} on the shard of its partition. */
  record Intent(DnsName ancestor, long lockId, int activationPartition) {}

  private static final String INSERT =
      """
      INSERT INTO activation_intents (ancestor, lock_id, partition, activation_partition)
      SELECT * FROM unnest(?::text[], ?::bigint[], ?::int[], ?::int[])
      """;
  private static final String DELETE =
      """
      DELETE FROM activation_intents USING unnest(?::text[], ?::bigint[]) AS ended(name, id)
      WHERE (ancestor, lock_id) = (ended.name, ended.id)
      """;
  private static final String READ_OWNED =
      """
      SELECT * FROM activation_intents
      WHERE partition = ANY ((SELECT get_owned_partitions())::int[]) ORDER BY random() LIMIT 512
      """;
  private static final String AWAIT_LOCKS =
      "SELECT id, pg_advisory_xact_lock_shared(id) FROM unnest(?::bigint[]) AS id";
  private static final String TRY_LOCKS =
      "SELECT id FROM unnest(?::bigint[]) AS id WHERE pg_try_advisory_xact_lock_shared(id)";

  /** Unlike a commit that waits for a standby, this one leaves no backend behind on a timeout. */
  private static final String COMMIT_LOCALLY = "SET LOCAL synchronous_commit = local";

  private final ZoneDatabase database;

  public ActivationIntents(ZoneDatabase database) {
    this.database = database;
  }

  static void addLookup(Pipeline pipeline, Collection<DnsName> ancestors, List<Intent> intents) {
    pipeline.addQuery(
        "SELECT * FROM activation_intents WHERE ancestor = ANY (?::text[])",
        row -> intents.add(readIntent(row)),
        toTexts(ancestors, name -> name));
  }

  private static Intent readIntent(ResultSet row) throws SQLException {
    return new Intent(
        DnsName.parse(row.getString("ancestor")),
        row.getLong("lock_id"),
        row.getInt("activation_partition"));
  }

  /** Commits the transaction of {@code connection} with {@code intents}, and confirms it. */
  static void commitIntents(PrimaryConnection connection, List<Intent> intents)
      throws SQLException {
    new Pipeline()
        .addCommand(COMMIT_LOCALLY)
        .addCommand(
            INSERT,
            toTexts(intents, Intent::ancestor),
            toLongs(intents, Intent::lockId),
            toInts(intents, intent -> Partitions.getPartition(intent.ancestor())),
            toInts(intents, Intent::activationPartition))
        .addCommand("COMMIT")
        .execute(connection);
    connection.confirmReads();
  }

  /** Deletes intents whose transactions have ended. After a failure, the cleanup does. */
  static void deleteIntents(Shard shard, List<Intent> intents) {
    OwnerLocks.tryOnShard(
        shard,
        connection ->
            new Pipeline()
                .addCommand(COMMIT_LOCALLY)
                .addCommand(
                    DELETE, toTexts(intents, Intent::ancestor), toLongs(intents, Intent::lockId))
                .addCommand("COMMIT")
                .execute(connection));
  }

  /** Returns the lock ids of those transactions that end within {@code lock_timeout}. */
  Set<Long> awaitTransactions(List<Intent> intents) {
    return findEndedTransactions(intents, AWAIT_LOCKS);
  }

  /**
   * A commit keeps its locks while it waits for a standby. The confirmation proves that no later
   * primary can run the transaction or lose its commit.
   */
  private Set<Long> findEndedTransactions(List<Intent> intents, String lockQuery) {
    Set<Long> endedLockIds = new HashSet<>();
    Map<Shard, Collection<Intent>> intentsByShard =
        Multimaps.index(
                intents, intent -> database.getShardOfPartition(intent.activationPartition()))
            .asMap();
    intentsByShard.forEach(
        (shard, shardIntents) ->
            OwnerLocks.tryOnShard(
                shard,
                connection -> {
                  List<Long> lockIds = new ArrayList<>();
                  new Pipeline()
                      .addFence(shard, shardIntents.stream().mapToInt(Intent::activationPartition))
                      .addQuery(
                          lockQuery,
                          row -> lockIds.add(row.getLong("id")),
                          toLongs(shardIntents, Intent::lockId))
                      .addCommand("COMMIT")
                      .execute(connection);
                  connection.confirmReads();
                  endedLockIds.addAll(lockIds);
                }));
    return endedLockIds;
  }

  /** Deletes the intents that failed API nodes have left, until the thread is interrupted. */
  public void runCleanup(Shard shard) throws InterruptedException {
    while (true) {
      Thread.sleep(CLEANUP_INTERVAL);
      try {
        deleteEndedIntents(shard);
      } catch (SQLException e) {
        LOG.atLevel(SqlErrors.isTransient(e) ? Level.DEBUG : Level.WARN)
            .log("Cannot read activation_intents on shard={}: {}", shard.getIndex(), e.toString());
      }
    }
  }

  public void deleteEndedIntents(Shard shard) throws SQLException {
    List<Intent> intents;
    try (Connection connection = shard.getUnconfirmedConnection(OwnerLocks.PROFILE)) {
      intents =
          new ArrayList<>(
              Pipeline.queryRows(connection, READ_OWNED, ActivationIntents::readIntent));
    }
    Set<Long> endedLockIds = findEndedTransactions(intents, TRY_LOCKS);
    intents.removeIf(intent -> !endedLockIds.contains(intent.lockId()));
    if (!intents.isEmpty()) {
      deleteIntents(shard, intents);
    }
  }
}
