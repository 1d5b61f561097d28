package io.sablewire.zonedb.query;

import io.sablewire.core.build.ZoneSnapshot;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.RRset;
import io.sablewire.core.model.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One zone in one snapshot. No read's cost depends on the size of the zone. Methods block.
 *
 * @param version the domain's version in the snapshot
 */
public record ZoneView(ZoneSnapshot snapshot, Zone zone, long version) {
  private static final int MAX_FILTERED_ROWS = 20_000;
  private static final int MAX_PAGE_RDATA_BYTES = 1 << 20;

  /** The first name key and type of a page. */
  public record Cursor(Bytes nameKey, int type) {
    public static final Cursor START = new Cursor(Bytes.EMPTY, 0);
  }

  /** One stored RRset. */
  public record NamedRRset(NameKey name, RRset rrset) {}

  /** RRsets in canonical order. {@code next} is null at the end; a page before it may be empty. */
  public record Page(List<NamedRRset> rrsets, @Nullable Cursor next) {}

  /** Finds a zone that is not deleted. The caller keeps ownership of {@code snapshot}. */
  public static Optional<ZoneView> findZone(ZoneSnapshot snapshot, DnsName domain, long zoneId) {
    ZoneSnapshot.DomainRow row = snapshot.readDomain(domain);
    return row.findZone(zoneId).map(zone -> new ZoneView(snapshot, zone, row.version().number()));
  }

  public NameRecords readName(NameKey name) {
    ZoneSnapshot.NameQuery query = new ZoneSnapshot.NameQuery(zone.generation(), List.of(name));
    List<NameRecords> found = snapshot.readNames(List.of(query), Long.MAX_VALUE).getFirst();
    return found.isEmpty() ? new NameRecords(name, List.of()) : found.getFirst();
  }

  /** Returns whether {@code name} or a name below it has records. */
  public boolean hasRecordsAtOrBelow(NameKey name) {
    KeyRange subtree = new KeyRange(name.bytes(), name.bytes().concat(NameKey.UPPER_BOUND));
    return !readRange(subtree, 1).names().isEmpty();
  }

  /** Reads up to {@code limit} RRsets from {@code cursor}. A null filter matches everything. */
  public Page readPage(@Nullable NameKey name, @Nullable Integer type, Cursor cursor, int limit) {
    ZoneSnapshot.Page scanned =
        name != null
            ? new ZoneSnapshot.Page(List.of(readName(name)), NameKey.UPPER_BOUND)
            : readRange(
                new KeyRange(cursor.nameKey(), NameKey.UPPER_BOUND),
                type == null ? limit + 1 : MAX_FILTERED_ROWS);
    List<NamedRRset> rrsets = new ArrayList<>();
    for (NameRecords records : scanned.names()) {
      Bytes nameKey = records.name().bytes();
      for (RRset rrset : records.rrsets()) {
        if ((type != null && rrset.type() != type)
            || (nameKey.equals(cursor.nameKey()) && rrset.type() < cursor.type())) {
          continue;
        }
        if (rrsets.size() == limit) {
          return new Page(rrsets, new Cursor(nameKey, rrset.type()));
        }
        rrsets.add(new NamedRRset(records.name(), rrset));
      }
    }
    boolean isLastPage = scanned.next().equals(NameKey.UPPER_BOUND);
    return new Page(rrsets, isLastPage ? null : new Cursor(scanned.next(), 0));
  }

  private ZoneSnapshot.Page readRange(KeyRange range, int maxRows) {
    ZoneSnapshot.RangeQuery query = new ZoneSnapshot.RangeQuery(zone.generation(), range, maxRows);
    return snapshot.readRanges(List.of(query), MAX_PAGE_RDATA_BYTES).getFirst();
  }
}
