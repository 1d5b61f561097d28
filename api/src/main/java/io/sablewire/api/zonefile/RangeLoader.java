package io.sablewire.api.zonefile;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.zonedb.bulk.GenerationLoader;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Merges, validates, compares and loads the key ranges of a spill file in parallel. Loading starts
 * at the first difference, so a file that changes nothing is not stored. Thread-safe.
 */
final class RangeLoader {
  private static final int MIN_RECORDS_PER_RANGE = 10_000;

  /** Each range has one batch of WAL in flight, which other zones' commits may wait for. */
  private static final int MAX_RANGE_COUNT = 4;

  private static final int NAMES_PER_CHECKPOINT = 1024;

  /**
   * @param recordCount includes the apex SOA, NS and DS records
   * @param unloadedRanges the names that were compared before loading started
   */
  record Counts(long recordCount, RRsetCounts rrsets, List<KeyRange> unloadedRanges) {}

  /** Creates loaders of one generation, and that generation at the first call. Thread-safe. */
  @FunctionalInterface
  interface LoaderFactory {
    GenerationLoader createLoader() throws SQLException;
  }

  /**
   * A sorted file.
   *
   * @param checkpoint is called often, and throws if the import must end
   */
  record Source(DnsName domain, SpillFile spillFile, Runnable checkpoint) {}

  @FunctionalInterface
  private interface RangeTask<T> {
    T processRange(KeyRange range, Runnable checkpoint) throws SQLException, InterruptedException;
  }

  /** Every import has one thread. All imports of a node share these further ones. */
  private final Semaphore spareThreads;

  RangeLoader(int threadCount) {
    spareThreads = new Semaphore(threadCount - 1);
  }

  /**
   * Compares all names, and loads those that each range reaches after {@code differences} has one.
   * Throws the error of the lowest failed range. Without {@code loaders} it loads nothing. {@code
   * quota} gets the record count of each name.
   */
  Counts compareRecords(
      Source source,
      ImportReport report,
      LiveZoneReader liveZone,
      ZoneDifferences differences,
      IntConsumer quota,
      @Nullable LoaderFactory loaders)
      throws SQLException, InterruptedException {
    RangeTask<Counts> task =
        (range, checkpoint) -> {
          RRsetCounter counter = new RRsetCounter(liveZone, range, differences, checkpoint);
          NameAssembler names = assembleNames(source, range, report);
          GenerationLoader loader = null;
          Bytes loadStart = range.to();
          for (long index = 0; names.hasNext(); index++) {
            NameRecords name = requireNonNull(names.next());
            quota.accept(RRset.countRecords(name.rrsets()));
            counter.countName(name);
            if (loader == null && loaders != null && differences.hasDifference()) {
              loader = loaders.createLoader();
              loadStart = index == 0 ? range.from() : name.name().bytes();
            }
            if (loader != null) {
              loader.addName(name);
            }
            if (index % NAMES_PER_CHECKPOINT == 0) {
              checkpoint.run();
            }
          }
          if (loader != null) {
            loader.finishLoad();
          }
          return new Counts(
              names.getRecordCount(),
              counter.finishCounts(),
              loadStart.equals(range.from())
                  ? List.of()
                  : List.of(new KeyRange(range.from(), loadStart)));
        };
    int spareCount = acquireThreads(source.spillFile().getRecordCount() / MIN_RECORDS_PER_RANGE);
    try {
      long recordCount = 0;
      RRsetCounts rrsets = RRsetCounts.ZERO;
      List<KeyRange> unloadedRanges = new ArrayList<>();
      for (Counts counts : runTasks(source, source.spillFile().splitKeys(spareCount + 1), task)) {
        recordCount += counts.recordCount();
        rrsets = rrsets.addCounts(counts.rrsets());
        unloadedRanges.addAll(counts.unloadedRanges());
      }
      return new Counts(recordCount, rrsets, unloadedRanges);
    } finally {
      spareThreads.release(spareCount);
    }
  }

  /** Loads the ranges that {@link #compareRecords} has validated but left out. */
  void loadRanges(Source source, List<KeyRange> ranges, LoaderFactory loaders)
      throws SQLException, InterruptedException {
    // The import's own report already has the warnings.
    ImportReport report = new ImportReport(source.domain(), false, /* allowsLossy= */ true);
    RangeTask<Boolean> task =
        (range, checkpoint) -> {
          GenerationLoader loader = loaders.createLoader();
          NameAssembler names = assembleNames(source, range, report);
          for (long index = 0; names.hasNext(); index++) {
            loader.addName(requireNonNull(names.next()));
            if (index % NAMES_PER_CHECKPOINT == 0) {
              checkpoint.run();
            }
          }
          loader.finishLoad();
          return true;
        };
    int spareCount = acquireThreads(ranges.size());
    try {
      for (List<KeyRange> group : Lists.partition(ranges, spareCount + 1)) {
        runTasks(source, group, task);
      }
    } finally {
      spareThreads.release(spareCount);
    }
  }

  private static NameAssembler assembleNames(Source source, KeyRange range, ImportReport report) {
    return new NameAssembler(source.domain(), source.spillFile().mergeRuns(range), report);
  }

  /** Returns how many spare threads it got for {@code rangeCount} ranges. */
  private int acquireThreads(long rangeCount) {
    int spareCount = 0;
    while (spareCount + 1 < Math.min(MAX_RANGE_COUNT, rangeCount) && spareThreads.tryAcquire()) {
      spareCount++;
    }
    return spareCount;
  }

  private static <T> List<T> runTasks(Source source, List<KeyRange> ranges, RangeTask<T> task)
      throws SQLException, InterruptedException {
    // The ranges from this index on stop early. An interrupt would close the spill file for all.
    AtomicInteger cancelledIndex = new AtomicInteger(Integer.MAX_VALUE);
    List<FutureTask<T>> futures = new ArrayList<>();
    List<Thread> threads = new ArrayList<>();
    try {
      for (KeyRange range : ranges) {
        int index = futures.size();
        Runnable checkpoint =
            () -> {
              source.checkpoint().run();
              if (index >= cancelledIndex.get()) {
                throw new CancellationException("A lower range has failed");
              }
            };
        futures.add(
            new FutureTask<>(
                () -> {
                  try {
                    return task.processRange(range, checkpoint);
                  } catch (SQLException | RuntimeException e) {
                    cancelledIndex.accumulateAndGet(index, Math::min);
                    throw e;
                  }
                }));
        threads.add(
            Thread.ofPlatform().daemon().name("import-merger-" + index).start(futures.getLast()));
      }
      List<T> results = new ArrayList<>();
      for (FutureTask<T> future : futures) {
        results.add(future.get());
      }
      return results;
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, SQLException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException("Cannot load a key range", cause);
    } finally {
      cancelledIndex.set(0);
      threads.forEach(Uninterruptibles::joinUninterruptibly);
    }
  }
}
