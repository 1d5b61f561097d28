package io.sablewire.api.cloudflare;

import io.sablewire.api.auth.Principal;
import io.sablewire.api.cloudflare.RecordReader.Listing;
import io.sablewire.api.zonefile.TransferSlots;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.recordid.RecordIdStore;
import io.sablewire.zonedb.recordid.RecordIdentity;
import io.sablewire.zonedb.recordid.RecordKey;
import java.sql.SQLException;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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

  /** Lists the records at {@code name}, or in the whole zone if it is null. */
  ListQuery.Page<DnsRecord> listRecords(
      Principal principal, Zone zone, @Nullable NameKey name, ListQuery<DnsRecord> query)
      throws Exception {
    Supplier<Listing> source = () -> reader.readListing(zone, name, query);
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
