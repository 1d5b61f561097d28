package io.sablewire.cli.backup;

import com.google.common.collect.Sets;
import io.sablewire.api.auth.RevocationLog;
import io.sablewire.cli.backup.BackupDirectory.Manifest;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.backup.DatabaseDump;
import io.sablewire.zonedb.backup.DumpTools;
import io.sablewire.zonedb.backup.ShardDump;
import io.sablewire.zonedb.query.AccountStore;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code backup} command. */
@Command(
    name = "backup",
    description = "Saves all zones, accounts, tokens and keys of a running deployment.")
public final class BackupCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin DeploymentOptions deployment;

  @Parameters(paramLabel = "BACKUP_DIRECTORY", description = "A new or empty directory.")
  Path outputDirectory;

  @Override
  public Integer call() throws InterruptedException {
    return deployment.runOnDatabase("No backup was made.", this::writeBackup);
  }

  private int writeBackup(ZoneDatabase database)
      throws SQLException, IOException, ExecutionException, InterruptedException {
    Instant startTime = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    database.loadPartitionMap();
    for (Shard shard : database.getShards()) {
      Pipeline.checkRestored(shard);
    }
    BackupDirectory directory = new BackupDirectory(outputDirectory);
    directory.createEmpty();
    Set<String> revocations =
        Sets.union(
            new RevocationLog(deployment.createKafkaOptions()).readKeys(),
            new AccountStore(database).readRevocations());
    DumpTools tools = DeploymentOptions.locateTools();
    List<Shard> shards = database.getShards();
    ShardDump[] dumps = new ShardDump[shards.size()];
    try (DatabaseDump dump = new DatabaseDump()) {
      dump.exportSnapshots(shards);
      ParallelTasks.runAll(
          shards, shard -> dumps[shard.getIndex()] = dump.writeDump(shard, tools, outputDirectory));
    }
    Manifest manifest =
        new Manifest(
            BackupDirectory.FORMAT_VERSION, startTime.toString(), List.of(dumps), revocations);
    directory.writeManifest(manifest);
    spec.commandLine()
        .getOut()
        .printf("Saved %d zones in %s%n", manifest.countZones(), outputDirectory);
    return 0;
  }
}
