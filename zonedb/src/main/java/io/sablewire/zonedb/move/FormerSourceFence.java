package io.sablewire.zonedb.move;

import io.sablewire.core.model.PartitionMap;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.SessionProfile;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.StoredMap;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a shard that went back to before a move refuse products' writes to the moved partitions. It
 * leaves the shard's map alone, because the operator may put the other shards back too.
 */
public record FormerSourceFence(ZoneDatabase database, Shard shard) {
  private static final Logger LOG = LoggerFactory.getLogger(FormerSourceFence.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  private static final String READ_SUCCESSORS =
      """
      SELECT partition, successor_shard FROM partition_fences, partition_map
      WHERE superseded_epoch IS NOT NULL AND superseded_epoch = epochs[partition + 1]
      """;
  private static final String WRITE_SUCCESSORS =
      """
      WITH successors AS (SELECT * FROM unnest(?::int[], ?::int[], ?::int[]) AS new(number, epoch, shard))
      UPDATE partition_fences
      SET (superseded_epoch, successor_shard) = (SELECT epoch, shard FROM successors WHERE number = partition)
      WHERE superseded_epoch IS NOT NULL OR partition IN (SELECT number FROM successors)
      """;

  /** Runs until the thread is interrupted. */
  public void runChecks() throws InterruptedException {
    while (true) {
      try {
        updateFences();
      } catch (SQLException | IllegalStateException e) {
        LOG.debug("Cannot update the partition fences of shard={}", shard.getIndex(), e);
      }
      Thread.sleep(CHECK_INTERVAL);
    }
  }

  void updateFences() throws SQLException {
    // Read before the shard's map, so that a concurrent switch does not look like a lost one.
    PartitionMap latest = database.getPartitionMap();
    PartitionMap own;
    Map<Integer, Integer> stored = new HashMap<>();
    try (Connection connection = shard.getUnconfirmedConnection(SessionProfile.DEFAULT)) {
      own = StoredMap.read(connection).map();
      new Pipeline()
          .addQuery(READ_SUCCESSORS, row -> stored.put(row.getInt(1), row.getInt(2)))
          .execute(connection);
    }
    Map<Integer, Integer> expected = findSuccessors(own, latest);
    if (!expected.keySet().containsAll(stored.keySet())) {
      // This node may have missed the move.
      database.loadPartitionMap();
      expected = findSuccessors(own, database.getPartitionMap());
    }
    if (!expected.keySet().equals(stored.keySet())) {
      writeSuccessors(own, expected);
    }
  }

  /** Returns the shard of each partition that only {@code own} still assigns to this shard. */
  private Map<Integer, Integer> findSuccessors(PartitionMap own, PartitionMap latest) {
    PartitionMap merged = own.merge(latest, _ -> true);
    Map<Integer, Integer> successors = new HashMap<>();
    for (int partition : own.listPartitions(shard.getIndex())) {
      if (merged.getShardIndex(partition) != shard.getIndex()) {
        successors.put(partition, merged.getShardIndex(partition));
      }
    }
    return successors;
  }

  private void writeSuccessors(PartitionMap own, Map<Integer, Integer> successors)
      throws SQLException {
    try (Connection connection = shard.getPrimaryConnection()) {
      new Pipeline()
          .addCommand("SELECT set_config('lock_timeout', '1s', true)")
          .addCommand(
              WRITE_SUCCESSORS,
              Pipeline.toInts(successors.keySet(), partition -> partition),
              Pipeline.toInts(successors.keySet(), own.epochs()::get),
              Pipeline.toInts(successors.values(), index -> index))
          .execute(connection);
    }
    LOG.warn(
        "shard={} now refuses products' writes to partition_count={} that have moved; see 'sablewire shards status'",
        shard.getIndex(),
        successors.size());
  }
}
