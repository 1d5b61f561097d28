package io.sablewire.api.cloudflare;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How many records match one filter in each short range of a zone's names, at one version. It turns
 * a page number into a range. A later edit invalidates only the ranges of its names. Immutable.
 *
 * @param buckets ranges in key order that cover all keys
 */
record MatchIndex(long generation, DomainVersion version, List<Bucket> buckets) {
  /** A bucket ends after the name at which it has this many RRsets or matches. */
  private static final int BUCKET_SIZE = 200;

  private static final int UNCOUNTED = -1;
  private static final ImmutableList<Bucket> UNCOUNTED_ZONE =
      ImmutableList.of(new Bucket(MatchScanner.WHOLE_ZONE, UNCOUNTED, 0));
  private static final int BUCKET_OVERHEAD_BYTES = 120;

  /** Above this many changed names, counting the zone again is about as fast. */
  private static final int MAX_CHANGED_NAME_COUNT = 20_000;

  /**
   * {@code markedCount} is the number of matches that the marker of {@link #countMatches} accepted.
   */
  record Bucket(KeyRange range, int matchCount, int markedCount) {}

  static MatchIndex createUncounted(Zone zone, DomainVersion version) {
    return new MatchIndex(zone.generation(), version, UNCOUNTED_ZONE);
  }

  /**
   * Returns this index at the snapshot's version {@code target}, with the changed buckets
   * uncounted.
   */
  MatchIndex applyChanges(ZoneSnapshot snapshot, Zone zone, DomainVersion target) {
    if (generation == zone.generation() && version.equals(target)) {
      return this;
    }
    NavigableSet<Bytes> names =
        generation == zone.generation() ? readChangedNames(snapshot, zone, target) : null;
    if (names == null) {
      return createUncounted(zone, target);
    }
    List<Bucket> updated = new ArrayList<>(buckets.size());
    for (Bucket bucket : buckets) {
      Bytes name = names.ceiling(bucket.range().from());
      updated.add(
          name != null && bucket.range().contains(name)
              ? new Bucket(bucket.range(), UNCOUNTED, 0)
              : bucket);
    }
    return new MatchIndex(generation, target, updated);
  }

  /**
   * Returns null unless the retained changes lead to {@code target} and list every name that
   * differs.
   */
  private @Nullable NavigableSet<Bytes> readChangedNames(
      ZoneSnapshot snapshot, Zone zone, DomainVersion target) {
    NavigableSet<Bytes> names = new TreeSet<>();
    DomainVersion current = version;
    while (!current.equals(target)) {
      List<Change> changes =
          snapshot.readChanges(new ZoneSnapshot.ChangeQuery(zone.domain(), current.number()));
      if (changes.isEmpty() || names.size() > MAX_CHANGED_NAME_COUNT) {
        return null;
      }
      for (Change change : changes) {
        if (change.previousToken() != current.historyToken() || !listsChangedNames(change, zone)) {
          return null;
        }
        if (change.zoneId() == zone.id()) {
          change.names().forEach(name -> names.add(name.bytes()));
        }
        current = change.version();
      }
    }
    return names;
  }

  private static boolean listsChangedNames(Change change, Zone zone) {
    return change.zoneId() != zone.id()
        || change.kind() == Change.Kind.EDIT_RECORDS
        || change.kind() == Change.Kind.UPDATE_SETTINGS
        || change.kind() == Change.Kind.UPDATE_STATUS;
  }

