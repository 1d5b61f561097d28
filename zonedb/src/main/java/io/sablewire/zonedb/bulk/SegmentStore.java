package io.sablewire.zonedb.bulk;

import static io.sablewire.zonedb.Pipeline.toByteArrays;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.sablewire.core.build.ReadLimitException;
import io.sablewire.core.build.ZoneSnapshot.NameQuery;
import io.sablewire.core.build.ZoneSnapshot.Page;
import io.sablewire.core.build.ZoneSnapshot.RangeQuery;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.NameList;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.ZoneTraits;
import io.sablewire.zonedb.Pipeline;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@code name_segments} of packed generations, in the caller's transaction. A large import
 * stores about 70 names in each row (journal/giant-zone-storage.md).
 *
 * <p>Invariant: a name of a packed generation is in one segment or in {@code rrsets}, never in
 * both. A segment is never empty, and its names are above the previous {@code last_key} and not
 * above its own. Writers move the names that they edit to rows; readers combine both tables.
 */
public final class SegmentStore {
  private static final int MAX_NAMES_PER_QUERY = UnpackedNames.MAX_NAME_COUNT;
  private static final long MAX_SEGMENT_BYTES_PER_QUERY = 4 << 20;
  private static final int MAX_RRSETS_PER_READ = 131_072;
  private static final int TYPICAL_RRSETS_PER_SEGMENT = 64;
  private static final int TYPICAL_NAME_BYTES = 32;

  /** The TID scan returns each segment once. Those that start past the byte limit are null. */
  static final String FIND_SEGMENTS =
      """
      SELECT last_key, CASE WHEN sum(octet_length(names)) OVER (ROWS UNBOUNDED PRECEDING)
        - octet_length(names) < ? THEN names END
      FROM name_segments WHERE ctid = ANY (ARRAY(
        SELECT found.ctid FROM unnest(?::bytea[]) query(name_key) CROSS JOIN LATERAL (
          SELECT ctid FROM name_segments WHERE generation = ? AND last_key >= query.name_key
          ORDER BY last_key LIMIT 1) found))
      """;

  /**
   * Returns null in place of the segments that start past the limit of bytes or of RRsets. The
   * first segment's RRsets do not count, because they may precede the range.
   */
  private static final String SCAN_SEGMENTS =
      """
      SELECT last_key, CASE WHEN sum(octet_length(names)) OVER preceding_rows - octet_length(names) < ?
        AND sum(rrset_count) OVER preceding_rows - rrset_count - first_value(rrset_count) OVER preceding_rows < ?
        THEN names END
      FROM (
        SELECT last_key, rrset_count, names FROM name_segments
        WHERE generation = ? AND last_key >= ? AND last_key <= coalesce((
          SELECT last_key FROM name_segments WHERE generation = ? AND last_key >= ?
          ORDER BY last_key LIMIT 1), ?)
        ORDER BY last_key LIMIT ?) page
      WINDOW preceding_rows AS (ROWS UNBOUNDED PRECEDING)
      """;

  private static final String FIND_SPLIT_KEYS =
      """
      SELECT last_key, NULL::bytea FROM (
        SELECT last_key, rrset_count, sum(rrset_count) OVER (ORDER BY last_key ROWS UNBOUNDED PRECEDING) AS total
        FROM name_segments WHERE generation = ? AND last_key > ? AND last_key < ?) counted
      WHERE total % ? < rrset_count LIMIT ?
      """;

  /** Only the partial indexes have this order, so the plan does not depend on statistics. */
  private static final String FIND_TRAIT_SEGMENT =
      """
      SELECT last_key, names FROM name_segments
      WHERE generation = ? AND %s AND last_key <> ALL (?::bytea[]) ORDER BY length(last_key) LIMIT 1
      """;

  private static final Map<String, Predicate<ZoneTraits>> TRAITS_BY_COLUMN =
      Map.of(
          "has_wildcard", ZoneTraits::hasWildcard,
          "has_delegation", ZoneTraits::hasDelegation,
          "has_dname", ZoneTraits::hasDname);

