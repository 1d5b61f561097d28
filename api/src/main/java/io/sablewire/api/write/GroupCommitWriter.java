package io.sablewire.api.write;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.sablewire.api.limits.QuotaTracker;
import io.sablewire.api.overload.Cost;
import io.sablewire.api.overload.OverloadPolicy;
import io.sablewire.api.write.WriteException.Reason;
import io.sablewire.api.write.WriteQueue.Pool;
import io.sablewire.api.write.WriteRequest.DomainWrite;
import io.sablewire.api.write.WriteRequest.ZoneWrite;
import io.sablewire.changelog.ChangePublisher;
import io.sablewire.core.model.Labels;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** Admits writes and runs the threads that commit them in groups, separately for each shard. */
public final class GroupCommitWriter implements ZoneWriter, AutoCloseable {
  static final Duration DEFAULT_COMMIT_INTERVAL = Duration.ofMillis(4);

  /** Enough to start a transaction every 4 ms while each waits 25 ms for a distant standby. */
  private static final int SHARED_THREAD_COUNT = 8;

  private static final int LOCK_WAIT_THREAD_COUNT = 4;
  private static final int LARGE_THREAD_COUNT = WriteQueue.MAX_LARGE_FLOWS_PER_ACCOUNT + 1;
  private static final int OWNERSHIP_THREAD_COUNT = 1;
  private static final int ACTIVATION_THREAD_COUNT = 2;
  private static final int OWNER_LOCK_WAIT_THREAD_COUNT = 1;
  private static final Duration LOCK_WAIT_TIMEOUT = Duration.ofMillis(100);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);

  /**
   * Limits for each shard.
   *
   * @param threadCount the number of shared transactions that run at once
   * @param maxEvents the capacity for names in admitted writes
   * @param maxBytes the capacity for the memory of admitted writes
   * @param requestTimeout the time from the arrival of a write until it can no longer commit
   * @param commitInterval the least time between the starts of shared transactions at 1,000 writes
   *     a second
   */
  public record Limits(
      int threadCount,
      long maxEvents,
      long maxBytes,
      Duration requestTimeout,
      Duration commitInterval) {
    public Limits(int threadCount, long maxEvents, long maxBytes, Duration requestTimeout) {
      this(threadCount, maxEvents, maxBytes, requestTimeout, DEFAULT_COMMIT_INTERVAL);
    }

    /** With several shards, each may use half of the memory, because a node owns few of them. */
    public static Limits createDefault(int shardCount) {
      long maxBytes =
          Math.min(512L << 20, OverloadPolicy.MAX_WRITE_BYTES / Math.min(2, shardCount));
      return new Limits(SHARED_THREAD_COUNT, 150_000, maxBytes, Duration.ofSeconds(15));
    }

    Limits withCommitInterval(Duration interval) {
      return new Limits(threadCount, maxEvents, maxBytes, requestTimeout, interval);
    }
  }

  private final ZoneDatabase database;
  private final WriteMetrics metrics;
  private final Cost capacity;
  private final Duration requestTimeout;
  private final OverloadPolicy overload;
  private final QuotaTracker quotas = new QuotaTracker();
  private final List<WriteQueue> queues = new CopyOnWriteArrayList<>();
  private final List<OvertakeDetector> overtakeDetectors = new CopyOnWriteArrayList<>();
  private final List<Thread> threads = new CopyOnWriteArrayList<>();

  private volatile boolean isClosed;

  public GroupCommitWriter(
      ZoneDatabase database,
      ChangePublisher publisher,
      PrometheusRegistry registry,
      OverloadPolicy overload,
      Limits limits) {
    this.overload = overload;
    this.database = database;
    metrics = new WriteMetrics(registry);
    capacity = new Cost(limits.maxEvents(), limits.maxBytes());
    requestTimeout = limits.requestTimeout();
    database.addShardListener(shard -> addShard(shard, publisher, limits));
    // Starts the clock, so that it also detects a pause before the first request.
    var _ = ArrivalClock.getShared();
  }

  private void addShard(Shard shard, ChangePublisher publisher, Limits limits) {
    if (isClosed) {
      return;
    }
    WriteQueue queue = new WriteQueue(limits.commitInterval());
    OvertakeDetector overtakes = new OvertakeDetector(shard.getIndex());
    overtakeDetectors.add(overtakes);
    queues.add(queue);
    quotas.addShard(shard);
    BatchCommitter committer =
        new BatchCommitter(
            new TransactionRunner(database, shard, metrics, quotas, overtakes, requestTimeout),
            request -> queues.get(findShard(request).getIndex()),
            publisher);
    startThreads(queue, committer, Pool.SHARED, limits.threadCount());
    startThreads(queue, committer, Pool.LOCK_WAIT, LOCK_WAIT_THREAD_COUNT);
    startThreads(queue, committer, Pool.LARGE, LARGE_THREAD_COUNT);
    startThreads(queue, committer, Pool.OWNERSHIP, OWNERSHIP_THREAD_COUNT);
    startThreads(queue, committer, Pool.ACTIVATION, ACTIVATION_THREAD_COUNT);
    startThreads(queue, committer, Pool.OWNER_LOCK_WAIT, OWNER_LOCK_WAIT_THREAD_COUNT);
  }

  private Shard findShard(WriteRequest request) {
    return switch (request) {
      case ZoneWrite write -> database.getShard(write.target().zoneId());
      case DomainWrite write -> database.getShard(write.domain());
    };
  }

  private void startThreads(WriteQueue queue, BatchCommitter committer, Pool pool, int count) {
    Duration lockTimeout = pool == Pool.LOCK_WAIT ? LOCK_WAIT_TIMEOUT : Duration.ZERO;
    Runnable loop =
        () -> {
          try {
            while (true) {
              committer.commitBatch(new Batch(queue, queue.takeBatch(pool)), lockTimeout);
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        };
    for (int i = 0; i < count; i++) {
      String name = "write-%s-%d".formatted(Labels.getLabel(pool), threads.size());
      threads.add(Thread.ofPlatform().daemon().name(name).start(loop));
    }
  }

  @Override
  public CompletableFuture<WriteResult> submit(WriteRequest request) {
    return quotas.submitWrite(request, this::admitWrite);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback completes the reply.
  private CompletableFuture<WriteResult> admitWrite(WriteRequest request) {
    int shardIndex = findShard(request).getIndex();
    PendingWrite write = new PendingWrite(request);
    if (isClosed) {
      return refuseWrite(Reason.UNAVAILABLE, "This API node is shutting down; use another one");
    }
    if (!write.cost.fitsWithin(capacity)) {
      return refuseWrite(
          Reason.TOO_LARGE,
          "The write needs %s and the limit is %s".formatted(write.cost, capacity));
    }
    OverloadPolicy.Completion admission =
        overload.tryAdmitWrite(shardIndex, capacity, write.flow, write.cost);
    if (admission == null) {
      return refuseWrite(
          Reason.OVERLOADED, "This account has too many writes in progress; retry after a second");
    }
    // A separate future, so that a caller's cancellation cannot release capacity that is in use.
    CompletableFuture<WriteResult> reply = new CompletableFuture<>();
    write.future.whenComplete(
        (result, error) -> {
          admission.reportOutcome(error == null);
          metrics.total.recordSince(write.submitNanos);
          metrics.recordOutcome(error);
          if (error == null) {
            reply.complete(result);
          } else {
            reply.completeExceptionally(error);
          }
        });
    // Starts the lookup that the transaction would otherwise wait for.
    var _ = request.guard().credential().getState();
    queues.get(shardIndex).addWrite(write);
    return reply;
  }

  /** Returns the last transaction of a shard that this node knows to be committed. */
  public Watermark getWatermark(int shardIndex) {
    return shardIndex < overtakeDetectors.size()
        ? overtakeDetectors.get(shardIndex).getWatermark()
        : new Watermark(shardIndex, 0);
  }

  /** Returns the time in which the request with {@code guard} must commit. */
  public Duration getRemainingTime(RetryGuard guard) {
    return requestTimeout.minusNanos(System.nanoTime() - guard.resolveArrivalNanos());
  }

  private CompletableFuture<WriteResult> refuseWrite(Reason reason, String message) {
    WriteException error = new WriteException(reason, message);
    metrics.recordOutcome(error);
    return CompletableFuture.failedFuture(error);
  }

  /** Refuses new writes, waits briefly for the admitted ones, and stops the threads. */
  @Override
  public void close() {
    isClosed = true;
    long deadline = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    try {
      while (overload.hasWritesInProgress() && System.nanoTime() - deadline < 0) {
        Thread.sleep(10);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    threads.forEach(Thread::interrupt);
    quotas.close();
  }
}
