package io.sablewire.api.zonefile;

import com.google.common.base.Throwables;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.build.ZoneSnapshot.DomainRow;
import io.sablewire.core.build.ZoneSnapshot.Page;
import io.sablewire.core.build.ZoneSnapshot.RangeQuery;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.NameList;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Zone;
import io.sablewire.runtime.Backoff;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.bulk.SegmentStore;
import io.sablewire.zonedb.snapshot.SnapshotException;
import io.sablewire.zonedb.snapshot.SnapshotSource;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Scans the names of a zone with one short snapshot for each page, which is read while the previous
 * one is consumed. Every page includes the writes up to {@code minVersion}. A deleted zone is
 * empty.
 *
 * @param generation the generation to scan; null for the one that is live in each snapshot
 */
public record LiveZoneReader(
    ZoneDatabase database,
    DnsName domain,
    long zoneId,
    long minVersion,
    @Nullable Long generation) {
  /** A page takes about seven round trips, on two servers, so a large heap reads larger ones. */
  private static final int PACKED_PAGE_RRSET_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 14, 8_192, 98_304);

  private static final int ROW_PAGE_RRSET_COUNT = 8_192;
  private static final int PAGE_BYTES = Math.max(1 << 20, 48 * PACKED_PAGE_RRSET_COUNT);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);
  private static final SnapshotSource SNAPSHOTS =
      new SnapshotSource("compare", 8, Duration.ofSeconds(30));

  static LiveZoneReader open(ZoneDatabase database, DnsName domain, long zoneId) {
    return database.runWithRerouting(
        () -> {
          try (ZoneSnapshot snapshot = SNAPSHOTS.openOnPrimary(database.getShard(domain))) {
            return new LiveZoneReader(
                database, domain, zoneId, snapshot.readDomain(domain).version().number(), null);
          }
        });
  }

  /** Returns the names of the generation of {@code zone}, which need not be live, in key order. */
  public static Iterator<NameRecords> scanGeneration(ZoneDatabase database, Zone zone) {
    long version = open(database, zone.domain(), zone.id()).minVersion;
    return new LiveZoneReader(database, zone.domain(), zone.id(), version, zone.generation())
        .scanRange(new KeyRange(Bytes.EMPTY, NameKey.UPPER_BOUND));
  }

  private record VersionedPage(NameList names, Bytes next, long version) {}

  /** Returns the names of {@code range} in key order. */
  Iterator<NameRecords> scanRange(KeyRange range) {
    return Iterators.concat(
        Iterators.transform(scanPages(range, _ -> {}), page -> page.asRecords().iterator()));
  }

  /** {@code versionListener} gets the domain's version in each page's snapshot, before the page. */
  Iterator<NameList> scanPages(KeyRange range, LongConsumer versionListener) {
    return new AbstractIterator<>() {
      private Bytes cursor = range.from();
      private @Nullable CompletableFuture<VersionedPage> nextPage;

      @Override
      protected @Nullable NameList computeNext() {
        if (cursor.equals(range.to())) {
          return endOfData();
        }
        VersionedPage result = nextPage == null ? readPageWithRetries(range) : awaitPage(nextPage);
        cursor = result.next();
        if (!cursor.equals(range.to())) {
          KeyRange rest = new KeyRange(cursor, range.to());
          // A platform thread inherits this thread's priority.
          nextPage =
              CompletableFuture.supplyAsync(
                  () -> readPageWithRetries(rest),
                  task -> Thread.ofPlatform().daemon().name("import-reader").start(task));
        }
        versionListener.accept(result.version());
        return result.names();
      }
    };
  }

  private static VersionedPage awaitPage(CompletableFuture<VersionedPage> page) {
    try {
      return page.join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
      throw e;
    }
  }

  /** Retries during a failover or a partition move, as the load does. */
  private VersionedPage readPageWithRetries(KeyRange range) {
    return new Backoff(Duration.ofMillis(50), Duration.ofSeconds(1))
        .runWithRetries(RETRY_TIMEOUT, SnapshotException.class::isInstance, () -> readPage(range));
  }

  private VersionedPage readPage(KeyRange range) {
    Shard shard = database.getShard(domain);
    try (ZoneSnapshot snapshot = SNAPSHOTS.openAtSavedVersion(shard, domain, minVersion)) {
      return readPage(snapshot, snapshot.readDomain(domain), range);
    } catch (SnapshotException _) {
      // The standby has failed, or has cancelled the query.
    }
    try (ZoneSnapshot snapshot = SNAPSHOTS.openOnPrimary(shard)) {
      return readPage(snapshot, snapshot.readDomain(domain), range);
    }
  }

  private VersionedPage readPage(ZoneSnapshot snapshot, DomainRow row, KeyRange range) {
    Long scanned =
        generation != null ? generation : row.findZone(zoneId).map(Zone::generation).orElse(null);
    Page page = new Page(List.of(), range.to());
    if (scanned != null) {
      int rrsetCount =
          SegmentStore.isPacked(scanned) ? PACKED_PAGE_RRSET_COUNT : ROW_PAGE_RRSET_COUNT;
      RangeQuery query = new RangeQuery(scanned, range, rrsetCount);
      page = snapshot.readRanges(List.of(query), PAGE_BYTES).getFirst();
    }
    return new VersionedPage(NameList.from(page.names()), page.next(), row.version().number());
  }
}
