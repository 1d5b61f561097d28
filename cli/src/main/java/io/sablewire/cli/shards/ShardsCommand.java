package io.sablewire.cli.shards;

import io.sablewire.cli.DatabaseSelection;
import io.sablewire.core.model.PartitionMap;
import io.sablewire.launcher.node.JsonFiles;
import io.sablewire.runtime.UsageException;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.move.Move;
import io.sablewire.zonedb.move.PartitionMover;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code sablewire shards}. It connects to the database directly. */
@Command(name = "shards", description = "Adds database shards and moves partitions between them.")
public final class ShardsCommand {

  @Spec CommandSpec spec;

  /** The flags of the commands that copy rows. */
  static final class MoveOptions {
    @Mixin DatabaseSelection database = new DatabaseSelection();

    @Option(
        names = "--rate",
        paramLabel = "MB_PER_SECOND",
        description = "Limits the initial copy of each move. Default: ${DEFAULT-VALUE}.")
    double megabytesPerSecond = 20;
  }

  /** The output of {@code status --json}. {@code shardIndexes} is indexed by partition. */
  record Status(long version, int shardCount, List<Integer> shardIndexes, List<MoveStatus> moves) {}

  record MoveStatus(
      int sourceShard, int targetShard, List<Integer> partitions, String state, String updatedAt) {}

  private interface DatabaseAction {
    void run(ZoneDatabase database) throws SQLException, IOException, InterruptedException;
  }

  private interface MoverAction {
    void run(PartitionMover mover) throws SQLException, InterruptedException;
  }

  @Command(name = "status", description = "Shows the partition map and the moves in progress.")
  void printStatus(
      @Mixin DatabaseSelection selection,
      @Option(names = "--json", description = "Print JSON.") boolean isJson)
      throws InterruptedException {
    runOnDatabase(selection, database -> printMap(database, isJson));
  }

  @Command(
      name = "add",
      description = "Registers the empty databases that follow the known shards, as new shards.")
  void addShards(@Mixin DatabaseSelection selection) throws InterruptedException {
    runOnDatabase(
        selection,
        database -> {
          // Shards are added to a deployment that exists, so its first shards cannot be new.
          database.migrateSchema(() -> true);
          printMap(database, false);
        });
  }

  @Command(name = "move", description = "Moves partitions to a shard while they are in use.")
  void movePartitions(
      @Mixin MoveOptions options,
      @Option(names = "--to", required = true, paramLabel = "SHARD", description = "The target.")
          int targetShard,
      @Parameters(paramLabel = "PARTITIONS", description = "Numbers and ranges, such as 3,16-31.")
          String partitions)
      throws InterruptedException {
    List<Integer> parsed = PartitionLists.parsePartitions(partitions);
    runMover(options, mover -> mover.movePartitions(parsed, targetShard));
  }

  @Command(name = "rebalance", description = "Moves partitions until all shards have equally many.")
  void rebalancePartitions(@Mixin MoveOptions options) throws InterruptedException {
    runMover(options, PartitionMover::rebalancePartitions);
  }

  @Command(name = "resume", description = "Takes over the moves in progress and finishes them.")
  void resumeMoves(@Mixin MoveOptions options) throws InterruptedException {
    runMover(options, mover -> mover.resumeMoves(false));
  }

  @Command(
      name = "abort",
      description = "Undoes the moves in progress, and finishes those that have already switched.")
  void abortMoves(@Mixin DatabaseSelection selection) throws InterruptedException {
    MoveOptions options = new MoveOptions();
    options.database = selection;
    runMover(options, mover -> mover.resumeMoves(true));
  }

  @Command(
      name = "accept-map",
      description =
          "After a restore from a backup that is older than a move: gives every shard the latest map.")
  void acceptMap(
      @Mixin DatabaseSelection selection,
      @Option(
              names = "--yes",
              description = "Confirm that a shard may own partitions whose rows it lost.")
          boolean isConfirmed)
      throws InterruptedException {
    if (!isConfirmed) {
      throw new UsageException(
          "A shard may then own partitions whose rows it lost; confirm with --yes");
    }
    runOnDatabase(
        selection,
        database -> {
          PartitionMover.acceptMergedMap(database);
          printMap(database, false);
        });
  }

  private void runMover(MoveOptions options, MoverAction action) throws InterruptedException {
    long bytesPerSecond = (long) (options.megabytesPerSecond * 1e6);
    if (bytesPerSecond < 1) {
      throw new UsageException("--rate=%s must be positive", options.megabytesPerSecond);
    }
    runOnDatabase(
        options.database,
        database -> {
          action.run(
              new PartitionMover(database, new ProgressPrinter(getOutput()), bytesPerSecond));
          printMap(database, false);
        });
  }

  private static void runOnDatabase(DatabaseSelection selection, DatabaseAction action)
      throws InterruptedException {
    try (ZoneDatabase database = selection.openDatabase()) {
      database.awaitPrimaries();
      action.run(database);
    } catch (SQLException | IOException | IllegalArgumentException | IllegalStateException e) {
      throw new UsageException("%s", String.valueOf(e.getMessage()));
    }
  }

  private void printMap(ZoneDatabase database, boolean isJson) throws SQLException, IOException {
    database.awaitPrimaries();
    database.loadPartitionMap();
    PartitionMap map = database.getPartitionMap();
    List<Move> moves = PartitionMover.listMoves(database);
    int shardCount = database.getShards().size();
    PrintWriter output = getOutput();
    if (isJson) {
      List<MoveStatus> statuses = moves.stream().map(ShardsCommand::describeMove).toList();
      output.println(
          JsonFiles.formatJson(
              new Status(map.getVersion(), shardCount, map.shardIndexes(), statuses)));
      return;
    }
    output.printf(
        "Partition map version %d%n%-6s %-6s PARTITIONS%n", map.getVersion(), "SHARD", "COUNT");
    for (int shard = 0; shard < shardCount; shard++) {
      List<Integer> partitions = map.listPartitions(shard);
      output.printf(
          "%-6d %-6d %s%n", shard, partitions.size(), PartitionLists.formatPartitions(partitions));
    }
    for (int shard : PartitionMover.listOutdatedShards(database)) {
      output.printf("Shard %d has an outdated map; see 'shards accept-map'%n", shard);
    }
    for (Move move : moves) {
      output.printf("Move of %s: %s, last step at %s%n", move, move.state(), move.updateTime());
    }
  }

  private static MoveStatus describeMove(Move move) {
    return new MoveStatus(
        move.sourceShard(),
        move.targetShard(),
        move.partitions(),
        move.state().toString(),
        move.updateTime().toString());
  }

  private PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }
}
