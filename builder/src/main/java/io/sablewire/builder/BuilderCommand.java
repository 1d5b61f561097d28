package io.sablewire.builder;

import com.google.common.net.HostAndPort;
import io.sablewire.builder.audit.AuditOptions;
import io.sablewire.builder.audit.Auditor;
import io.sablewire.builder.staging.StagingScheduler;
import io.sablewire.changelog.ChangeLogProducer;
import io.sablewire.core.build.BatchBuilder;
import io.sablewire.core.queue.WorkQueue;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.runtime.AdminSockets;
import io.sablewire.runtime.KafkaOptions;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.NodeOptions;
import io.sablewire.store.AppendOptions;
import io.sablewire.store.RemoteLogWriter;
import io.sablewire.store.StoreClient;
import io.sablewire.store.StoreOptions;
import io.sablewire.zonedb.DatabaseOptions;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.query.AccountStore;
import io.sablewire.zonedb.snapshot.SnapshotSource;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs a builder node. It holds no durable state. */
@Command(name = "builder", description = "Runs a builder node in the foreground.")
public final class BuilderCommand implements Callable<Integer> {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  /** Each shard's threads for targeted builds. */
  private static final int WORKER_COUNT = Math.clamp(2L * CORE_COUNT, 2, 6);

  /** Each shard's threads for full builds and large edits. */
  private static final int BULK_WORKER_COUNT = Math.clamp(CORE_COUNT / 4, 2, 4);

