package io.sablewire.api.zonefile;

import com.google.common.base.Throwables;
import com.google.common.collect.AbstractIterator;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.build.ZoneSnapshot.DomainRow;
import io.sablewire.core.build.ZoneSnapshot.Page;
import io.sablewire.core.build.ZoneSnapshot.RangeQuery;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Zone;
import io.sablewire.runtime.Backoff;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import io.sablewire.zonedb.snapshot.SnapshotException;
import io.sablewire.zonedb.snapshot.SnapshotSource;
import java.time.Duration;
import java.util.Collections;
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
record LiveZoneReader(
    ZoneDatabase database,
    DnsName domain,
    long zoneId,
    long minVersion,
    @Nullable Long generation) {
  private static final int PAGE_RRSET_COUNT = 8_192;
  private static final int PAGE_RDATA_BYTES = 1 << 20;
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);
  private static final SnapshotSource SNAPSHOTS =
      new SnapshotSource("compare", 4, Duration.ofSeconds(30));

  static LiveZoneReader open(ZoneDatabase database, DnsName domain, long zoneId) {
    return database.runWithRerouting(
        () -> {
          try (ZoneSnapshot snapshot = SNAPSHOTS.openOnPrimary(database.getShard(domain))) {
            return new LiveZoneReader(
                database, domain, zoneId, snapshot.readDomain(domain).version().number(), null);
          }
        });
  }

  private record VersionedPage(Page page, long version) {}

  /** Returns the names of {@code range} in key order. */
  Iterator<NameRecords> scanRange(KeyRange range) {
    return scanRange(range, _ -> {});
  }

  /**
   * {@code versionListener} gets the domain's version in each page's snapshot, before its names.
   */
  Iterator<NameRecords> scanRange(KeyRange range, LongConsumer versionListener) {
    return new AbstractIterator<>() {
      private Iterator<NameRecords> names = Collections.emptyIterator();
      private Bytes cursor = range.from();
      private @Nullable CompletableFuture<VersionedPage> nextPage;

      @Override
      protected @Nullable NameRecords computeNext() {
        while (!names.hasNext() && !cursor.equals(range.to())) {
          VersionedPage result =
              nextPage == null ? readPageWithRetries(range) : awaitPage(nextPage);
          cursor = result.page().next();
          if (!cursor.equals(range.to())) {
            KeyRange rest = new KeyRange(cursor, range.to());
            nextPage =
                CompletableFuture.supplyAsync(
                    () -> readPageWithRetries(rest), Thread::startVirtualThread);
          }
          versionListener.accept(result.version());
          names = result.page().names().iterator();
        }
        return names.hasNext() ? names.next() : endOfData();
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
      RangeQuery query = new RangeQuery(scanned, range, PAGE_RRSET_COUNT);
      page = snapshot.readRanges(List.of(query), PAGE_RDATA_BYTES).getFirst();
    }
    return new VersionedPage(page, row.version().number());
  }
}