  /** A result row. {@code names} is null if the segment starts past a byte limit. */
  private record SegmentRow(Bytes lastKey, @Nullable Bytes names) {
    List<NameRecords> decodeNames() {
      return Segment.decodeNames(requireNonNull(names).array());
    }
  }

  private record PackedPage(NameList names, Bytes next) {}

  private final Connection connection;

  public SegmentStore(Connection connection) {
    this.connection = connection;
  }

  /** Returns whether {@code generation} may have segments. */
  public static boolean isPacked(long generation) {
    return generation < 0;
  }

  /**
   * Moves {@code names} from segments to {@code rrsets}. The caller holds the domain lock.
   *
   * @throws ReadLimitException as soon as their RDATA exceeds {@code maxBytes}
   */
  public void unpackNames(long generation, Collection<NameKey> names, long maxBytes)
      throws SQLException {
    long totalBytes = 0;
    for (List<NameKey> slice : Iterables.partition(names, MAX_NAMES_PER_QUERY)) {
      Pipeline query = new Pipeline();
      UnpackedNames unpacked = UnpackedNames.addQuery(query, generation, slice, maxBytes);
      query.execute(connection);
      totalBytes += unpacked.getByteCount();
      if (totalBytes > maxBytes) {
        throw new ReadLimitException(maxBytes);
      }
      if (!unpacked.getNames().isEmpty()) {
        RowBatch rows = new RowBatch();
        unpacked.getNames().forEach(rows::addRRsets);
        rows.addInsertions(unpacked.addRemoval(new Pipeline()), generation).execute(connection);
      }
    }
  }

  /**
   * Adds the packed names to {@code rowResults}, which are the answers of {@code rrsets}.
   *
   * @throws ReadLimitException if the RDATA of all results exceeds {@code maxBytes}
   */
  public List<List<NameRecords>> completeNames(
      List<NameQuery> queries, List<List<NameRecords>> rowResults, long maxBytes)
      throws SQLException {
    if (queries.stream().noneMatch(query -> isPacked(query.generation()))) {
      return rowResults;
    }
    List<List<NameRecords>> results = new ArrayList<>(rowResults);
    long rrsetCount = 0;
    long totalBytes =
        results.stream().flatMap(List::stream).mapToLong(NameRecords::getRdataBytes).sum();
    for (int i = 0; i < queries.size(); i++) {
      NameQuery query = queries.get(i);
      if (!isPacked(query.generation())) {
        continue;
      }
      Map<NameKey, NameRecords> found = new HashMap<>();
      results.get(i).forEach(records -> found.put(records.name(), records));
      List<NameKey> missing = query.names().stream().filter(n -> !found.containsKey(n)).toList();
      for (List<NameKey> slice : Iterables.partition(missing, MAX_NAMES_PER_QUERY)) {
        Set<NameKey> selected = Set.copyOf(slice);
        for (List<NameKey> unread = slice; !unread.isEmpty(); ) {
          List<SegmentRow> segments =
              findSegments(query.generation(), unread, MAX_SEGMENT_BYTES_PER_QUERY);
          unread = new ArrayList<>();
          for (SegmentRow segment : segments) {
            if (segment.names() == null) {
              unread.add(new NameKey(segment.lastKey()));
              continue;
            }
            for (NameRecords records : segment.decodeNames()) {
              if (selected.contains(records.name())) {
                found.put(records.name(), records);
                totalBytes += records.getRdataBytes();
                rrsetCount += records.rrsets().size();
              }
            }
            if (totalBytes > maxBytes || rrsetCount > MAX_RRSETS_PER_READ) {
              throw new ReadLimitException(maxBytes);
            }
          }
        }
      }
      results.set(i, query.names().stream().filter(found::containsKey).map(found::get).toList());
    }
    return results;
  }

  private List<SegmentRow> findSegments(long generation, List<NameKey> names, long maxBytes)
      throws SQLException {
    return querySegments(
        FIND_SEGMENTS, maxBytes, toByteArrays(names, name -> name.bytes().array()), generation);
  }

