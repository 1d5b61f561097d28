package io.sablewire.zonedb.write;

import static io.sablewire.zonedb.Pipeline.toTexts;

import io.sablewire.core.model.Change;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Rows;
import java.util.ArrayList;
import java.util.List;

/** The committed changes of some ranges of transaction ids, read after a transaction's locks. */
public final class RecentChanges {
  public static final int MAX_ROW_COUNT = 4096;

  /** A change with more names is read with one name more than this. */
  public static final int MAX_NAME_COUNT = 16;

  private static final String READ_CHANGES =
      """
      SELECT found.*
      FROM unnest(?::text[]::xid8[], ?::text[]::xid8[]) WITH ORDINALITY AS query(first_id, last_id, ordinal),
        LATERAL (SELECT transaction_id::text::bigint AS id, domain, version, history_token,
            previous_token, zone_id, kind, name_keys[:%1$d] AS name_keys, types, setting_names, zone_status
          FROM changes WHERE transaction_id BETWEEN query.first_id AND query.last_id
          ORDER BY transaction_id DESC LIMIT %2$d) AS found
      ORDER BY query.ordinal, found.id DESC LIMIT %2$d
      """
          .formatted(MAX_NAME_COUNT + 1, MAX_ROW_COUNT);

  /** The transaction ids from {@code firstId} to {@code lastId}, both included. */
  public record IdRange(long firstId, long lastId) {}

  /** A change and the transaction that committed it. */
  public record Entry(long transactionId, Change change) {}

  private final List<Entry> entries = new ArrayList<>();

  /** {@code ranges} must be in descending order. */
  void addQuery(Pipeline pipeline, List<IdRange> ranges, WorkingSet rows) {
    if (!ranges.isEmpty()) {
      pipeline.addQuery(
          READ_CHANGES,
          row ->
              entries.add(
                  new Entry(
                      row.getLong("id"),
                      Rows.readChange(row, rows.parseDomain(row.getString("domain"))))),
          toTexts(ranges, IdRange::firstId),
          toTexts(ranges, IdRange::lastId));
    }
  }

  public List<Entry> getEntries() {
    return entries;
  }

  /** Returns the highest id whose changes the row limit may have omitted, or 0 if none. */
  public long getLastIncompleteId() {
    return entries.size() < MAX_ROW_COUNT ? 0 : entries.getLast().transactionId();
  }
}
