package io.sablewire.zonedb.history;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Bytes;
import io.sablewire.zonedb.Pipeline;
import java.nio.ByteBuffer;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * The retained changes of all zones of a domain that follow a version, from one snapshot. It omits
 * the versions that a restore or the acceptance of a fork has undone.
 */
public final class HistoryPage {
  /** Returns at least one row. */
  private static final String READ_PAGE =
      """
      WITH head AS MATERIALIZED (
        SELECT name, version, undone_versions FROM domains
        WHERE name = (SELECT domain FROM zones WHERE id = ?))
      SELECT version, ARRAY(SELECT unnest(ARRAY[lower(span), upper(span)])
          FROM unnest(undone_versions) AS span) AS undone_bounds,
        NULL::bigint AS first_version, NULL::bigint AS zone_id, NULL::timestamptz AS started_at,
        NULL::bytea AS entries
      FROM head
      UNION ALL
      SELECT NULL, NULL, block.* FROM head, read_history(name, ?, ?, ?) AS block
      """;

  private final long afterVersion;
  private final RangeSet<Long> undoneVersions = TreeRangeSet.create();
  private final List<ZoneChange> changes = new ArrayList<>();
  private long domainVersion;
  private long lastReadVersion;
  private boolean hasGap;

  private HistoryPage(long afterVersion) {
    this.afterVersion = afterVersion;
    lastReadVersion = afterVersion;
  }

  /**
   * Returns a page of the domain of {@code zoneId}, which is filled when {@code pipeline} runs. It
   * ends with the block that reaches {@code maxCount} changes or {@code maxBytes} stored bytes.
   */
  public static HistoryPage addQuery(
      Pipeline pipeline, long zoneId, long afterVersion, int maxCount, long maxBytes) {
    HistoryPage page = new HistoryPage(afterVersion);
    pipeline.addQuery(READ_PAGE, page::readRow, zoneId, afterVersion, maxCount, maxBytes);
    return page;
  }

  private void readRow(ResultSet row) throws SQLException {
    byte[] entries = row.getBytes("entries");
    if (entries == null) {
      domainVersion = row.getLong("version");
      Long[] bounds = (Long[]) row.getArray("undone_bounds").getArray();
      for (int i = 0; i < bounds.length; i += 2) {
        undoneVersions.add(Range.closedOpen(bounds[i], bounds[i + 1]));
      }
      return;
    }
    long zoneId = row.getLong("zone_id");
    Instant startTime = row.getTimestamp("started_at").toInstant();
    ByteBuffer block = ByteBuffer.wrap(entries);
    byte[] header = {};
    for (long version = row.getLong("first_version"); block.hasRemaining(); version++) {
      int offsetMillis = block.getInt();
      int length = Byte.toUnsignedInt(block.get());
      byte[] details = HistoryCodec.readBytes(block, length < 255 ? length : block.getInt());
      if (offsetMillis < 0) {
        offsetMillis = ~offsetMillis;
        details = Bytes.concat(header, details);
      } else {
        header = HistoryCodec.copyHeader(details);
      }
      Instant time = startTime.plusMillis(offsetMillis);
      if (version > lastReadVersion) {
        hasGap |= hasVersionsBetween(lastReadVersion, version);
        lastReadVersion = version;
        if (!isUndone(version)) {
          changes.add(new ZoneChange(version, zoneId, time, decodeDetails(version, details)));
        }
      }
    }
  }

  /** A restore that skips no version hides the change that had its version. */
  private ChangeDetails decodeDetails(long version, byte[] encoded) {
    ChangeDetails details = HistoryCodec.decodeDetails(ByteBuffer.wrap(encoded));
    // A rollback stores the number before its import's, which that import may have skipped.
    Range<Long> skipped = undoneVersions.rangeContaining(details.restoredVersion());
    if (skipped != null) {
      return details.withRestoredVersion(skipped.lowerEndpoint() - 1);
    }
    return details.kind() == HistoryKind.RESTORE && isUndone(version - 1)
        ? new ChangeDetails(HistoryKind.RESTORE, Actor.SYSTEM, List.of())
        : details;
  }

  private boolean hasVersionsBetween(long lower, long upper) {
    return upper > lower + 1 && !undoneVersions.encloses(Range.closedOpen(lower + 1, upper));
  }

  /** Returns the changes in version order. */
  public List<ZoneChange> getChanges() {
    return changes;
  }

  public long getDomainVersion() {
    return domainVersion;
  }

  public boolean isUndone(long version) {
    return undoneVersions.contains(version);
  }

  /** Returns the version after which the next page starts. */
  public long getEndVersion() {
    return lastReadVersion > afterVersion ? lastReadVersion : Math.max(afterVersion, domainVersion);
  }

  public boolean isLast() {
    return getEndVersion() >= domainVersion;
  }

  /** Returns whether a version up to {@link #getEndVersion} has expired. */
  public boolean hasGap() {
    return hasGap || (lastReadVersion == afterVersion && afterVersion < domainVersion);
  }
}
