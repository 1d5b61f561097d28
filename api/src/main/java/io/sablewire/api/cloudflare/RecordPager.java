package io.sablewire.api.cloudflare;

import com.google.common.base.Stopwatch;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Zone;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Selects pages of records. The API pages by number and reports a total, so the first request of a
 * list has to scan the zone. This node then keeps a {@link MatchIndex} or a {@link SortedWindow},
 * which it checks against each snapshot. See journal/cloudflare-paging.md. Thread-safe.
 */
final class RecordPager {
  /** A zone of at most about this many RRsets is read for each page. */
  private static final int SMALL_ZONE_RRSET_COUNT = 500;

  private static final long MAX_CACHE_BYTES = 64 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 160;
  private static final Duration CACHE_TIMEOUT = Duration.ofMinutes(15);

  private record ListKey(
      long zoneId, Map<String, List<String>> filters, String order, boolean isDescending) {
    static ListKey create(Zone zone, RecordQuery query) {
      return new ListKey(
          zone.id(),
          query.filters(),
          query.order(),
          query.isDescending() && !query.order().isEmpty());
    }
  }

  private final Cache<ListKey, MatchIndex> indexes =
      createCache(
          index ->
              index.buckets().stream()
                  .mapToInt(bucket -> ENTRY_OVERHEAD_BYTES + bucket.range().from().length())
                  .sum());
  private final Cache<ListKey, SortedWindow> windows =
      createCache(
          window ->
              window.entries().stream()
                  .mapToInt(
                      entry ->
                          ENTRY_OVERHEAD_BYTES
                              + entry.sortKey().length()
                              + entry.key().name().bytes().length())
                  .sum());

  private static <V> Cache<ListKey, V> createCache(ToIntFunction<V> sizeInBytes) {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumWeight(MAX_CACHE_BYTES)
        .expireAfterAccess(CACHE_TIMEOUT)
        .<ListKey, V>weigher(
            (key, value) ->
                key.toString().length() + ENTRY_OVERHEAD_BYTES + sizeInBytes.applyAsInt(value))
        .build();
  }

  /** Call this before the snapshot is opened, so that the index is not newer than the snapshot. */
  @Nullable MatchIndex findIndex(Zone zone, RecordQuery query) {
    return indexes.getIfPresent(ListKey.create(zone, query));
  }

  /**
   * A page, without comments and tags; or null if the index is not yet counted and a new snapshot
   * must continue.
   */
  record Progress(ListQuery.@Nullable Page<DnsRecord> page, @Nullable MatchIndex index) {}

  /**
   * Selects the page from the scanner's snapshot, in which {@code zone} has {@code version}. Counts
   * for at most {@code timeout}.
   */
  Progress selectPage(
      ZoneSnapshot snapshot,
      MatchScanner scanner,
      Zone zone,
      DomainVersion version,
      RecordQuery query,
      @Nullable MatchIndex knownIndex,
      Duration timeout) {
    ListKey key = ListKey.create(zone, query);
    SortedWindow knownWindow = windows.getIfPresent(key);
    if (knownIndex == null && knownWindow == null) {
      NameKey name = query.name();
      KeyRange range =
          name == null
              ? MatchScanner.WHOLE_ZONE
              : new KeyRange(name.bytes(), name.bytes().getSuccessor());
      ZoneSnapshot.Page names = scanner.readRange(range, SMALL_ZONE_RRSET_COUNT);
      if (name != null || names.next().equals(range.to())) {
        List<DnsRecord> matches =
            scanner
                .matchNames(
                    range.from(),
                    new ZoneSnapshot.Page(names.names(), range.to()),
                    /* readsIds= */ true)
                .matches();
        return new Progress(
            query.list().sortAndSlice(matches, RecordQuery.DEFAULT_PAGE_SIZE), null);
      }
    }
    if (!query.order().isEmpty()) {
      SortedWindow window = SortedWindow.locatePage(scanner, query, version, knownWindow);
      if (knownWindow == null
          || !knownWindow.version().equals(version)
          || knownWindow.offset() != window.offset()) {
        windows.put(key, window);
      }
      return new Progress(window.readPage(scanner, query.slice()), null);
    }
    Stopwatch stopwatch = Stopwatch.createStarted();
    MatchIndex index =
        (knownIndex == null
                ? MatchIndex.createUncounted(zone, version)
                : knownIndex.applyChanges(snapshot, zone, version))
            .countMatches(scanner, () -> stopwatch.elapsed().compareTo(timeout) > 0);
    indexes.put(key, index);
    return new Progress(index.isCounted() ? index.readPage(scanner, query) : null, index);
  }
}
