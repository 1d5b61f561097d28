package io.sablewire.core.build;

import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.NameRecords;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneTraits;
import io.sablewire.core.plan.BuildScope;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One snapshot of one database shard. Each method is one round trip, and its results follow the
 * order of its queries. A failed read throws; it never looks like missing data.
 */
public interface ZoneSnapshot extends AutoCloseable {
  boolean isPrimary();

  /**
   * Returns once this snapshot is known to survive a failover, and to hold every commit that was
   * acknowledged before it. Only a primary's snapshot that was opened as unconfirmed needs it,
   * after its first read.
   */
  void confirmReads();

  /**
   * Reads domains. One that does not exist has {@link DomainVersion#INITIAL} and no zones.
   *
   * @param expectedScopes scopes, by zone id, whose rows may be read in the same round trip. They
   *     change no result.
   */
  List<DomainRow> readDomains(List<ChangeQuery> queries, Map<Long, BuildScope> expectedScopes);

  default List<DomainRow> readDomains(List<ChangeQuery> queries) {
    return readDomains(queries, Map.of());
  }

  /** Reads one domain without its changes. */
  default DomainRow readDomain(DnsName domain) {
    return readDomains(List.of(new ChangeQuery(domain, Long.MAX_VALUE))).getFirst();
  }

  /** Returns the domain of each of {@code zoneIds} that exists or was deleted. */
  Map<Long, DnsName> findZoneDomains(Collection<Long> zoneIds);

  /** Reads a page of the retained changes, in version order. It is empty only if there are none. */
  List<Change> readChanges(ChangeQuery query);

  /**
   * Reads the queried names that have records.
   *
   * @throws ReadLimitException if their RDATA exceeds {@code maxBytes} in total, or they have twice
   *     as many RRsets as one name can have
   */
  List<List<NameRecords>> readNames(List<NameQuery> queries, long maxBytes);

  /** Reads the first names of each range, up to about {@code maxBytes} of RDATA in total. */
  List<Page> readRanges(List<RangeQuery> queries, long maxBytes);

  /** Probes the traits of each generation, in time that does not depend on its size. */
  List<ZoneTraits> probeTraits(List<Long> generations);

  /**
   * Returns a name key above {@code range.from} that is about {@code rowCount} rows into the range,
   * or the range's end.
   */
  Bytes findSplitKey(long generation, KeyRange range, int rowCount);

  /** Returns from one to {@code maxCount} consecutive results of {@link #findSplitKey}. */
  default List<Bytes> findSplitKeys(long generation, KeyRange range, int rowCount, int maxCount) {
    List<Bytes> keys = new ArrayList<>();
    for (Bytes from = range.from(); keys.size() < maxCount && range.contains(from); ) {
      from = findSplitKey(generation, new KeyRange(from, range.to()), rowCount);
      keys.add(from);
    }
    return keys;
  }

  /** Estimates a generation's RRset count without a scan; 0 if unknown. */
  long estimateRowCount(long generation);

  @Override
  void close();

  /** Asks for the changes of a domain after a version. */
  record ChangeQuery(DnsName domain, long afterVersion) {}

  /**
   * A domain in this snapshot.
   *
   * @param acceptedToken the edge's history token that an operator agreed to overwrite; 0 if none
   * @param zones the zones that are not deleted
   * @param changes a prefix, possibly empty, of the queried changes; {@link #readChanges} continues
   *     it
   * @param hasAllChanges whether {@code changes} is known to hold every retained queried change
   */
  record DomainRow(
      DnsName domain,
      DomainVersion version,
      long acceptedToken,
      List<Zone> zones,
      List<Change> changes,
      boolean hasAllChanges) {
    public DomainRow withAllChanges() {
      return new DomainRow(domain, version, acceptedToken, zones, changes, true);
    }

    public Optional<Zone> findZone(long zoneId) {
      return zones.stream().filter(zone -> zone.id() == zoneId).findAny();
    }
  }

  /** Asks for names of a generation. */
  record NameQuery(long generation, Collection<NameKey> names) {}

  /** Asks for about {@code maxRows} RRsets from the start of a range of name keys. */
  record RangeQuery(long generation, KeyRange range, int maxRows) {}

  /**
   * Whole names from the start of a range, in order.
   *
   * @param next where the unread part begins, or the range's end if all was read. The first page of
   *     a result always makes progress.
   */
  record Page(List<NameRecords> names, Bytes next) {}
}