  /**
   * Counts the uncounted buckets in a snapshot of this version, until {@code isExpired}. {@code
   * marker} gets each of their matches once.
   */
  MatchIndex countMatches(
      MatchScanner scanner, BooleanSupplier isExpired, Predicate<DnsRecord> marker) {
    if (isCounted()) {
      return this;
    }
    List<Bucket> counted = new ArrayList<>(buckets.size());
    for (Bucket bucket : buckets) {
      if (bucket.matchCount() != UNCOUNTED) {
        counted.add(bucket);
        continue;
      }
      Bytes start = bucket.range().from();
      Bytes end = bucket.range().to();
      while (!start.equals(end) && !isExpired.getAsBoolean()) {
        MatchScanner.Batch batch = scanner.readBatch(new KeyRange(start, end));
        addBuckets(counted, start, batch, marker);
        start = batch.next();
      }
      if (!start.equals(end)) {
        counted.add(new Bucket(new KeyRange(start, end), UNCOUNTED, 0));
      }
    }
    return new MatchIndex(generation, version, counted);
  }

  private static void addBuckets(
      List<Bucket> buckets,
      Bytes batchStart,
      MatchScanner.Batch batch,
      Predicate<DnsRecord> marker) {
    PeekingIterator<DnsRecord> matches = Iterators.peekingIterator(batch.matches().iterator());
    Bytes start = batchStart;
    int rrsetCount = 0;
    int matchCount = 0;
    int markedCount = 0;
    for (NameRecords name : batch.names()) {
      if (Math.max(rrsetCount, matchCount) >= BUCKET_SIZE) {
        buckets.add(new Bucket(new KeyRange(start, name.name().bytes()), matchCount, markedCount));
        start = name.name().bytes();
        rrsetCount = 0;
        matchCount = 0;
        markedCount = 0;
      }
      rrsetCount += name.rrsets().size();
      while (matches.hasNext()
          && Objects.requireNonNull(matches.peek()).name().equals(name.name())) {
        matchCount++;
        markedCount += marker.test(Objects.requireNonNull(matches.next())) ? 1 : 0;
      }
    }
    buckets.add(new Bucket(new KeyRange(start, batch.next()), matchCount, markedCount));
  }

  long sumMatches() {
    return buckets.stream().mapToLong(Bucket::matchCount).sum();
  }

  long sumMarked() {
    return buckets.stream().mapToLong(Bucket::markedCount).sum();
  }

  RangeSet<Bytes> findUncountedKeys() {
    RangeSet<Bytes> keys = TreeRangeSet.create();
    buckets.stream()
        .filter(bucket -> bucket.matchCount() == UNCOUNTED)
        .forEach(bucket -> keys.add(Range.closedOpen(bucket.range().from(), bucket.range().to())));
    return keys;
  }

  int estimateBytes() {
    return buckets.stream()
        .mapToInt(bucket -> BUCKET_OVERHEAD_BYTES + bucket.range().from().length())
        .sum();
  }

  MatchIndex discardCounts() {
    return new MatchIndex(generation, version, UNCOUNTED_ZONE);
  }

  boolean isCounted() {
    return buckets.stream().allMatch(bucket -> bucket.matchCount() != UNCOUNTED);
  }

  /** Reads a page in canonical order or its reverse from a snapshot of this counted version. */
  ListQuery.Page<DnsRecord> readPage(MatchScanner scanner, RecordQuery query) {
    long totalCount = sumMatches();
    ListQuery.Slice slice = query.slice();
    long first = query.isDescending() ? totalCount - slice.offset() - slice.size() : slice.offset();
    long end = first + slice.size();
    List<DnsRecord> records = new ArrayList<>();
    long bucketOffset = 0;
    for (Bucket bucket : buckets) {
      long offset = bucketOffset;
      bucketOffset += bucket.matchCount();
      if (bucket.matchCount() == 0 || bucketOffset <= first || offset >= end) {
        continue;
      }
      for (Bytes start = bucket.range().from(); !start.equals(bucket.range().to()); ) {
        MatchScanner.Batch batch =
            scanner.readBatchWithIds(new KeyRange(start, bucket.range().to()));
        for (DnsRecord record : batch.matches()) {
          if (offset >= first && offset < end) {
            scanner.countPageRecord(record);
            records.add(record);
          }
          offset++;
        }
        start = batch.next();
      }
    }
    return slice.createPage(query.isDescending() ? records.reversed() : records, totalCount);
  }
}
