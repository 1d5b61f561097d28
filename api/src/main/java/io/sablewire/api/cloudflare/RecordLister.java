package io.sablewire.api.cloudflare;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.sablewire.api.auth.Principal;
import io.sablewire.api.cloudflare.RecordReader.Listing;
import io.sablewire.api.zonefile.TransferSlots;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.recordid.RecordIdStore;
import io.sablewire.zonedb.recordid.RecordIdentity;
import io.sablewire.zonedb.recordid.RecordKey;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.xbill.DNS.Type;

/** Lists one version of a zone's records. A record gets an id when it is first listed. */
final class RecordLister {
  private final RecordReader reader;
  private final RecordIdStore ids;

  /** Keeps one account's lists, which may wait for a lock, from taking all connections. */
  private final TransferSlots assignmentSlots =
      new TransferSlots("record id assignment", RecordIdStore.MAX_CONNECTIONS);

  RecordLister(RecordReader reader, RecordIdStore ids) {
    this.reader = reader;
    this.ids = ids;
  }

  ListQuery.Page<DnsRecord> listRecords(Principal principal, Zone zone, RecordQuery query)
      throws Exception {
    return readWithIds(principal, zone, () -> reader.readListing(zone, query));
  }

  /** Returns the delegations that concern {@code records}, as of now. */
  ShadowMetadata readShadowMetadata(Principal principal, Zone zone, List<DnsRecord> records)
      throws Exception {
    if (records.size() > ShadowMetadata.MAX_RECORD_COUNT) {
      return ShadowMetadata.NONE;
    }
    List<NameKey> names = Lists.transform(records, DnsRecord::name);
    Set<NameKey> delegations =
        records.stream()
            .filter(record -> record.type() == Type.NS)
            .map(DnsRecord::name)
            .collect(Collectors.toSet());
    return new ShadowMetadata(
        Multimaps.index(
            readWithIds(principal, zone, () -> reader.readDelegations(zone, names)).items(),
            DnsRecord::name),
        delegations.isEmpty()
            ? Map.of()
            : reader.countShadowedRecords(zone, delegations, ShadowMetadata.MAX_SHADOWED_COUNT));
  }

  private ListQuery.Page<DnsRecord> readWithIds(
      Principal principal, Zone zone, Supplier<Listing> source) throws Exception {
    Listing listing = source.get();
    return listing.newIdentities().isEmpty() && listing.obsoleteKeys().isEmpty()
        ? listing.page()
        : assignmentSlots.runTransfer(principal, () -> reconcileIds(zone, listing, source));
  }

  private ListQuery.Page<DnsRecord> reconcileIds(
      Zone zone, Listing listing, Supplier<Listing> source) throws SQLException {
    if (!listing.obsoleteKeys().isEmpty()) {
      ids.deleteRows(zone, listing.version(), listing.obsoleteKeys());
    }
    // Another list may have stored its own ids first.
    Map<RecordKey, RecordIdentity> stored =
        listing.newIdentities().isEmpty()
            ? Map.of()
            : ids.tryAssignIds(zone, listing.version(), listing.newIdentities());
    if (stored != null) {
      return listing.completePage(stored);
    }
    Listing repeated = ids.readAndAssignIds(zone, source, Listing::newIdentities);
    return repeated.completePage(repeated.newIdentities());
  }
}
