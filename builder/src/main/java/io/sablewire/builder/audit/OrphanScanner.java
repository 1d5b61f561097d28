package io.sablewire.builder.audit;

import com.google.common.collect.Iterables;
import io.sablewire.core.audit.AuditListener;
import io.sablewire.core.audit.Difference;
import io.sablewire.core.audit.ExpectedRange;
import io.sablewire.core.audit.FullRebuild;
import io.sablewire.core.build.StoreReader;
import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.keys.EdgeKeys;
import io.sablewire.core.keys.ImageKeys;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.keys.KeyValue;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.store.EdgeBatch;
import io.sablewire.zonedb.Shard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys of a store that belong to no live zone and no domain of the database. It reads
 * only the domain keys and the gaps between zones, so a zone costs one seek whatever its size.
 */
public final class OrphanScanner {
  private static final int PAGE_SIZE = 2048;

  private final DatabaseScan scan;
  private final StoreReader store;
  private final AuditListener listener;
  private final BiConsumer<DnsName, Long> deletedZoneListener;

  /**
   * {@code deletedZoneListener} receives each deleted zone with keys, even if its purge is queued.
   */
  public OrphanScanner(
      DatabaseScan scan,
      StoreReader store,
      AuditListener listener,
      BiConsumer<DnsName, Long> deletedZoneListener) {
    this.deletedZoneListener = deletedZoneListener;
    this.scan = scan;
    this.store = store;
    this.listener = listener;
  }

  /** Lists the domain keys, and checks each page on {@code executor}. */
  public void scanDomainKeys(Executor executor) {
    KeyRange range = new KeyRange(Bytes.EMPTY, EdgeKeys.ALL_DOMAIN_KEYS.to());
    while (range.contains(range.from())) {
      StoreReader.Page page = readPages(List.of(range), PAGE_SIZE).getFirst();
      Map<Shard, List<DnsName>> domainsByShard = new HashMap<>();
      for (KeyValue entry : page.entries()) {
        DnsName domain = decodeDomain(entry.key());
        if (domain == null) {
          reportOrphan(entry);
        } else {
          domainsByShard
              .computeIfAbsent(scan.getDatabase().getShard(domain), _ -> new ArrayList<>())
              .add(domain);
        }
      }
      executor.execute(() -> domainsByShard.forEach(this::compareAbsentDomains));
      range = new KeyRange(page.next(), range.to());
    }
  }

  private static @Nullable DnsName decodeDomain(Bytes key) {
    try {
      DnsName domain = DnsName.fromName(EdgeKeys.decodeDomain(key).toName());
      return EdgeKeys.getDomainKey(domain).equals(key) ? domain : null;
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      return null;
    }
  }

  private void compareAbsentDomains(Shard shard, List<DnsName> domains) {
    List<DnsName> absent =
        scan.readSnapshot(shard, snapshot -> snapshot.findAbsentDomains(domains));
    if (!absent.isEmpty()) {
      FullRebuild.Result rebuild =
          scan.readPrimary(
              shard, snapshot -> FullRebuild.rebuildDomains(snapshot, absent, _ -> false));
      scan.createComparer(shard, store, listener).compareRanges(rebuild.ranges());
    }
  }

  /** Lists the zones, and checks the gaps of each page on {@code executor}. */
  public void scanZoneKeys(Executor executor) {
    Bytes gapStart = EdgeKeys.ALL_ZONE_KEYS.from();
    long lastZoneId = 0;
    while (gapStart.compareTo(EdgeBatch.EDGE_KEYS_END) < 0) {
      for (List<Long> zoneIds : Iterables.partition(scan.listZoneIds(lastZoneId), PAGE_SIZE)) {
        List<KeyRange> gaps = new ArrayList<>();
        for (long zoneId : zoneIds) {
          KeyRange zone = EdgeKeys.getZoneRange(zoneId);
          if (gapStart.compareTo(zone.from()) <= 0) {
            gaps.add(new KeyRange(gapStart, zone.from()));
            gapStart = zone.to();
          }
        }
        lastZoneId = zoneIds.getLast();
        executor.execute(() -> scanGaps(gaps));
      }
      // A key in the last gap is usually a new zone's. Listing again is far cheaper than checking
      // each zone that is created meanwhile.
      gapStart =
          advanceInGap(
              readPages(List.of(new KeyRange(gapStart, EdgeBatch.EDGE_KEYS_END)), 1).getFirst());
    }
  }

  /** Checks the first key of a gap, if any, and returns where the scan continues. */
  private Bytes advanceInGap(StoreReader.Page page) {
    return page.entries().isEmpty() ? page.next() : checkKey(page.entries().getFirst());
  }

  private void scanGaps(List<KeyRange> gaps) {
    List<KeyRange> remaining = gaps;
    while (!remaining.isEmpty()) {
      List<StoreReader.Page> pages = readPages(remaining, 1);
      List<KeyRange> next = new ArrayList<>();
      for (int i = 0; i < pages.size(); i++) {
        KeyRange gap = remaining.get(i);
        Bytes from = advanceInGap(pages.get(i));
        if (gap.contains(from)) {
          next.add(new KeyRange(from, gap.to()));
        }
      }
      remaining = next;
    }
  }

  /** Checks a key in a gap, with the rest of its zone, and returns where the scan continues. */
  private Bytes checkKey(KeyValue entry) {
    Bytes key = entry.key();
    // A zone's images show as its edge keys.
    if (EdgeKeys.isPhysicalKey(key)) {
      return ImageKeys.ALL_OVERLAY_KEYS.to();
    }
    long zoneId = key.length() > Long.BYTES ? EdgeKeys.decodeZoneId(key) : 0;
    KeyRange zoneKeys = EdgeKeys.getZoneRange(zoneId);
    if (!zoneKeys.contains(key)) {
      reportOrphan(entry);
      return key.getSuccessor();
    }
    // The key was read first, so the primary has every zone that the store may rightly have.
    Shard shard = scan.getDatabase().getShard(zoneId);
    Optional<ZoneSnapshot.DomainRow> row =
        scan.readPrimary(
            shard,
            snapshot ->
                Optional.ofNullable(snapshot.findZoneDomains(List.of(zoneId)).get(zoneId))
                    .map(snapshot::readDomain));
    if (row.isEmpty()) {
      StoreReader.Page page =
          readPages(List.of(new KeyRange(key, zoneKeys.to())), PAGE_SIZE).get(0);
      page.entries().forEach(this::reportOrphan);
      return page.next();
    }
    if (row.get().findZone(zoneId).isEmpty()) {
      deletedZoneListener.accept(row.get().domain(), zoneId);
      scan.createComparer(shard, store, listener)
          .compareRanges(List.of(ExpectedRange.ofAbsentZone(row.get(), zoneId)));
    }
    return zoneKeys.to();
  }

  private void reportOrphan(KeyValue entry) {
    listener.onDifferences(List.of(new Difference(null, entry.key(), null, entry.value())));
  }

  private List<StoreReader.Page> readPages(List<KeyRange> ranges, int maxKeys) {
    List<StoreReader.RangeQuery> queries =
        ranges.stream().map(range -> new StoreReader.RangeQuery(range, maxKeys)).toList();
    return store.read(new StoreReader.Query(0, List.of(), List.of(), queries)).pages();
  }
}
