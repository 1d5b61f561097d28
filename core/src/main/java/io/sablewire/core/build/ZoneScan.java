package io.sablewire.core.build;

import com.google.common.base.Throwables;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.NameList;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Zone;
import io.sablewire.core.store.StagedImage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Reads the names below the apex of one zone, in order and in bounded memory. Pages are read in
 * parallel, each from a short snapshot of its own, because an old snapshot slows every write.
 */
public final class ZoneScan {
  private static final long MAX_PAGE_BYTES = 2 << 20;

  /**
   * Where and how a scan reads.
   *
   * @param standby opens a snapshot that may lag or be of another history
   * @param parallelism how many pages are read ahead on {@code executor}
   */
  public record Context(
      Supplier<? extends ZoneSnapshot> primary,
      Supplier<? extends ZoneSnapshot> standby,
      Executor executor,
      int parallelism) {}

  /** Tells how much of a generation is stored. An import loads it from the lowest key on. */
  @FunctionalInterface
  public interface Seal {
    Seal COMPLETE = _ -> Optional.of(NameKey.UPPER_BOUND);

    /**
     * Waits for a key above {@code from}, below which every later snapshot of the primary has all
     * names. It is {@link NameKey#UPPER_BOUND} once the load has ended, and empty if that has
     * failed.
     */
    Optional<Bytes> awaitSealedKey(Bytes from);
  }

  private record Page<T>(ZoneSnapshot.DomainRow row, KeyRange unread, long rowCount, T result) {}

  private final Context context;
  private final DnsName domain;
  private final long zoneId;
  private final long generation;
  private final DomainVersion firstVersion;
  private final boolean isLive;
  private final int pageRows;
  private final Set<DomainVersion> readVersions = new HashSet<>();
  private final Set<Long> readGenerations = new HashSet<>();
  private long rowCount;

  /**
   * No page is read at a version below {@code firstVersion}.
   *
   * @param generation a job's, or {@link StagedImage#LIVE_GENERATION}
   */
  ZoneScan(
      Context context,
      DnsName domain,
      long zoneId,
      long generation,
      DomainVersion firstVersion,
      int pageRows) {
    this.context = context;
    this.domain = domain;
    this.zoneId = zoneId;
    this.generation = generation;
    this.firstVersion = firstVersion;
    isLive = generation == StagedImage.LIVE_GENERATION;
    this.pageRows = pageRows;
  }

  /**
   * Converts each page on the executor, and passes the results in order to {@code consumer} until
   * it returns false. Returns whether it took all of them.
   */
  <T> boolean scanNames(
      Seal seal, BiFunction<KeyRange, NameList, T> converter, Predicate<T> consumer) {
    for (Bytes from = ImageKeys.NAMES.from(); ImageKeys.NAMES.contains(from); ) {
      Bytes to = seal.awaitSealedKey(from).orElse(null);
      if (to == null || !scanRange(new KeyRange(from, to), converter, consumer)) {
        return false;
      }
      from = to;
    }
    return true;
  }

  private <T> boolean scanRange(
      KeyRange sealed, BiFunction<KeyRange, NameList, T> converter, Predicate<T> consumer) {
    Deque<CompletableFuture<Page<T>>> pending = new ArrayDeque<>();
    Iterator<KeyRange> ranges = Collections.emptyIterator();
    CompletableFuture<List<KeyRange>> nextRanges = startSplit(sealed);
    try {
      while (!pending.isEmpty() || ranges.hasNext() || nextRanges != null) {
        while (pending.size() < context.parallelism() && (ranges.hasNext() || nextRanges != null)) {
          if (nextRanges != null && !ranges.hasNext()) {
            List<KeyRange> split = nextRanges.join();
            ranges = split.iterator();
            Bytes end = split.getLast().to();
            nextRanges = sealed.contains(end) ? startSplit(new KeyRange(end, sealed.to())) : null;
          }
          pending.addLast(startRead(ranges.next(), converter));
        }
        Page<T> page = pending.removeFirst().join();
        if (isLive && !canContinue(page.row())) {
          return false;
        }
        if (page.unread().contains(page.unread().from())) {
          pending.addFirst(startRead(page.unread(), converter));
        }
        readVersions.add(page.row().version());
        rowCount += page.rowCount();
        if (!consumer.test(page.result())) {
          return false;
        }
      }
      return true;
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(e.getCause() == null ? e : e.getCause());
      throw e;
    } finally {
      pending.forEach(page -> page.cancel(false));
    }
  }