  /** Least time before a shard's next group of targeted builds, unless a hint starts it. */
  private static final Duration GROUP_INTERVAL = Duration.ofMillis(3);

  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);
  private static final long HEAP_BYTES_PER_LARGE_BUILD = 16L * EdgeBatch.MAX_BYTES;
  private static final SecureRandom BATCH_IDS = new SecureRandom();

  @Mixin NodeOptions nodeOptions;
  @Mixin KafkaOptions kafkaOptions;
  @Mixin DatabaseOptions databaseOptions;
  @Mixin StoreOptions storeOptions;
  @Mixin AppendOptions appendOptions;
  @Mixin BuilderOptions options;
  @Mixin AuditOptions auditOptions;

  @Override
  public Integer call() throws Exception {
    options.validate();
    auditOptions.validate();
    return Node.run(nodeOptions, this::startBuilder);
  }

  private void startBuilder(Node node) throws InterruptedException {
    String name = nodeOptions.getName();
    ZoneDatabase database = node.closeOnShutdown(databaseOptions.open("builder"));
    StoreClient client = node.closeOnShutdown(storeOptions.createClient(nodeOptions));
    ChangeLogProducer producer =
        node.closeOnShutdown(ChangeLogProducer.open(kafkaOptions, name + "-copier"));
    RemoteLogWriter log = node.closeOnShutdown(appendOptions.openWriter(client));
    node.startThread("root-distances", client::runDistanceProbes);
    database.awaitSchema();

    BuilderMetrics metrics = new BuilderMetrics(node.getMetrics());
    MonotonicStore store = new MonotonicStore(client, metrics);
    BuildScheduler scheduler = new BuildScheduler(database.getPartitionMap());
    metrics.registerGauge(
        "sablewire_builder_queued_domains",
        "Domains with unfinished work.",
        gauge -> gauge.call(scheduler.getDomainCount()));
    LongSupplier ids = () -> BATCH_IDS.nextLong() | 1;
    BatchBuilder builder = new BatchBuilder(options.getPlanner(), options.getLimits(), store, ids);
    StagingScheduler staging =
        new StagingScheduler(
            database,
            client,
            appendOptions.createUploader(client),
            scheduler,
            options.getLimits(),
            builder.getChangedNames(),
            Duration.ofSeconds(options.distributionTimeoutSeconds),
            ids);
    SnapshotSource targetedSnapshots = new SnapshotSource("build", WORKER_COUNT, READ_TIMEOUT);
    StallDetector stalls =
        new StallDetector(
            database,
            targetedSnapshots::probePrimary,
            () -> store.readStates(store.getPosition(), List.of()),
            () -> store.readStates(log.appendBarrier().get(), List.of()),
            metrics);
    Semaphore largeBuildPermits =
        new Semaphore(
            Math.clamp(
                Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_LARGE_BUILD,
                1,
                Math.max(1, BULK_WORKER_COUNT - 1)));
    List<BuildWorker.Pool> pools = new ArrayList<>();
    for (boolean isBulk : List.of(false, true)) {
      String poolName = isBulk ? "bulk-build" : "build";
      int workerCount = isBulk ? BULK_WORKER_COUNT : WORKER_COUNT;
      BuildWorker.Pool pool =
          new BuildWorker.Pool(
              isBulk,
              builder,
              store,
              isBulk ? new SnapshotSource(poolName, workerCount, READ_TIMEOUT) : targetedSnapshots,
              new BatchAppender(log, store, stalls, metrics, staging::scheduleZones),
              new BulkWindow(),
              largeBuildPermits,
              new BulkPacer(client::getLoad),
              stalls,
              metrics);
      pools.add(pool);
      node.startThread(poolName + "-confirm", pool.appender());
    }
    database.addShardListener(shard -> startShardThreads(node, shard, scheduler, pools));
    subscribeToHints(
        node,
        database,
        scheduler,
        new HintListener(scheduler, builder.getReplicatedVersions(), metrics));
    staging.startThreads(node);
    Auditor.startThreads(
        node,
        database,
        client,
        store::readLatest,
        new BatchBuilder(options.getPlanner(), options.getLimits(), store::readLatest, ids),
        log,
        scheduler,
        metrics,
        auditOptions);
    node.startThread("open-work", new OpenWorkPoller(client, log, scheduler, staging, metrics));
    kafkaOptions.startLinkMonitor(node);
    kafkaOptions.startLeaderPlacement(node, () -> database.getShards().getFirst().hasNearPrimary());
    WarmUp warmUp = new WarmUp(kafkaOptions, name, database, pools.getFirst(), log);
    warmUp.runRounds();
    node.startThread("warm-up", () -> warmUp.repeatWhileIdle(scheduler));
    GroupMember member = new GroupMember(database, scheduler, stalls);
    ChangeConsumer consumer =
        new ChangeConsumer(
            kafkaOptions,
            name,
            producer,
            scheduler,
            member,
            metrics,
            (long) options.maxQueueMib << 20);
    node.addReadinessCheck("change-log-group", member::isReady);
    node.startThread("change-consumer", consumer);
  }

  private void subscribeToHints(
      Node node, ZoneDatabase database, BuildScheduler scheduler, HintListener listener) {
    AdminSockets sockets = new AdminSockets(node.getVertx(), nodeOptions.getTlsFiles());
    AccountStore accounts = new AccountStore(database);
    for (HostAndPort address : Set.copyOf(options.apiAddresses)) {
      node.startThread(
          "hints-" + address,
          new HintSubscription(address, sockets, accounts, scheduler, listener::queueHints));
    }
  }

  /** The threads wait, and open no connection, until this builder has work for the shard. */
  private void startShardThreads(
      Node node, Shard shard, BuildScheduler scheduler, List<BuildWorker.Pool> pools) {
    ShardQueue queue =
        new ShardQueue(new WorkQueue(options.getPlanner(), System::nanoTime), GROUP_INTERVAL);
    scheduler.addQueue(queue);
    StandbyPolicy standbys = new StandbyPolicy(options.targetedReads, System::nanoTime);
    for (BuildWorker.Pool pool : pools) {
      for (int i = 1; i <= (pool.isBulk() ? BULK_WORKER_COUNT : WORKER_COUNT); i++) {
        node.startThread(
            "%s-%d-%d".formatted(pool.isBulk() ? "bulk-build" : "build", shard.getIndex(), i),
            new BuildWorker(pool, shard, queue, standbys));
      }
    }
  }
}
