package io.sablewire.builder.sweep;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import io.sablewire.builder.BuildScheduler;
import io.sablewire.builder.BuilderMetrics;
import io.sablewire.builder.TransientErrors;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.queue.SweepWindow;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.Sweep;
import io.sablewire.runtime.Backoff;
import io.sablewire.runtime.Node;
import io.sablewire.store.StoreClient;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.snapshot.SnapshotSource;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives the open sweeps of the owned partitions turns of equal length, in round-robin order. */
public final class SweepScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(SweepScheduler.class);
  private static final int CONCURRENT_TURNS = 3;

  /** Further sweeps stay listed in the store until there is room. */
  private static final int MAX_JOBS = 20_000;

  private static final Duration TURN_LENGTH = Duration.ofMillis(500);
  private static final Duration MAX_TURN_LENGTH = Duration.ofSeconds(10);
  private static final int LAGGING_TURNS_BEFORE_PRIMARY = 3;
  private static final int FAILURES_BEFORE_FLAG = 3;

  /**
   * Sizes of the sweep pool.
   *
   * @param rangeRows the RRsets in one range
   */
  public record Options(int scanThreads, int rangeRows, int maxKeysPerSecond) {}

  private static final class Job implements Delayed {
    final DnsName domain;
    final long zoneId;
    final Backoff backoff = new Backoff(Duration.ofMillis(10), Duration.ofSeconds(2));
    long startAtNanos = System.nanoTime();
    int laggingTurns;
    int failureCount;

    Job(DnsName domain, long zoneId) {
      this.domain = domain;
      this.zoneId = zoneId;
    }

    @Override
    public long getDelay(TimeUnit unit) {
      return unit.convert(startAtNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    @Override
    public int compareTo(Delayed other) {
      return Long.signum(startAtNanos - ((Job) other).startAtNanos);
    }
  }

  private final SweepTurn.Context context;
  private final LongSupplier positions;
  private final Set<Long> scheduledZoneIds = ConcurrentHashMap.newKeySet();
  private final DelayQueue<Job> jobs = new DelayQueue<>();

  /**
   * {@code positions} returns an edge-log position that covers this builder's confirmed batches.
   */
  public SweepScheduler(
      Node node,
      Options options,
      ZoneDatabase database,
      StoreClient store,
      LongSupplier positions,
      BuildScheduler scheduler,
      BuilderMetrics metrics) {
    ExecutorService pool =
        Executors.newFixedThreadPool(
            options.scanThreads(), Thread.ofPlatform().name("sweep-scan-", 1).daemon().factory());
    node.closeOnShutdown(pool::shutdownNow);
    SnapshotSource snapshots =
        new SnapshotSource(
            "sweep", options.scanThreads() + CONCURRENT_TURNS, Duration.ofSeconds(30));
    SweepReader reader =
        new SweepReader(
            database, snapshots, store, pool, options.rangeRows(), metrics.getStage("sweep_scan"));
    this.context =
        new SweepTurn.Context(
            store,
            reader,
            new SweepPacer(store::getLoad, options.maxKeysPerSecond()),
            scheduler,
            options.scanThreads(),
            (SweepWindow.MAX_BATCHES_WHEN_IDLE + 1) * options.rangeRows());
    this.positions = positions;
  }

  public SweepPacer getPacer() {
    return context.pacer();
  }

  public void startThreads(Node node) {
    for (int i = 1; i <= CONCURRENT_TURNS; i++) {
      node.startThread("sweep-" + i, this::runJobs);
    }
  }

  /** Schedules the sweeps of {@code state} that are not scheduled yet. Does not block. */
  public void scheduleSweeps(DomainState state) {
    for (Sweep sweep : state.sweeps()) {
      if (scheduledZoneIds.size() < MAX_JOBS && scheduledZoneIds.add(sweep.zoneId())) {
        jobs.add(new Job(state.domain(), sweep.zoneId()));
      }
    }
  }

  private void runJobs() throws InterruptedException {
    while (true) {
      Job job = jobs.take();
      Optional<Duration> delay =
          context.scheduler().isOwned(job.domain) ? runTurn(job) : Optional.empty();
      if (delay.isPresent()) {
        job.startAtNanos = System.nanoTime() + delay.get().toNanos();
        jobs.add(job);
      } else {
        scheduledZoneIds.remove(job.zoneId);
      }
    }
  }

  /** Returns the delay before the job's next turn, or nothing if the job is over. */
  private Optional<Duration> runTurn(Job job) throws InterruptedException {
    long startNanos = System.nanoTime();
    boolean readsPrimary = job.laggingTurns >= LAGGING_TURNS_BEFORE_PRIMARY;
    try {
      SweepTurn.End end =
          new SweepTurn(context, job.domain, job.zoneId, readsPrimary)
              .run(
                  positions.getAsLong(),
                  () ->
                      System.nanoTime() - startNanos
                          > (jobs.isEmpty() ? MAX_TURN_LENGTH : TURN_LENGTH).toNanos());
      job.failureCount = 0;
      // A standby that is far behind can also make ranges too old to use.
      job.laggingTurns = end == SweepTurn.End.ADVANCED ? 0 : job.laggingTurns + 1;
      if (end == SweepTurn.End.ADVANCED) {
        job.backoff.reset();
        return Optional.of(Duration.ZERO);
      }
      return end == SweepTurn.End.CLOSED
          ? Optional.empty()
          : Optional.of(job.backoff.computeNextDelay());
    } catch (CancellationException e) {
      return Optional.empty();
    } catch (ExecutionException | RuntimeException e) {
      String cause = String.valueOf(Throwables.getRootCause(e).getMessage());
      LOG.atWarn()
          .addKeyValue("domain", job.domain)
          .addKeyValue("zone_id", job.zoneId)
          .log("Cannot advance the sweep; retrying: {}", cause);
      job.laggingTurns++;
      if (!TransientErrors.isTransient(e) && ++job.failureCount >= FAILURES_BEFORE_FLAG) {
        context.scheduler().addSweepFailure(job.domain, Ascii.truncate(cause, 500, "..."));
      }
      return Optional.of(job.backoff.computeNextDelay());
    }
  }
}
