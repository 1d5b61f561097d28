package io.sablewire.builder.sweep;

import io.sablewire.builder.BuildScheduler;
import io.sablewire.core.build.RangeScanner;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.build.SweepRange;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.DomainState;
import io.sablewire.core.store.Sweep;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/**
 * Advances one sweep from its stored cursor: scans ranges in parallel and hands them to the work
 * queue in order. It keeps nothing that the next turn, on any builder, would need.
 */
final class SweepTurn {
  private static final int MAX_QUEUED_RANGES = 32;

  /** What the turns of all sweeps share. */
  record Context(
      StoreReader store,
      SweepReader reader,
      SweepPacer pacer,
      BuildScheduler scheduler,
      int parallelScans,
      int maxQueuedKeys) {}

  /** Why a turn ended. */
  enum End {
    CLOSED,
    ADVANCED,
    STANDBY_LAGS,
    RANGE_DISCARDED
  }

  private record Scan(KeyRange names, Future<RangeScanner.Result> result) {}

  private record Commit(SweepRange range, CompletableFuture<DomainState> state) {}

  private final Context context;
  private final DnsName domain;
  private final long zoneId;
  private final boolean readsPrimary;
  private final Deque<KeyRange> unscanned = new ArrayDeque<>();
  private final Deque<Scan> scans = new ArrayDeque<>();
  private final Deque<Commit> commits = new ArrayDeque<>();
  private long position;
  private int queuedKeyCount;

  SweepTurn(Context context, DnsName domain, long zoneId, boolean readsPrimary) {
    this.context = context;
    this.domain = domain;
    this.zoneId = zoneId;
    this.readsPrimary = readsPrimary;
  }

  /**
   * Runs until the pass ends or {@code shouldYield} is true, and until all its ranges are
   * confirmed.
   */
  End run(long minPosition, BooleanSupplier shouldYield)
      throws ExecutionException, InterruptedException {
    StoreReader.Result stored =
        context.store().read(StoreReader.Query.ofDomains(minPosition, List.of(domain)));
    position = stored.position();
    DomainState state = stored.states().getFirst();
    Sweep sweep = state.findSweep(zoneId).orElse(null);
    Long generation = context.reader().findGeneration(domain, zoneId).orElse(null);
    if (sweep == null || (state.failure() != null && state.failure().isFork())) {

      return End.CLOSED;
    }
    // Only a build can tell a deletion from a fork, or flag a primary that is behind the sweep.
    if (generation == null) {
      context.scheduler().addOpenWork(domain);
      return End.CLOSED;
    }
    try {
      End end = scanPass(sweep, generation, shouldYield);
      if (end == End.STANDBY_LAGS && readsPrimary) {
        context.scheduler().addOpenWork(domain);
      }
      while (!commits.isEmpty()) {
        end = awaitCommit() ? end : End.RANGE_DISCARDED;
      }
      return end;
    } finally {
      scans.forEach(scan -> scan.result().cancel(false));
    }
  }

  private End scanPass(Sweep sweep, long generation, BooleanSupplier shouldYield)
      throws ExecutionException, InterruptedException {
    KeyRange unsplit = new KeyRange(sweep.cursor(), sweep.pass().end());
    do {
      while (scans.size() < context.parallelScans()
          && (!unscanned.isEmpty() || unsplit.contains(unsplit.from()))) {
        if (unscanned.isEmpty()) {
          int rangeRows = context.scheduler().getSweepStepKeys(domain);
          unscanned.addAll(
              context
                  .reader()
                  .splitRange(
                      domain,
                      generation,
                      unsplit,
                      context.parallelScans(),
                      rangeRows,
                      readsPrimary));
          unsplit = new KeyRange(unscanned.getLast().to(), unsplit.to());
        }
        scans.addLast(startScan(unscanned.removeFirst()));
      }
      if (scans.isEmpty()) {
        break;
      }
      Scan scan = scans.removeFirst();
      switch (scan.result().get()) {
        case RangeScanner.Result.Lagging _ -> {
          return End.STANDBY_LAGS;
        }
        case RangeScanner.Result.Obsolete _ -> {
          return End.CLOSED;
        }
        case RangeScanner.Result.Scanned(SweepRange range) -> {
          if (!range.names().to().equals(scan.names().to())) {
            scans.addFirst(startScan(new KeyRange(range.names().to(), scan.names().to())));
          }
          if (!queueRange(range)) {
            return End.RANGE_DISCARDED;
          }
          // The cuts were made for another generation.
          if (range.generation() != generation) {
            return End.ADVANCED;
          }
        }
      }
    } while (!shouldYield.getAsBoolean());
    return End.ADVANCED;
  }

  private Scan startScan(KeyRange names) {
    return new Scan(
        names, context.reader().startScan(domain, zoneId, names, position, readsPrimary));
  }

  /** Queues a range when there is room for it. Returns false if an earlier one was discarded. */
  private boolean queueRange(SweepRange range) throws ExecutionException, InterruptedException {
    while (!commits.isEmpty()
        && (commits.size() >= MAX_QUEUED_RANGES
            || queuedKeyCount >= context.maxQueuedKeys()
            || commits.getFirst().state().isDone())) {
      if (!awaitCommit()) {
        return false;
      }
    }
    context.pacer().acquireKeys(range.mutations().size());
    queuedKeyCount += range.mutations().size();
    commits.addLast(new Commit(range, context.scheduler().addRange(domain, range)));
    return true;
  }

  /** Returns whether the oldest queued range moved the cursor. */
  private boolean awaitCommit() throws ExecutionException, InterruptedException {
    Commit commit = commits.removeFirst();
    SweepRange range = commit.range();
    queuedKeyCount -= range.mutations().size();
    return commit
        .state()
        .get()
        .findSweep(zoneId)
        .map(
            sweep ->
                sweep.passId() != range.passId()
                    || sweep.cursor().compareTo(range.names().to()) >= 0)
        .orElse(true);
  }
}