  /** Ends a scan of the live generation early if {@code row} shows that it will be invalid. */
  private boolean canContinue(ZoneSnapshot.DomainRow row) {
    Zone zone = row.findZone(zoneId).orElse(null);
    return zone != null
        && (!readGenerations.add(zone.generation()) || findLastVersion().isPresent());
  }

  /** A deleted zone has no live generation, and so reads as empty. */
  private long selectGeneration(ZoneSnapshot.DomainRow row) {
    return isLive ? row.findZone(zoneId).map(Zone::generation).orElse(generation) : generation;
  }

  /** No version of a standby shows whether it has all rows of a detached generation. */
  private Supplier<? extends ZoneSnapshot> getPreferredSnapshots() {
    return isLive ? context.standby() : context.primary();
  }

  private CompletableFuture<List<KeyRange>> startSplit(KeyRange range) {
    return CompletableFuture.supplyAsync(() -> splitRanges(range), context.executor());
  }

  /** Cuts the next ranges of about a page. Any cut is correct, and an even one is fast. */
  private List<KeyRange> splitRanges(KeyRange range) {
    List<KeyRange> ranges = new ArrayList<>();
    try (ZoneSnapshot snapshot = getPreferredSnapshots().get()) {
      long splitGeneration = selectGeneration(snapshot.readDomain(domain));
      Bytes from = range.from();
      for (Bytes to :
          snapshot.findSplitKeys(splitGeneration, range, pageRows, 4 * context.parallelism())) {
        ranges.add(new KeyRange(from, to));
        from = to;
      }
    }
    return ranges;
  }

  private <T> CompletableFuture<Page<T>> startRead(
      KeyRange range, BiFunction<KeyRange, NameList, T> converter) {
    return CompletableFuture.supplyAsync(() -> readPage(range, converter), context.executor());
  }

  private <T> Page<T> readPage(KeyRange range, BiFunction<KeyRange, NameList, T> converter) {
    Page<NameList> page =
        readRows(range, getPreferredSnapshots())
            .or(() -> readRows(range, context.primary()))
            .orElseThrow();
    T result = converter.apply(new KeyRange(range.from(), page.unread().from()), page.result());
    return new Page<>(page.row(), page.unread(), page.rowCount(), result);
  }

  /** Returns nothing if the snapshot is that of a standby that lags. */
  private Optional<Page<NameList>> readRows(
      KeyRange range, Supplier<? extends ZoneSnapshot> snapshots) {
    try (ZoneSnapshot snapshot = snapshots.get()) {
      ZoneSnapshot.DomainRow row = snapshot.readDomain(domain);
      if (!snapshot.isPrimary() && row.version().number() < firstVersion.number()) {
        return Optional.empty();
      }
      // The slack keeps a range whole when it has a few more rows than the split estimated.
      ZoneSnapshot.RangeQuery query =
          new ZoneSnapshot.RangeQuery(selectGeneration(row), range, pageRows + pageRows / 4);
      ZoneSnapshot.Page page = snapshot.readRanges(List.of(query), MAX_PAGE_BYTES).getFirst();
      NameList names = NameList.from(page.names());
      KeyRange unread = new KeyRange(page.next(), range.to());
      return Optional.of(new Page<>(row, unread, names.getRRsetCount(), names));
    }
  }

  /**
   * Returns the primary's version if its changes lead from {@code firstVersion} through the version
   * of every page that was read. Otherwise the pages may mix histories. Pages of the live
   * generation must also not straddle an import that lists no names.
   */
  Optional<DomainVersion> findLastVersion() {
    try (ZoneSnapshot snapshot = context.primary().get()) {
      ZoneSnapshot.DomainRow row =
          snapshot
              .readDomains(List.of(new ZoneSnapshot.ChangeQuery(domain, firstVersion.number())))
              .getFirst();
      Set<DomainVersion> unproven = new HashSet<>(readVersions);
      unproven.remove(firstVersion);
      boolean[] isReplaced = {false};
      ChangeHistory.Chain chain =
          new ChangeHistory(snapshot, row, firstVersion.number())
              .visitChanges(
                  firstVersion,
                  change -> {
                    unproven.remove(change.version());
                    isReplaced[0] |=
                        isLive
                            && change.zoneId() == zoneId
                            && change.kind() == Change.Kind.IMPORT
                            && change.altersUnlistedNames();
                  });
      return chain == ChangeHistory.Chain.COMPLETE && unproven.isEmpty() && !isReplaced[0]
          ? Optional.of(row.version())
          : Optional.empty();
    }
  }

  long getRowCount() {
    return rowCount;
  }
}
