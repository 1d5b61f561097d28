package io.sablewire.cli.backup;

import com.google.common.collect.Sets;
import io.sablewire.api.auth.RevocationLog;
import io.sablewire.changelog.PendingEventReader;
import io.sablewire.cli.backup.BackupDirectory.Manifest;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.Failure;
import io.sablewire.runtime.UsageException;
import io.sablewire.store.StoreClient;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.backup.DomainVersionScan;
import io.sablewire.zonedb.backup.DumpTools;
import io.sablewire.zonedb.backup.ShardRestore;
import io.sablewire.zonedb.move.PartitionMover;
import io.sablewire.zonedb.query.AccountStore;
import io.sablewire.zonedb.query.RevocationKeys;
import io.sablewire.zonedb.query.TsigSecrets;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code restore} command. */
@Command(
    name = "restore",
    description =
        "Gives a running deployment the content of a backup, and waits until the edge nodes serve it.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:Every reachable edge node serves the backup.",
      "2:The restore was refused or failed.",
      "3:The database is restored, but the builds have stopped making progress."
    })
public final class RestoreCommand implements Callable<Integer> {
  private static final int STATE_PAGE_SIZE = 4096;
  private static final int MAX_LOG_READ_ATTEMPTS = 3;
  private static final Duration LOG_RETRY_DELAY = Duration.ofSeconds(3);

  @Spec CommandSpec spec;
  @Mixin DeploymentOptions deployment;

  @Parameters(paramLabel = "BACKUP_DIRECTORY", description = "The output of 'sablewire backup'.")
  Path backupDirectory;

  @Option(
      names = "--yes",
      description = "Confirm that the backup replaces existing zones, tokens and keys.")
  boolean isConfirmed;

  @Option(
      names = "--shard",
      split = ",",
      paramLabel = "N",
      description = "Restore only the partitions that these shards now have. Default: all.")
  Set<Integer> shardIndexes = Set.of();

  @Option(
      names = "--trust-credentials",
      description =
          "Restore the backup's tokens and keys even if the deployment cannot know which were revoked later.")
  boolean trustsCredentials;

  @Option(
      names = "--fewer-shards",
      description = "Confirm that the given empty shards replace all of the deployment's shards.")
  boolean acceptsFewerShards;

  @Override
  public Integer call() throws InterruptedException {
    Manifest manifest;
    try {
      manifest = new BackupDirectory(backupDirectory).readVerifiedManifest();
    } catch (IOException e) {
      throw new UsageException("Cannot read the backup: %s", e);
    }
    getOutput()
        .printf(
            "The backup of %s is intact and has %d zones%n",
            manifest.createdAt(), manifest.countZones());
    try (StoreClient store = deployment.createStoreClient()) {
      return deployment.runOnDatabase(
          "Each shard is either unchanged or restored in full. Repeat the restore.",
          database -> restoreDatabase(database, store, manifest));
    }
  }

  private int restoreDatabase(ZoneDatabase database, StoreClient store, Manifest manifest)
      throws SQLException, ExecutionException, InterruptedException {
    requireConfirmation(!store.listStates(0, null, 1).isEmpty());
    checkKnownShards(database, manifest);
    database.migrateSchemaForRestore();
    checkShards(database);
    List<ShardRestore> restores = new ArrayList<>();
    try {
      for (Shard shard : database.getShards()) {
        if (shardIndexes.isEmpty() || shardIndexes.contains(shard.getIndex())) {
          restores.add(new ShardRestore(shard));
          requireConfirmation(restores.getLast().hasData());
        }
      }
      if (!isConfirmed) {
        restores.forEach(ShardRestore::requireEmptyShard);
      }
      restoreShards(database, restores, store, manifest);
      reportUnrestoredShards(database);
      List<Integer> partitions =
          restores.stream().flatMap(restore -> restore.getPartitions().stream()).toList();
      return new RestoreMonitor(new DomainVersionScan(database, partitions), store, getOutput())
              .awaitBuilds()
          ? 0
          : 3;
    } finally {
      for (ShardRestore restore : restores) {
        restore.close();
      }
    }
  }

  private void requireConfirmation(boolean hasData) {
    if (hasData && !isConfirmed) {
      throw new UsageException(
          "The deployment has data. A restore deletes the zones, records, tokens and keys that the backup lacks; confirm with --yes");
    }
  }

