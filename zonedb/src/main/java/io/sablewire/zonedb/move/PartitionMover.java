package io.sablewire.zonedb.move;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.base.Throwables;
import io.sablewire.core.model.PartitionMap;
import io.sablewire.core.model.Partitions;
import io.sablewire.runtime.UsageException;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.StoredMap;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Moves logical partitions between shards while they are in use. See docs/operations.md. */
public final class PartitionMover {
  private final ZoneDatabase database;
  private final MoveListener listener;
  private final long bytesPerSecond;

  private interface MoveAction {
    void run(MoveRunner runner) throws SQLException, InterruptedException;
  }

  /** {@code bytesPerSecond} limits the initial copy of each move. */
  public PartitionMover(ZoneDatabase database, MoveListener listener, long bytesPerSecond) {
    this.database = database;
    this.listener = listener;
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Returns the moves that have not ended, each as its source has it. */
  public static List<Move> listMoves(ZoneDatabase database) throws SQLException {
    Map<UUID, Move> moves = new LinkedHashMap<>();
    for (Shard shard : database.getShards()) {
      try (Connection connection = shard.getPrimaryConnection()) {
        Move.find(connection)
            .ifPresent(
                move ->
                    moves.merge(
                        move.id(),
                        move,
                        (first, _) -> shard.getIndex() == move.sourceShard() ? move : first));
      }
    }
    return List.copyOf(moves.values());
  }

  /** Returns one move for each pair of shards, which together turn one map into the other. */
  public static List<Move> planMoves(PartitionMap current, PartitionMap expected) {
    Map<List<Integer>, List<Integer>> partitionsByShards =
        IntStream.range(0, Partitions.COUNT)
            .filter(
                partition -> current.getShardIndex(partition) != expected.getShardIndex(partition))
            .boxed()
            .collect(
                groupingBy(
                    p -> List.of(current.getShardIndex(p), expected.getShardIndex(p)),
                    LinkedHashMap::new,
                    toList()));
    List<Move> moves = new ArrayList<>();
    partitionsByShards.forEach(
        (shards, partitions) ->
            moves.add(
                new Move(
                    UUID.randomUUID(),
                    shards.getFirst(),
                    shards.getLast(),
                    partitions,
                    Move.State.PREPARING,
                    UUID.randomUUID(),
                    Instant.now())));
    return moves;
  }

  /** Moves those of {@code partitions} that are not on {@code targetShard} yet. */
  public void movePartitions(Collection<Integer> partitions, int targetShard)
      throws SQLException, InterruptedException {
    database.loadPartitionMap();
    int shardCount = database.getShards().size();
    if (targetShard < 0 || targetShard >= shardCount) {
      throw new UsageException(
          "There is no shard=%d; expected 0 to %d", targetShard, shardCount - 1);
    }
    PartitionMap current = database.getPartitionMap();
    startMoves(planMoves(current, current.movePartitions(partitions, targetShard)));
  }

  /** Gives all shards the same number of partitions, within one. */
  public void rebalancePartitions() throws SQLException, InterruptedException {
    database.loadPartitionMap();
    PartitionMap current = database.getPartitionMap();
    startMoves(planMoves(current, current.rebalance(database.getShards().size())));
  }

  /** Takes over every move that has not ended. If {@code aborts}, undoes those not yet switched. */
  public void resumeMoves(boolean aborts) throws SQLException, InterruptedException {
    database.loadPartitionMap();
    List<Move> moves =
        listMoves(database).stream().map(move -> move.withMoverId(UUID.randomUUID())).toList();
    runMoves(moves, runner -> runner.resumeMove(aborts));
  }

  /**
   * Returns the shards whose own partitions differ from those in the merged map. Outside a switch,
   * that follows only from a backup that is older than a move.
   */
  public static List<Integer> listOutdatedShards(ZoneDatabase database) throws SQLException {
    PartitionMap merged = database.getPartitionMap();
    List<Integer> outdated = new ArrayList<>();
    for (Shard shard : database.getShards()) {
      try (Connection connection = shard.getPrimaryConnection()) {
        PartitionMap own = StoredMap.read(connection).map();
        int index = shard.getIndex();
        if (!own.merge(merged, _ -> true).listPartitions(index).equals(own.listPartitions(index))) {
          outdated.add(index);
        }
      }
    }
    return outdated;
  }

  /** Stores the merged map on every shard, which may thus own partitions whose rows it lacks. */
  public static void acceptMergedMap(ZoneDatabase database) throws SQLException {
    database.loadPartitionMap();
    for (int index : listOutdatedShards(database)) {
      try (Connection connection = database.getShards().get(index).getPrimaryConnection()) {
        if (Move.find(connection).isPresent()) {
          throw new UsageException(
              "shard=%d may hold a partial copy of a move; run 'shards abort' first", index);
        }
      }
    }
    for (Shard shard : database.getShards()) {
      try (Connection connection = shard.getPrimaryConnection()) {
        StoredMap.updateMap(connection, own -> own.merge(database.getPartitionMap(), _ -> true));
      }
    }
  }

  private void startMoves(List<Move> moves) throws SQLException, InterruptedException {
    for (Move unfinished : listMoves(database)) {
      if (moves.isEmpty() || moves.stream().anyMatch(unfinished::sharesShard)) {
        throw new UsageException(
            "The move of %s has not ended; wait for it, resume it or abort it", unfinished);
      }
    }
    List<Integer> outdated = listOutdatedShards(database);
    if (moves.stream()
        .anyMatch(
            move ->
                outdated.contains(move.sourceShard()) || outdated.contains(move.targetShard()))) {
      throw new UsageException("shards=%s have an outdated map; see 'shards accept-map'", outdated);
    }
    runMoves(moves, MoveRunner::startMove);
  }

  /** Runs in rounds of parallel moves that have no shard in common. */
  private void runMoves(List<Move> moves, MoveAction action)
      throws SQLException, InterruptedException {
    for (Move move : moves) {
      Pipeline.checkRestored(database.getShards().get(move.sourceShard()));
      Pipeline.checkRestored(database.getShards().get(move.targetShard()));
    }
    List<Move> remaining = new ArrayList<>(moves);
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      while (!remaining.isEmpty()) {
        List<Move> round = new ArrayList<>();
        for (Move move : remaining) {
          if (round.stream().noneMatch(move::sharesShard)) {
            round.add(move);
          }
        }
        remaining.removeAll(round);
        List<Callable<Move>> tasks = round.stream().map(move -> createTask(move, action)).toList();
        for (Future<Move> result : executor.invokeAll(tasks)) {
          result.get();
        }
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof SQLException cause) {
        throw cause;
      }
      Throwables.throwIfUnchecked(e.getCause() == null ? e : e.getCause());
      throw new IllegalStateException("A move was interrupted", e);
    }
  }

  private Callable<Move> createTask(Move move, MoveAction action) {
    return () -> {
      action.run(new MoveRunner(database, move, listener, bytesPerSecond));
      return move;
    };
  }
}
