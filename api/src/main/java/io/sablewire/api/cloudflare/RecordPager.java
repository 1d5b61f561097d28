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

  /** What earlier requests have learned about a list. Only a list with an order has a window. */
  record State(MatchIndex index, @Nullable SortedWindow window) {
    int estimateBytes() {
      return window == null ? index.estimateBytes() : window.estimateBytes();
    }
  }

  /**
   * A page without comments and tags, or null if a new snapshot must continue to count from {@code
   * state}.
   */
  record Progress(ListQuery.@Nullable Page<DnsRecord> page, @Nullable State state) {}

  private final Cache<ListKey, State> states =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHE_BYTES)
          .expireAfterAccess(CACHE_TIMEOUT)
          .<ListKey, State>weigher((key, state) -> key.toString().length() + state.estimateBytes())
          .build();

  /** Call this before the snapshot is opened, so that the state is not newer than the snapshot. */
  @Nullable State findState(Zone zone, RecordQuery query) {
    return states.getIfPresent(ListKey.create(zone, query));
  }

  /**
   * Selects the page from the scanner's snapshot, in which {@code zone} has {@code version}.
   * Without an order, it counts for at most {@code timeout}.
   */
  Progress selectPage(
      ZoneSnapshot snapshot,
      MatchScanner scanner,
      Zone zone,
      DomainVersion version,
      RecordQuery query,
      @Nullable State known,
      Duration timeout) {
    if (known == null) {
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
    MatchIndex index =
        known == null
            ? MatchIndex.createUncounted(zone, version)
            : known.index().applyChanges(snapshot, zone, version);
    if (!query.order().isEmpty()) {
      SortedWindow window =
          SortedWindow.locatePage(scanner, query, index, known == null ? null : known.window());
      states.put(ListKey.create(zone, query), new State(window.index(), window));
      return new Progress(window.readPage(scanner, query.slice()), null);
    }
    Stopwatch stopwatch = Stopwatch.createStarted();
    index =
        index.countMatches(scanner, () -> stopwatch.elapsed().compareTo(timeout) > 0, _ -> false);
    State state = new State(index, null);
    states.put(ListKey.create(zone, query), state);
    return new Progress(index.isCounted() ? index.readPage(scanner, query) : null, state);
  }
}
