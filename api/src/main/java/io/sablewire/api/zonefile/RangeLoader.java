package io.sablewire.api.zonefile;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.zonedb.bulk.GenerationLoader;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Merges, validates and loads the key ranges of a spill file in parallel. Thread-safe. */
final class RangeLoader {
  private static final int MIN_RECORDS_PER_RANGE = 10_000;

  /** Each range has one batch of WAL in flight, which other zones' commits may wait for. */
  private static final int MAX_RANGE_COUNT = 4;

  /** {@code recordCount} includes the apex SOA, NS and DS records. */
  record Counts(long recordCount, RRsetCounts rrsets) {}

  /** Every import has one thread. All imports of a node share these further ones. */
  private final Semaphore spareThreads;

  RangeLoader(int threadCount) {
    spareThreads = new Semaphore(threadCount - 1);
  }

  /**
   * Returns when all names are committed, or throws the error of the lowest failed range. A null
   * {@code generation} only validates and counts. {@code quota} gets the record count of each name.
   */
  Counts loadRecords(
      DnsName domain,
      SpillFile spillFile,
      ImportReport report,
      LiveZoneReader liveZone,
      @Nullable GenerationLoader generation,
      IntConsumer quota)
      throws SQLException, InterruptedException {
    long maxRangeCount =
        Math.min(MAX_RANGE_COUNT, spillFile.getRecordCount() / MIN_RECORDS_PER_RANGE);
    int spareCount = 0;
    while (spareCount + 1 < maxRangeCount && spareThreads.tryAcquire()) {
      spareCount++;
    }
    // The ranges from this index on stop early. An interrupt would close the spill file for all.
    AtomicInteger cancelledIndex = new AtomicInteger(Integer.MAX_VALUE);
    List<FutureTask<Counts>> tasks = new ArrayList<>();
    List<Thread> threads = new ArrayList<>();
    try {
      for (KeyRange range : spillFile.splitKeys(spareCount + 1)) {
        int index = tasks.size();
        tasks.add(
            new FutureTask<>(
                () -> {
                  try {
                    GenerationLoader loader =
                        generation == null ? null : generation.createSibling();
                    RRsetCounter counter = new RRsetCounter(liveZone.scanRange(range));
                    NameAssembler names =
                        new NameAssembler(domain, spillFile.mergeRuns(range), report);
                    while (index < cancelledIndex.get() && names.hasNext()) {
                      NameRecords name = requireNonNull(names.next());
                      quota.accept(RRset.countRecords(name.rrsets()));
                      counter.countName(name);
                      if (loader != null) {
                        loader.addName(name);
                      }
                    }
                    if (loader != null) {
                      loader.finishLoad();
                    }
                    return new Counts(
                        names.getRecordCount(),
                        index < cancelledIndex.get() ? counter.finishCounts() : RRsetCounts.ZERO);
                  } catch (SQLException | RuntimeException e) {
                    cancelledIndex.accumulateAndGet(index, Math::min);
                    throw e;
                  }
                }));
        threads.add(
            Thread.ofPlatform().daemon().name("import-merger-" + index).start(tasks.getLast()));
      }
      return sumCounts(tasks);
    } finally {
      cancelledIndex.set(0);
      threads.forEach(Uninterruptibles::joinUninterruptibly);
      spareThreads.release(spareCount);
    }
  }

  private static Counts sumCounts(List<FutureTask<Counts>> tasks)
      throws SQLException, InterruptedException {
    long recordCount = 0;
    RRsetCounts rrsets = RRsetCounts.ZERO;
    for (FutureTask<Counts> task : tasks) {
      try {
        recordCount += task.get().recordCount();
        rrsets = rrsets.addCounts(task.get().rrsets());
      } catch (ExecutionException e) {
        Throwable cause = requireNonNull(e.getCause());
        Throwables.throwIfInstanceOf(cause, SQLException.class);
        Throwables.throwIfUnchecked(cause);
        throw new IllegalStateException("Cannot load a key range", cause);
      }
    }
    return new Counts(recordCount, rrsets);
  }
}