  /** Empty shards cannot name the others, and would take the partitions of those that have data. */
  private void checkKnownShards(ZoneDatabase database, Manifest manifest)
      throws SQLException, ExecutionException, InterruptedException {
    if (!database.isUninitialized()) {
      return;
    }
    int knownCount = database.getShards().size();
    int backupCount = shardIndexes.isEmpty() ? 0 : manifest.shards().size();
    RevocationLog log = new RevocationLog(deployment.createKafkaOptions());
    Set<String> loggedKeys = log.readKeysIfPresent();
    int loggedCount = RevocationKeys.findShardCount(loggedKeys);
    if (knownCount < Math.max(backupCount, loggedCount) && !acceptsFewerShards) {
      throw new UsageException(
          "The %s has %d shards, but this command knows only %d, which are empty: give it the current --dir or every --database-url."
              + " To give up the other shards, stop the API nodes and builders, and add --fewer-shards",
          loggedCount > backupCount ? "deployment" : "backup",
          Math.max(backupCount, loggedCount),
          knownCount);
    }
    if (knownCount < loggedCount) {
      log.appendKeys(Set.of(RevocationKeys.formatLoweredShardCount(loggedKeys, knownCount)));
    }
  }

  private void reportUnrestoredShards(ZoneDatabase database) {
    for (Shard shard : database.getShards()) {
      try {
        Pipeline.checkRestored(shard);
      } catch (SQLException e) {
        getOutput().printf("shard=%d is unavailable: %s%n", shard.getIndex(), e.getMessage());
      }
    }
  }

  private void checkShards(ZoneDatabase database) throws SQLException {
    int shardCount = database.getShards().size();
    if (shardIndexes.stream().anyMatch(index -> index < 0 || index >= shardCount)) {
      throw new UsageException("--shard=%s must be 0 to %d", shardIndexes, shardCount - 1);
    }
    List<Integer> outdated = PartitionMover.listOutdatedShards(database);
    if (!outdated.isEmpty()) {
      throw new UsageException(
          "shards=%s have an outdated map; see 'sablewire shards status'", outdated);
    }
  }

  private void restoreShards(
      ZoneDatabase database, List<ShardRestore> restores, StoreClient store, Manifest manifest)
      throws SQLException, ExecutionException, InterruptedException {
    getOutput().println("Loading the backup and comparing it with the deployment");
    DumpTools tools = DeploymentOptions.locateTools();
    ParallelTasks.runAll(
        restores, restore -> restore.stageDumps(manifest.shards(), tools, backupDirectory));
    List<ShardRestore> emptyShards = new ArrayList<>();
    for (ShardRestore restore : restores) {
      if (!restore.hasData()) {
        emptyShards.add(restore);
      }
    }
    // The log is first: the edge store covers each event that builders have committed by then.
    boolean isLogRead = emptyShards.isEmpty() || stageLoggedVersions(emptyShards);
    stageEdgeVersions(restores, emptyShards, store);
    if (!isLogRead) {
      ParallelTasks.runAll(emptyShards, ShardRestore::assumeUnbuiltVersions);
    }
    boolean isLogLost = store.hasRestartedLog();
    Duration backupAge = Duration.between(Instant.parse(manifest.createdAt()), Instant.now());
    ParallelTasks.runAll(
        emptyShards, restore -> restore.skipUnrecordedVersions(isLogLost, backupAge));
    if (isLogLost) {
      ParallelTasks.runAll(restores, restore -> restore.assumeLostVersions(backupAge));
    }
    boolean knowsRevocations = mergeRevocations(new AccountStore(database), manifest);

    TsigSecrets tsigSecrets = new AccountStore(database).getTsigSecrets();
    Set<String> previousKeyIds = tsigSecrets.readKeyIds();
    getOutput().println("Replacing the domains that differ; writes wait meanwhile");
    LongAdder domainCount = new LongAdder();
    ParallelTasks.runAll(
        restores,
        restore -> domainCount.add(restore.replaceDomains(knowsRevocations || trustsCredentials)));
    new AccountStore(database).addZoneAccounts(database.getShards());
    getOutput().printf("The database is restored: %d domains differed%n", domainCount.sum());
    Set<String> addedKeyIds = Sets.difference(tsigSecrets.readKeyIds(), previousKeyIds);
    if (!addedKeyIds.isEmpty()) {
      getOutput()
          .printf(
              "The restored TSIG keys are encrypted under key_ids=%s, and work only on API nodes that have those keys."
                  + " If the backup is of another deployment, append its secrets/encryption-key to this one's; see docs/deployment.md%n",
              addedKeyIds);
    }
    long withheldCount = restores.stream().mapToLong(ShardRestore::getWithheldPointCount).sum();
    if (withheldCount > 0) {
      getOutput()
          .printf(
              "%d rollback points may be incomplete and are withheld; see docs/recovery.md%n",
              withheldCount);
    }
    long omittedCount = restores.stream().mapToLong(ShardRestore::getOmittedCredentialCount).sum();
    if (omittedCount > 0) {
      getOutput()
          .printf(
              "%d tokens and keys were NOT restored, because this deployment cannot know whether they were revoked after the backup."
                  + " Create new ones, or repeat the restore with --trust-credentials and revoke them again.%n",
              omittedCount);
    }
  }

