package io.sablewire.zonedb.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Collections2;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.DomainVersion;
import io.sablewire.core.model.RRset;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Rows;
import io.sablewire.zonedb.bulk.SegmentStore;
import io.sablewire.zonedb.history.ChangeCounts;
import io.sablewire.zonedb.history.ChangeDetails;
import io.sablewire.zonedb.history.HistoryCodec;
import io.sablewire.zonedb.history.HistoryKind;
import io.sablewire.zonedb.history.HistoryPage;
import io.sablewire.zonedb.history.ImportDifferences;
import io.sablewire.zonedb.history.NetChanges;
import io.sablewire.zonedb.history.RRsetChange;
import io.sablewire.zonedb.history.ZoneChange;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The part of a {@link WorkingSet} that concerns the history. */
public final class HistoryRows {
  private static final int MAX_RECENT_CHANGE_COUNT = 10_000;

  /** Returns a null {@code rdata} past the byte limit. */
  private static final String READ_GENERATION =
      """
      SELECT name_key, type, ttl,
        CASE WHEN sum(octet_length(rdata)) OVER (ROWS UNBOUNDED PRECEDING) <= ? THEN rdata END AS rdata
      FROM (SELECT * FROM rrsets WHERE generation = ? ORDER BY name_key, type LIMIT ?) AS first
      """;

  private final Map<DomainVersion, byte[]> encodedDetails = new HashMap<>();
  private @Nullable NetChanges recentChanges;
  private @Nullable CountedChanges countedChanges;

  /** A change that has only counts, and the listed changes that follow it. */
  public record CountedChanges(ChangeCounts counts, NetChanges laterChanges) {}

  HistoryRows() {}

  /** Sets what is stored with {@code change}, which every appended change needs. */
  public void putDetails(Change change, ChangeDetails details) {
    encodedDetails.put(change.version(), HistoryCodec.encodeDetails(details));
  }

  byte[] getEncodedDetails(Change change) {
    return requireNonNull(encodedDetails.get(change.version()), "The change has no details");
  }

  /**
   * Returns what the last read has found, or null if that was too much or is not all in the
   * history. Only a request that has the transaction to itself may read.
   */
  public @Nullable NetChanges findRecentChanges() {
    return recentChanges;
  }

  /** Reads all changes after {@code afterVersion} of a zone whose domain is locked. */
  public void readRecentChanges(WriteTransaction transaction, long zoneId, long afterVersion)
      throws SQLException {
    Pipeline pipeline = new Pipeline();
    HistoryPage page =
        HistoryPage.addQuery(
            pipeline,
            zoneId,
            afterVersion,
            MAX_RECENT_CHANGE_COUNT,
            ImportDifferences.MAX_LISTED_BYTES);
    transaction.executeQueries(pipeline);
    recentChanges = null;
    countedChanges = null;
    if (!page.isLast() || page.hasGap()) {
      return;
    }
    List<ZoneChange> changes =
        page.getChanges().stream().filter(change -> change.zoneId() == zoneId).toList();
    ChangeCounts counts = changes.isEmpty() ? null : changes.getFirst().details().counts();
    if (counts == null) {
      recentChanges = mergeChanges(changes);
    } else {
      NetChanges later = mergeChanges(changes.subList(1, changes.size()));
      countedChanges = later == null ? null : new CountedChanges(counts, later);
    }
  }

  /** Returns what {@link #readRecentChanges} has found, if only its first change is not listed. */
  public @Nullable CountedChanges findCountedChanges() {
    return countedChanges;
  }

  private static @Nullable NetChanges mergeChanges(List<ZoneChange> changes) {
    NetChanges merged = new NetChanges();
    for (ZoneChange change : changes) {
      List<RRsetChange> rrsets = change.details().rrsets();
      // A restored zone has the rollback points of the deleted one, but not its history.
      if (rrsets == null || change.details().kind() == HistoryKind.CREATE_ZONE) {
        return null;
      }
      merged.addChanges(rrsets);
    }
    return merged;
  }

  /** Reads the deletion of all RRsets of a small generation, as if that were the recent changes. */
  public void readDeletedRRsets(WriteTransaction transaction, long generation) throws SQLException {
    recentChanges = readDeletions(transaction, generation);
  }

  /** Reads the differences of two small generations, as if they were the recent changes. */
  public void compareGenerations(WriteTransaction transaction, long earlier, long later)
      throws SQLException {
    recentChanges = null;
    NetChanges removed = SegmentStore.isPacked(later) ? null : readDeletions(transaction, earlier);
    NetChanges added = removed == null ? null : readDeletions(transaction, later);
    if (removed != null && added != null) {
      removed.addChanges(Collections2.transform(added.getAll(), RRsetChange::invert));
      recentChanges = removed;
    }
  }

  /** Returns null if {@code generation} has more than the history lists. */
  private static @Nullable NetChanges readDeletions(WriteTransaction transaction, long generation)
      throws SQLException {
    if (SegmentStore.isPacked(generation)) {
      return null;
    }
    List<@Nullable RRsetChange> deletions = new ArrayList<>();
    transaction.executeQueries(
        new Pipeline()
            .addQuery(
                READ_GENERATION,
                row -> {
                  RRset rrset = row.getBytes("rdata") == null ? null : Rows.readRRset(row);
                  deletions.add(
                      rrset == null
                          ? null
                          : new RRsetChange(Rows.readNameKey(row), rrset.type(), rrset, null));
                },
                ImportDifferences.MAX_LISTED_BYTES,
                generation,
                ImportDifferences.MAX_LISTED_RRSET_COUNT + 1));
    if (deletions.size() > ImportDifferences.MAX_LISTED_RRSET_COUNT || deletions.contains(null)) {
      return null;
    }
    NetChanges changes = new NetChanges();
    changes.addChanges(deletions);
    return changes;
  }
}
