package io.sablewire.api.cloudflare;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import io.sablewire.api.http.ApiException;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.zonedb.recordid.RecordKey;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive matches of a list in an order other than the stored one, at one version. One scan of
 * the zone yields a window, which serves many pages. Immutable.
 *
 * @param offset the position of the first entry in the list
 */
record SortedWindow(DomainVersion version, long offset, List<Entry> entries, long totalCount) {
  private static final int MAX_ENTRY_COUNT = 50_000;

  /** Bounds the age of the snapshot, which delays vacuum. */
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(60);

  /** {@code scanIndex} is the position in canonical order, which orders equal sort keys. */
  record Entry(String sortKey, long scanIndex, RecordKey key) {}

  /**
   * Returns a window that holds the page of {@code query}. It may be {@code previous}, or continue
   * it.
   */
  static SortedWindow locatePage(
      MatchScanner scanner,
      RecordQuery query,
      DomainVersion version,
      @Nullable SortedWindow previous) {
    long first = query.slice().offset();
    Stopwatch stopwatch = Stopwatch.createStarted();
    SortedWindow window =
        previous != null && previous.version().equals(version) && previous.offset() <= first
            ? previous
            : scanWindow(scanner, query, version, 0, null, stopwatch);
    while (first < window.totalCount()
        && Math.min(first + query.slice().size(), window.totalCount())
            > window.offset() + window.entries().size()) {
      int skippedCount = (int) Math.min(first - window.offset(), window.entries().size());
      window =
          scanWindow(
              scanner,
              query,
              version,
              window.offset() + skippedCount,
              window.entries().get(skippedCount - 1),
              stopwatch);
    }
    return window;
  }

  private static SortedWindow scanWindow(
      MatchScanner scanner,
      RecordQuery query,
      DomainVersion version,
      long offset,
      @Nullable Entry predecessor,
      Stopwatch stopwatch) {
    Function<DnsRecord, String> sortKey =
        Objects.requireNonNull(RecordFilters.SORT_KEYS.get(query.order()));
    Comparator<Entry> ascending =
        Comparator.comparing(Entry::sortKey).thenComparingLong(Entry::scanIndex);
    Comparator<Entry> order = query.isDescending() ? ascending.reversed() : ascending;
    PriorityQueue<Entry> lowest = new PriorityQueue<>(order.reversed());
    long totalCount = 0;
    for (Bytes start = Bytes.EMPTY; !start.equals(NameKey.UPPER_BOUND); ) {
      if (stopwatch.elapsed().compareTo(SCAN_TIMEOUT) > 0) {
        throw new ApiException(
            400,
            "Sorting by order=%s up to this page takes more than %d s; omit order"
                .formatted(query.order(), SCAN_TIMEOUT.toSeconds()));
      }
      MatchScanner.Batch batch = scanner.readBatch(new KeyRange(start, NameKey.UPPER_BOUND));
      for (DnsRecord record : batch.matches()) {
        Entry entry = new Entry(sortKey.apply(record), totalCount++, record.getKey());
        if ((predecessor == null || order.compare(entry, predecessor) > 0)
            && (lowest.size() < MAX_ENTRY_COUNT || order.compare(entry, lowest.element()) < 0)) {
          lowest.add(entry);
          if (lowest.size() > MAX_ENTRY_COUNT) {
            lowest.remove();
          }
        }
      }
      start = batch.next();
    }
    return new SortedWindow(version, offset, lowest.stream().sorted(order).toList(), totalCount);
  }

  ListQuery.Page<DnsRecord> readPage(MatchScanner scanner, ListQuery.Slice slice) {
    int first = (int) Math.min(slice.offset() - offset, entries.size());
    List<Entry> page = entries.subList(first, Math.min(first + slice.size(), entries.size()));
    return slice.createPage(scanner.readRecords(Lists.transform(page, Entry::key)), totalCount);
  }
}
