package io.sablewire.builder.audit;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import io.sablewire.core.audit.AuditListener;
import io.sablewire.core.audit.ExpectedRange;
import io.sablewire.core.audit.FullRebuild;
import io.sablewire.core.audit.RangeComparer;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Zone;
import io.sablewire.runtime.Backoff;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.snapshot.PostgresSnapshot;
import io.sablewire.zonedb.snapshot.SnapshotException;
import io.sablewire.zonedb.snapshot.SnapshotSource;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The database reads of an audit: long listings made of short snapshots. A reader runs again after
 * a transient error, so it must have no side effects. Thread-safe.
 */
public final class DatabaseScan {
  private static final int PAGE_ZONES = 4096;
  private static final int MAX_READ_ATTEMPTS = 6;

  private final ZoneDatabase database;
  private final SnapshotSource snapshots;
  private final Function<Shard, PostgresSnapshot> scanOpener;

  /** {@code scanOpener} opens the snapshots for bulk reads, which may be on a standby. */
  public DatabaseScan(
      ZoneDatabase database,
      SnapshotSource snapshots,
      Function<Shard, PostgresSnapshot> scanOpener) {
    this.database = database;
    this.snapshots = snapshots;
    this.scanOpener = scanOpener;
  }

  public ZoneDatabase getDatabase() {
    return database;
  }

  /** Applies {@code reader} to a snapshot that may lag. */
  public <T> T readSnapshot(Shard shard, Function<PostgresSnapshot, T> reader) {
    return readWithRetries(() -> scanOpener.apply(shard), reader);
  }

  public <T> T readPrimary(Shard shard, Function<PostgresSnapshot, T> reader) {
    return readWithRetries(() -> snapshots.openOnPrimary(shard), reader);
  }

  private static <T> T readWithRetries(
      Supplier<PostgresSnapshot> opener, Function<PostgresSnapshot, T> reader) {
    return retryRead(
        () -> {
          try (PostgresSnapshot snapshot = opener.get()) {
            return reader.apply(snapshot);
          }
        });
  }

  /** Repeats {@code read} after a transient error, up to {@link #MAX_READ_ATTEMPTS} in all. */
  public static <T> T retryRead(Supplier<T> read) {
    Backoff backoff = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(2));
    for (int attempt = 1; ; attempt++) {
      try {
        return read.get();
      } catch (SnapshotException e) {
        if (!e.isTransient() || attempt == MAX_READ_ATTEMPTS) {
          throw e;
        }
        try {
          backoff.sleep();
        } catch (InterruptedException _) {
          Thread.currentThread().interrupt();
          throw e;
        }
      }
    }
  }

  public RangeComparer createComparer(Shard shard, StoreReader store, AuditListener listener) {
    return new RangeComparer(store, () -> snapshots.openOnPrimary(shard), listener);
  }

  /** Rebuilds a range of a zone's names in steps of {@code stepRows}, each from a new snapshot. */
  public void rebuildNames(
      Zone zone, KeyRange names, int stepRows, Consumer<ExpectedRange> consumer) {
    KeyRange remaining = names;
    while (remaining.contains(remaining.from())) {
      KeyRange range = remaining;
      FullRebuild.Step step =
          readSnapshot(
              database.getShard(zone.id()),
              snapshot ->
                  FullRebuild.rebuildNames(snapshot, zone.domain(), zone.id(), range, stepRows));
      consumer.accept(step.range());
      remaining = step.remainingNames();
    }
  }

  /**
   * Returns the non-empty pages of a shard's domains in the logical {@code partitions}. A read
   * fails if one has moved.
   */
  public Iterable<List<PostgresSnapshot.ListedDomain>> listDomains(
      Shard shard, List<Integer> partitions, int pageSize) {
    return partitions.isEmpty()
        ? List.of()
        : listPages(
            shard,
            (snapshot, last) -> {
              snapshot.checkPartitions(partitions.stream().mapToInt(Integer::intValue));
              return snapshot.listDomains(
                  last == null ? "" : last.name().toString(), pageSize, partitions);
            });
  }

  /** Returns the ids above {@code afterId} of all zones that are not deleted, in order. */
  Iterable<Long> listZoneIds(long afterId) {
    return Iterables.mergeSorted(
        database.getShards().stream().map(shard -> listZoneIds(shard, afterId)).toList(),
        Comparator.naturalOrder());
  }

  private Iterable<Long> listZoneIds(Shard shard, long afterId) {
    PageReader<Long> reader =
        (snapshot, last) -> snapshot.listZoneIds(last == null ? afterId : last, PAGE_ZONES);
    return Iterables.concat(listPages(shard, reader));
  }

  private interface PageReader<T> {
    List<T> readPage(PostgresSnapshot snapshot, @Nullable T lastElement);
  }

  private <T> Iterable<List<T>> listPages(Shard shard, PageReader<T> reader) {
    return () ->
        new AbstractIterator<>() {
          private @Nullable T lastElement;

          @Override
          protected @Nullable List<T> computeNext() {
            List<T> page = readSnapshot(shard, snapshot -> reader.readPage(snapshot, lastElement));
            if (page.isEmpty()) {
              return endOfData();
            }
            lastElement = page.getLast();
            return page;
          }
        };
  }
}