  private List<SegmentRow> querySegments(String sql, Object... parameters) throws SQLException {
    return Pipeline.queryRows(
        connection,
        sql,
        row -> {
          byte[] names = row.getBytes(2);
          return new SegmentRow(
              Bytes.wrap(row.getBytes(1)), names == null ? null : Bytes.wrap(names));
        },
        parameters);
  }

  /**
   * Reads ranges of any generations. {@code rowReader} reads the same from {@code rrsets}. Names of
   * a packed generation are a {@linkplain NameList#asRecords view}.
   */
  public List<Page> readRanges(
      List<RangeQuery> queries, long maxBytes, Function<List<RangeQuery>, List<Page>> rowReader)
      throws SQLException {
    List<RangeQuery> rowQueries = new ArrayList<>(queries);
    Map<Integer, PackedPage> packedPages = new HashMap<>();
    long remainingBytes = Math.max(1, maxBytes);
    NavigableMap<Bytes, SegmentRow> firstSegments = findFirstSegments(queries, remainingBytes);
    for (int i = 0; i < queries.size(); i++) {
      RangeQuery query = queries.get(i);
      if (isPacked(query.generation())) {
        PackedPage page =
            firstSegments == null || remainingBytes <= 0
                ? null
                : readFirstName(query.range(), firstSegments);
        page = page == null ? readRange(query, remainingBytes) : page;
        remainingBytes -= page.names().getByteCount();
        packedPages.put(i, page);
        KeyRange covered = new KeyRange(query.range().from(), page.next());
        rowQueries.set(i, new RangeQuery(query.generation(), covered, query.maxRows()));
      }
    }
    List<Page> pages = new ArrayList<>(rowReader.apply(rowQueries));
    packedPages.forEach((index, page) -> pages.set(index, mergePages(page, pages.get(index))));
    return pages;
  }

  /**
   * Reads the first segment of each range in one statement, by last key. Returns null unless all
   * {@code queries} ask for the first name of a range of one packed generation.
   */
  private @Nullable NavigableMap<Bytes, SegmentRow> findFirstSegments(
      List<RangeQuery> queries, long maxBytes) throws SQLException {
    if (queries.size() < 2 || queries.size() > MAX_NAMES_PER_QUERY) {
      return null;
    }
    long generation = queries.getFirst().generation();
    if (!isPacked(generation)
        || queries.stream()
            .anyMatch(query -> query.generation() != generation || query.maxRows() != 1)) {
      return null;
    }
    NavigableMap<Bytes, SegmentRow> segments = new TreeMap<>();
    querySegments(
            FIND_SEGMENTS,
            maxBytes,
            toByteArrays(queries, query -> query.range().from().array()),
            generation)
        .forEach(segment -> segments.put(segment.lastKey(), segment));
    return segments;
  }

  /** Returns null if the first segment of {@code range} does not tell its first packed name. */
  private static @Nullable PackedPage readFirstName(
      KeyRange range, NavigableMap<Bytes, SegmentRow> segments) {
    Map.Entry<Bytes, SegmentRow> first = segments.ceilingEntry(range.from());
    if (first == null) {
      return new PackedPage(new NameList(0, 0), range.to());
    }
    if (first.getValue().names() == null) {
      return null;
    }
    for (NameRecords records : first.getValue().decodeNames()) {
      Bytes name = records.name().bytes();
      if (name.compareTo(range.from()) >= 0) {
        return range.contains(name)
            ? new PackedPage(NameList.from(List.of(records)), name.getSuccessor())
            : new PackedPage(new NameList(0, 0), range.to());
      }
    }
    return null;
  }