  /**
   * Stores every known revocation in Kafka and on shard 0. Returns whether those include all that
   * followed the backup.
   */
  private boolean mergeRevocations(AccountStore accounts, Manifest manifest)
      throws SQLException, ExecutionException, InterruptedException {
    RevocationLog log = new RevocationLog(deployment.createKafkaOptions());
    Set<String> loggedKeys = log.readKeys();
    Set<String> backupKeys = RevocationKeys.selectCredentials(manifest.revocations());
    log.appendKeys(Sets.difference(backupKeys, loggedKeys));
    accounts.addRevocations(Sets.union(loggedKeys, backupKeys));
    return RevocationKeys.hasCommonOrigin(accounts.readRevocations(), manifest.revocations());
  }

  /** Returns false if the change log is unreadable, which must not prevent a restore. */
  private boolean stageLoggedVersions(List<ShardRestore> emptyShards)
      throws SQLException, InterruptedException {
    for (int attempt = 1; attempt <= MAX_LOG_READ_ATTEMPTS; attempt++) {
      try (PendingEventReader events = new PendingEventReader(deployment.createKafkaOptions())) {
        for (Map<DnsName, Long> versions = events.readNextVersions();
            !versions.isEmpty();
            versions = events.readNextVersions()) {
          for (ShardRestore restore : emptyShards) {
            restore.stageUnbuiltVersions(versions);
          }
        }
        return true;
      } catch (KafkaException e) {
        getOutput().printf("Cannot read the change log in attempt=%d: %s%n", attempt, e);
        Thread.sleep(LOG_RETRY_DELAY);
      }
    }
    getOutput()
        .println("The versions of the empty shards skip 10^8, to exceed those in the change log");
    return false;
  }

  private void stageEdgeVersions(
      List<ShardRestore> restores, List<ShardRestore> emptyShards, StoreClient store)
      throws SQLException, ExecutionException, InterruptedException {
    boolean hasData = emptyShards.size() < restores.size();
    DnsName lastDomain = null;
    while (true) {
      List<DomainState> page =
          store.listStates(store.getHeadPosition(), lastDomain, STATE_PAGE_SIZE);
      if (page.isEmpty()) {
        return;
      }
      if (shardIndexes.isEmpty() && hasData) {
        page.forEach(RestoreCommand::refuseFork);
      }
      ParallelTasks.runAll(restores, restore -> restore.stageEdgeVersions(page));
      // Builders commit the events of a failed domain without building them.
      Map<DnsName, Long> failedVersions =
          page.stream()
              .filter(state -> state.failure() != null)
              .collect(Collectors.toMap(DomainState::domain, _ -> Long.MAX_VALUE));
      for (ShardRestore restore : emptyShards) {
        restore.stageUnbuiltVersions(failedVersions);
      }
      lastDomain = page.getLast().domain();
    }
  }

  /**
   * A restore of all shards would resolve a fork at the cost of every other domain's later writes.
   */
  private static void refuseFork(DomainState state) {
    Failure failure = state.failure();
    if (failure != null && failure.isFork()) {
      throw new UsageException(
          "The history of domain=%s has forked, and this restore would also undo the later writes of intact domains."
              + " Run 'sablewire accept-history --all', or name the shards to restore with --shard",
          state.domain());
    }
  }

  private PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }
}
