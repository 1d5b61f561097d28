package io.sablewire.zonedb.write;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The number of records of each generation in a working set. */
final class RecordCounts {
  /** {@code value} is exact if {@code recountToken} is 0; see {@code RecordCounter}. */
  record Count(long value, long recountToken) {
    static Count createEstimate(long value) {
      return new Count(value, ThreadLocalRandom.current().nextLong(2, Long.MAX_VALUE));
    }
  }

  private final Map<Long, Count> storedCounts = new HashMap<>();
  private final Map<Long, Long> addedCounts = new HashMap<>();

  /** Reads {@code generation, record_count, recount_token} of a zone. */
  void storeLiveCount(ResultSet row) throws SQLException {
    storedCounts.put(
        row.getLong("generation"),
        new Count(row.getLong("record_count"), row.getLong("recount_token")));
  }

  /** Reads {@code generation, record_count} of a detached generation. */
  void storeDetachedCount(ResultSet row) throws SQLException {
    if (row.getObject("record_count") instanceof Long recordCount) {
      storedCounts.put(row.getLong("generation"), new Count(recordCount, 0));
    }
  }

  void addRecords(long generation, long recordCount) {
    addedCounts.merge(generation, recordCount, Long::sum);
  }

  /** Returns by how many records this transaction's edits have grown the zone's generation. */
  long getAddedCount(ZoneRow row) {
    return addedCounts.getOrDefault(row.zone().generation(), 0L);
  }

  /** Stores the count of the empty generation of a zone that this transaction creates. */
  void storeNewZone(long zoneId) {
    storedCounts.put(zoneId, new Count(0, 0));
  }

  /** A generation without a stored count is estimated by its RRsets, and counted later. */
  Count getCount(ZoneRow row) {
    Count stored =
        storedCounts.computeIfAbsent(
            row.zone().generation(), _ -> Count.createEstimate(row.importedRRsetCount()));
    return new Count(stored.value() + getAddedCount(row), stored.recountToken());
  }

  @Nullable Long findExactCount(ZoneRow row) {
    Count count = getCount(row);
    return count.recountToken() == 0 ? count.value() : null;
  }
}
