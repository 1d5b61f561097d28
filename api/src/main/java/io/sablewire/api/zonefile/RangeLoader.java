package io.sablewire.api.zonefile;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.NameList;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.zonedb.bulk.GenerationLoader;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Merges, validates, compares and loads the key ranges of a spill file in parallel. Loading starts
 * at the first difference, so a file that changes nothing is not stored. Thread-safe.
 */
final class RangeLoader {
  private static final int MIN_RECORDS_PER_THREAD = 10_000;
  private static final int RECORDS_PER_RANGE = 250_000;

  /** The merge of a range skips half a slice of each run, and a run has up to 64 slices. */
  private static final int MAX_RANGE_COUNT = 64;

  /** {@code recordCount} includes the apex SOA, NS and DS records. */
  record Counts(long recordCount, RRsetCounts rrsets) {}

  /** The generation that an import loads. Thread-safe. */
  interface Target {
    /** Creates the generation at the first call. */
    GenerationLoader createLoader() throws SQLException;

    /** Learns that all names below {@code key} are stored. Calls may overtake each other. */
    void sealNames(Bytes key) throws SQLException;
  }

  /**
   * A sorted file.
   *
   * @param checkpoint is called often, and throws if the import must end
   */
  record Source(DnsName domain, SpillFile spillFile, Runnable checkpoint) {}

  private final int threadCount;

  /** Every import has one thread. All imports of a node share these further ones. */
  private final Semaphore spareThreads;

  RangeLoader(int threadCount) {
    this.threadCount = threadCount;
    spareThreads = new Semaphore(threadCount - 1);
  }

  /** Without a {@code target} it loads nothing. {@code quota} gets the counts of the records. */
  Load createLoad(
      Source source,
      ImportReport report,
      LiveZoneReader liveZone,
      ZoneDifferences differences,
      IntConsumer quota,
      @Nullable Target target) {
    return new Load(source, report, liveZone, differences, quota, target);
  }

  /** The work on one file. Its methods throw the error of the lowest failed range. */
  final class Load {
    private final Source source;
    private final ImportReport report;
    private final LiveZoneReader liveZone;
    private final ZoneDifferences differences;
    private final IntConsumer quota;
    private final @Nullable Target target;
    private final long fileRecordCount;
    private final int maxThreadCount;
    private final RangeQueue queue;

    // Guarded by this.
    private Counts counts = new Counts(0, RRsetCounts.ZERO);

    private Load(
        Source source,
        ImportReport report,
        LiveZoneReader liveZone,
        ZoneDifferences differences,
        IntConsumer quota,
        @Nullable Target target) {
      this.source = source;
      this.report = report;
      this.liveZone = liveZone;
      this.differences = differences;
      this.quota = quota;
      this.target = target;
      SpillFile file = source.spillFile();
      fileRecordCount = file.getRecordCount();
      maxThreadCount =
          Math.clamp(
              Math.min(fileRecordCount / MIN_RECORDS_PER_THREAD, file.getMaxMergeCount()),
              1,
              Math.min(threadCount, MAX_RANGE_COUNT));
      queue =
          new RangeQueue(
              file.splitKeys(
                  Math.clamp(
                      fileRecordCount / RECORDS_PER_RANGE, maxThreadCount, MAX_RANGE_COUNT)));
    }

    /** Compares all names. From the first difference on, it also loads them. */
    Counts compareNames() throws SQLException, InterruptedException {
      runTasks(() -> queue.takeComparison(isLoading()));
      synchronized (this) {
        return counts;
      }
    }

    /** Loads the names that {@link #compareNames} has validated but left out. */
    void loadRemainingNames() throws SQLException, InterruptedException {
      runTasks(queue::takeLoad);
    }

    private boolean isLoading() {
      return target != null && differences.hasDifference();
    }

    private void processRange(RangeQueue.Task task) throws SQLException, InterruptedException {
      KeyRange range = task.range();
      Runnable checkpoint = () -> checkNotCancelled(range);
      RRsetCounter counter =
          task.needsComparison()
              ? new RRsetCounter(liveZone, range, differences, checkpoint)
              : null;
      // After the comparison, the import's own report already has the warnings.
      NameAssembler assembler =
          new NameAssembler(
              source.domain(),
              source.spillFile().mergeRuns(range),
              counter != null ? report : report.copy());
      GenerationLoader loader = null;
      Bytes loadStart = range.from();
      for (NameList names = new NameList(64, 4096); assembler.readNames(names); ) {
        checkpoint.run();
        if (counter != null) {
          quota.accept(names.countRecords());
          counter.countNames(names);
        }
        if (loader == null && target != null && (counter == null || isLoading())) {
          loader = target.createLoader();
        }
        if (loader == null) {
          loadStart = names.getName(names.getNameCount() - 1).bytes().getSuccessor();
        } else {
          loader.addNames(names);
        }
      }
      if (loader != null) {
        loader.finishLoad();
      }
      if (counter != null) {
        addCounts(assembler.getRecordCount(), counter.finishCounts());
      }
      Bytes sealedKey = queue.finishRange(range, loadStart);
      if (sealedKey != null && target != null && loader != null) {
        target.sealNames(sealedKey);
      }
    }

    private void checkNotCancelled(KeyRange range) {
      source.checkpoint().run();
      if (queue.isCancelled(range.from())) {
        throw new CancellationException("A lower range has failed");
      }
    }

    private synchronized void addCounts(long recordCount, RRsetCounts rrsets) {
      counts = new Counts(counts.recordCount() + recordCount, counts.rrsets().addCounts(rrsets));
    }

    private void runTasks(Supplier<RangeQueue.@Nullable Task> tasks)
        throws SQLException, InterruptedException {
      int spareCount = 0;
      while (spareCount + 1 < maxThreadCount && spareThreads.tryAcquire()) {
        spareCount++;
      }
      int workerCount = spareCount + 1;
      try {
        var _ =
            BulkThreads.callSupervisor(
                SQLException.class,
                () -> {
                  runWorkers(workerCount, tasks);
                  return true;
                });
      } finally {
        spareThreads.release(spareCount);
      }
      Throwable error = queue.getError();
      if (error != null) {
        Throwables.throwIfInstanceOf(error, SQLException.class);
        Throwables.throwIfUnchecked(error);
        throw new IllegalStateException("Cannot load a key range", error);
      }
    }

    /** Interrupts no worker, because that would close the spill file for all. */
    private void runWorkers(int workerCount, Supplier<RangeQueue.@Nullable Task> tasks)
        throws InterruptedException {
      ThreadFactory factory =
          fileRecordCount < BulkThreads.MIN_RECORD_COUNT
              ? Thread.ofPlatform().daemon().name("import-merger-", 1).factory()
              : BulkThreads.createFactory("import-merger-");
      List<Thread> workers = new ArrayList<>();
      try {
        for (int i = 0; i < workerCount; i++) {
          workers.add(factory.newThread(() -> runWorker(tasks)));
          workers.getLast().start();
        }
        for (Thread worker : workers) {
          worker.join();
        }
      } catch (InterruptedException | RuntimeException | Error e) {
        queue.failRanges(Bytes.EMPTY, e);
        workers.forEach(Uninterruptibles::joinUninterruptibly);
        throw e;
      }
    }

    private void runWorker(Supplier<RangeQueue.@Nullable Task> tasks) {
      for (RangeQueue.Task task = tasks.get(); task != null; task = tasks.get()) {
        try {
          processRange(task);
        } catch (SQLException | InterruptedException | RuntimeException | Error e) {
          queue.failRanges(task.range().from(), e);
        }
      }
    }
  }
}
