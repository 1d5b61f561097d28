package io.sablewire.api.cloudflare;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.RangeSet;
import io.sablewire.api.http.ApiException;
import io.sablewire.core.model.Bytes;
import io.sablewire.zonedb.recordid.RecordKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive matches of a list in an order other than the stored one. One scan of the zone yields
 * a window, which serves many pages and follows later edits. Immutable.
 *
 * @param index counts all matches, and marks those that precede the window
 * @param lowerBound excluded; null if the window starts the list
 * @param upperBound included; null if the window ends the list
 * @param entries all matches between the bounds, in order
 */
record SortedWindow(
    MatchIndex index, @Nullable Entry lowerBound, @Nullable Entry upperBound, List<Entry> entries) {
  private static final int MAX_ENTRY_COUNT = 50_000;

  /**
   * A window starts this far before its first page, which stays inside it when edits shift the
   * list.
   */
  private static final int MARGIN_ENTRY_COUNT = 1_000;

  private static final int RDATA_PREFIX_BYTES = 32;
  private static final int ENTRY_OVERHEAD_BYTES = 250;

  /** Bounds the age of the snapshot, which delays vacuum. */
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(60);

  /** Equal sort keys are in canonical order, as far as the prefix of the RDATA tells. */
  private static final Comparator<Entry> ASCENDING =
      Comparator.comparing(Entry::sortKey)
          .thenComparing(entry -> entry.key().name())
          .thenComparingInt(entry -> entry.key().type())
          .thenComparing(Entry::rdataPrefix)
          .thenComparing(entry -> entry.key().rdataHash());

  record Entry(String sortKey, RecordKey key, Bytes rdataPrefix) {}

  /**
   * Returns a window that holds the page of {@code query}.
   *
   * @param index that of {@code previous} at the scanner's version, or an uncounted one
   */
  static SortedWindow locatePage(
      MatchScanner scanner, RecordQuery query, MatchIndex index, @Nullable SortedWindow previous) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    long first = query.slice().offset();
    SortedWindow window =
        (previous == null
                ? new SortedWindow(index, null, null, List.of())
                : new SortedWindow(
                    index, previous.lowerBound, previous.upperBound, previous.entries))
            .scanUncounted(scanner, query, stopwatch);
    while (!window.holdsPage(query.slice())) {
      long offset = window.index.sumMarked();
      int skippedCount = Math.clamp(first - offset - MARGIN_ENTRY_COUNT, 0, window.entries.size());
      Entry lowerBound =
          skippedCount > 0
              ? window.entries.get(skippedCount - 1)
              : offset <= first ? window.lowerBound : null;
      window =
          new SortedWindow(index.discardCounts(), lowerBound, null, List.of())
              .scanUncounted(scanner, query, stopwatch);
    }
    return window;
  }

  private boolean holdsPage(ListQuery.Slice slice) {
    long offset = index.sumMarked();
    long totalCount = index.sumMatches();
    return slice.offset() >= totalCount
        || (offset <= slice.offset()
            && Math.min(slice.offset() + slice.size(), totalCount) <= offset + entries.size());
  }

  /** Replaces the entries of the uncounted buckets with those of the scanner's snapshot. */
  private SortedWindow scanUncounted(MatchScanner scanner, RecordQuery query, Stopwatch stopwatch) {
    RangeSet<Bytes> uncountedKeys = index.findUncountedKeys();
    if (uncountedKeys.isEmpty()) {
      return this;
    }
    Collector collector = new Collector(query, lowerBound, upperBound);
    entries.stream()
        .filter(entry -> !uncountedKeys.contains(entry.key().name().bytes()))
        .forEach(collector.entries::add);
    MatchIndex counted =
        index.countMatches(
            scanner, () -> stopwatch.elapsed().compareTo(SCAN_TIMEOUT) > 0, collector::offerRecord);
    if (!counted.isCounted()) {
      throw new ApiException(
          400,
          "Sorting by order=%s up to this page takes more than %d s; omit order"
              .formatted(query.order(), SCAN_TIMEOUT.toSeconds()));
    }
    collector.sortAndTruncate();
    return new SortedWindow(
        counted, lowerBound, collector.upperBound, List.copyOf(collector.entries));
  }

  ListQuery.Page<DnsRecord> readPage(MatchScanner scanner, ListQuery.Slice slice) {
    int first = Math.clamp(slice.offset() - index.sumMarked(), 0, entries.size());
    List<Entry> page = entries.subList(first, Math.min(first + slice.size(), entries.size()));
    return slice.createPage(
        scanner.readRecords(Lists.transform(page, Entry::key)), index.sumMatches());
  }

  int estimateBytes() {
    return index.estimateBytes()
        + entries.stream()
            .mapToInt(
                entry ->
                    ENTRY_OVERHEAD_BYTES
                        + entry.sortKey().length()
                        + entry.key().name().bytes().length())
            .sum();
  }

  /** Keeps the first entries between two bounds, and lowers the upper one to limit their number. */
  private static final class Collector {
    private final Function<DnsRecord, String> sortKey;
    private final Comparator<Entry> order;
    private final @Nullable Entry lowerBound;
    private final List<Entry> entries = new ArrayList<>();
    private @Nullable Entry upperBound;

    Collector(RecordQuery query, @Nullable Entry lowerBound, @Nullable Entry upperBound) {
      sortKey = Objects.requireNonNull(RecordFilters.SORT_KEYS.get(query.order()));
      order = query.isDescending() ? ASCENDING.reversed() : ASCENDING;
      this.lowerBound = lowerBound;
      this.upperBound = upperBound;
    }

    /** Returns whether {@code record} precedes the window. */
    boolean offerRecord(DnsRecord record) {
      Bytes rdata = record.rdata();
      Entry entry =
          new Entry(
              sortKey.apply(record),
              record.getKey(),
              rdata.slice(0, Math.min(rdata.length(), RDATA_PREFIX_BYTES)));
      if (lowerBound != null && order.compare(entry, lowerBound) <= 0) {
        return true;
      }
      if (upperBound == null || order.compare(entry, upperBound) <= 0) {
        entries.add(entry);
        if (entries.size() >= 2 * MAX_ENTRY_COUNT) {
          sortAndTruncate();
        }
      }
      return false;
    }

    void sortAndTruncate() {
      entries.sort(order);
      if (entries.size() > MAX_ENTRY_COUNT) {
        entries.subList(MAX_ENTRY_COUNT, entries.size()).clear();
        upperBound = entries.getLast();
      }
    }
  }
}