  /** Reads the packed names at the start of a range. Progresses if {@code maxBytes} is positive. */
  private PackedPage readRange(RangeQuery query, long maxBytes) throws SQLException {
    KeyRange range = query.range();
    // The first segment may have no name in the range.
    int maxSegments = query.maxRows() / TYPICAL_RRSETS_PER_SEGMENT + 2;
    List<SegmentRow> segments =
        querySegments(
            SCAN_SEGMENTS,
            maxBytes,
            (long) query.maxRows(),
            query.generation(),
            range.from().array(),
            query.generation(),
            range.to().array(),
            range.to().array(),
            (long) maxSegments);
    int expectedCount = Math.min(query.maxRows(), segments.size() * SegmentEncoder.MAX_NAME_COUNT);
    NameList names = new NameList(expectedCount, TYPICAL_NAME_BYTES * expectedCount);
    Bytes next = range.from();
    for (SegmentRow segment : segments) {
      if (segment.names() == null) {
        return new PackedPage(names, next);
      }
      boolean isInRange = !names.isEmpty() && range.contains(segment.lastKey());
      SegmentDecoder decoder = new SegmentDecoder(segment.names().array());
      while (decoder.readKey()) {
        if (!isInRange && (decoder.isKeyBefore(range.from()) || !decoder.isKeyBefore(range.to()))) {
          decoder.skipName();
        } else if (names.getRRsetCount() >= Math.max(1, query.maxRows())
            || names.getByteCount() >= maxBytes) {
          return new PackedPage(names, decoder.getKey());
        } else {
          decoder.copyName(names);
        }
      }
      next = segment.lastKey().getSuccessor();
    }
    return new PackedPage(
        names, segments.size() == maxSegments && range.contains(next) ? next : range.to());
  }

  /** Merges a page of segments with the page of {@code rrsets} up to {@code packed.next()}. */
  private static Page mergePages(PackedPage packed, Page rows) {
    if (rows.names().isEmpty() && rows.next().equals(packed.next())) {
      return new Page(packed.names().asRecords(), packed.next());
    }
    NameList source = packed.names();
    NameList names =
        new NameList(
            source.getNameCount() + rows.names().size(),
            source.getByteCount() + TYPICAL_NAME_BYTES * rows.names().size());
    int index = 0;
    for (NameRecords records : rows.names()) {
      int end = source.findCeiling(records.name().bytes());
      names.addNames(source, index, end);
      names.addName(records);
      index = end;
    }
    names.addNames(source, index, source.findCeiling(rows.next()));
    return new Page(names.asRecords(), rows.next());
  }

  /**
   * Returns up to {@code maxCount} keys inside the range, {@code rrsetCount} packed RRsets apart.
   */
  public List<Bytes> findSplitKeys(long generation, KeyRange range, int rrsetCount, int maxCount)
      throws SQLException {
    if (!isPacked(generation)) {
      return List.of();
    }
    return querySegments(
            FIND_SPLIT_KEYS,
            generation,
            range.from().array(),
            range.to().array(),
            (long) Math.max(1, rrsetCount),
            (long) maxCount)
        .stream()
        .map(SegmentRow::lastKey)
        .toList();
  }

  /**
   * Returns {@code rowTraits} together with the traits of the packed names that are not excluded.
   */
  public ZoneTraits completeTraits(
      long generation, ZoneTraits rowTraits, Set<NameKey> excludedNames) throws SQLException {
    ZoneTraits traits = rowTraits;
    for (Map.Entry<String, Predicate<ZoneTraits>> trait : TRAITS_BY_COLUMN.entrySet()) {
      List<Bytes> seenKeys = new ArrayList<>();
      while (isPacked(generation) && !trait.getValue().test(traits)) {
        String sql = FIND_TRAIT_SEGMENT.replace("%s", trait.getKey());
        List<SegmentRow> found =
            querySegments(sql, generation, toByteArrays(seenKeys, Bytes::array));
        if (found.isEmpty()) {
          break;
        }
        seenKeys.add(found.getFirst().lastKey());
        for (NameRecords records : found.getFirst().decodeNames()) {
          traits = excludedNames.contains(records.name()) ? traits : traits.include(records);
        }
      }
    }
    return traits;
  }
}
