package io.sablewire.zonedb.recordid;

import com.google.common.collect.ObjectArrays;
import io.sablewire.core.keys.KeyRange;
import io.sablewire.core.model.Bytes;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Rows;
import java.util.Collection;
import java.util.Map;

/**
 * Selects rows of {@code record_ids}. A row may outlive its record, so callers match the rows with
 * records from the same transaction.
 */
public final class RecordIdQuery {
  private final String clause;
  private final Object[] parameters;

  private RecordIdQuery(String clause, Object... parameters) {
    this.clause = clause;
    this.parameters = parameters;
  }

  /** Selects the rows with {@code ids}, in any zone. */
  public static RecordIdQuery selectIds(Collection<String> ids) {
    return new RecordIdQuery("id = ANY (?::text[])", Pipeline.toTexts(ids, id -> id));
  }

  public static RecordIdQuery selectRange(long zoneId, KeyRange names) {
    return new RecordIdQuery(
        "zone_id = ? AND name_key >= ? AND name_key < ?",
        zoneId,
        names.from().array(),
        names.to().array());
  }

  /** A join that was planned for an empty table would scan all rows for each key. */
  static final String KEY_CONDITION =
      "ctid = ANY (ARRAY(SELECT found.ctid FROM "
          + RecordIdUpdates.KEYS
          + """
          ) AS query(zone_id, name_key, type, rdata_hash), LATERAL (
            SELECT ctid FROM record_ids WHERE (zone_id, name_key, type, rdata_hash)
              = (query.zone_id, query.name_key, query.type, query.rdata_hash) OFFSET 0) AS found))
          """;

  public static RecordIdQuery selectKeys(Collection<RecordKey> keys) {
    return new RecordIdQuery(KEY_CONDITION, RecordIdUpdates.createKeyParameters(keys).toArray());
  }

  /** Narrows a query of one zone to its first {@code limit} rows after {@code cursor}, in order. */
  public RecordIdQuery limitPage(RecordKey cursor, int limit) {
    return new RecordIdQuery(
        clause
            + " AND (name_key, type, rdata_hash) > (?, ?, ?) ORDER BY name_key, type, rdata_hash LIMIT ?",
        ObjectArrays.concat(
            parameters,
            new Object[] {
              cursor.name().bytes().array(), cursor.type(), cursor.rdataHash().array(), limit
            },
            Object.class));
  }

  /** Adds the query to {@code pipeline}, whose execution fills {@code identities}. */
  public Pipeline addStatement(Pipeline pipeline, Map<RecordKey, RecordIdentity> identities) {
    return pipeline.addQuery(
        "SELECT zone_id, name_key, type, rdata_hash, id, attributes FROM record_ids WHERE "
            + clause,
        row ->
            identities.put(
                new RecordKey(
                    row.getLong("zone_id"),
                    Rows.readNameKey(row),
                    row.getInt("type"),
                    Bytes.wrap(row.getBytes("rdata_hash"))),
                new RecordIdentity(row.getString("id"), row.getString("attributes"))),
        parameters);
  }
}
