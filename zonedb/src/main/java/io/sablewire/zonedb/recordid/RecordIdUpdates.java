package io.sablewire.zonedb.recordid;

import static io.sablewire.zonedb.Pipeline.toByteArrays;
import static io.sablewire.zonedb.Pipeline.toInts;
import static io.sablewire.zonedb.Pipeline.toLongs;
import static io.sablewire.zonedb.Pipeline.toTexts;

import io.sablewire.zonedb.Pipeline;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Changes to {@code record_ids}, of which the last for each key wins. Not thread-safe. */
public final class RecordIdUpdates {
  private static final String KEYS = "unnest(?::bigint[], ?::bytea[], ?::int[], ?::bytea[]";
  private static final String DELETE =
      "DELETE FROM record_ids USING "
          + KEYS
          + """
          ) AS old(zone_id, name_key, type, rdata_hash)
          WHERE (record_ids.zone_id, record_ids.name_key, record_ids.type, record_ids.rdata_hash)
            = (old.zone_id, old.name_key, old.type, old.rdata_hash)
          """;
  private static final String INSERT =
      "INSERT INTO record_ids (zone_id, name_key, type, rdata_hash, id, attributes) SELECT * FROM "
          + KEYS
          + ", ?::text[], ?::text[]) ON CONFLICT (zone_id, name_key, type, rdata_hash) ";

  private final Set<RecordKey> removed = new HashSet<>();
  private final Map<RecordKey, RecordIdentity> stored = new LinkedHashMap<>();

  public void removeIdentity(RecordKey key) {
    stored.remove(key);
    removed.add(key);
  }

  public void putIdentity(RecordKey key, RecordIdentity identity) {
    stored.put(key, identity);
  }

  public void addAll(RecordIdUpdates later) {
    later.removed.forEach(this::removeIdentity);
    stored.putAll(later.stored);
  }

  /** Applies the changes to rows in memory. */
  public void applyTo(Map<RecordKey, RecordIdentity> identities) {
    removed.forEach(identities::remove);
    identities.putAll(stored);
  }

  /** Adds the statements to a transaction that holds the domain locks. No constraint can fail. */
  public void addStatements(Pipeline pipeline) {
    addStatements(pipeline, "DO UPDATE SET id = excluded.id, attributes = excluded.attributes");
  }

  void addStatements(Pipeline pipeline, String conflictAction) {
    if (!removed.isEmpty()) {
      pipeline.addCommand(DELETE, createKeyParameters(removed).toArray());
    }
    if (!stored.isEmpty()) {
      List<Object> parameters = createKeyParameters(stored.keySet());
      parameters.add(toTexts(stored.values(), RecordIdentity::id));
      parameters.add(toTexts(stored.values(), RecordIdentity::attributes));
      pipeline.addCommand(INSERT + conflictAction, parameters.toArray());
    }
  }

  private static List<Object> createKeyParameters(Collection<RecordKey> keys) {
    return new ArrayList<>(
        List.of(
            toLongs(keys, RecordKey::zoneId),
            toByteArrays(keys, key -> key.name().bytes().array()),
            toInts(keys, RecordKey::type),
            toByteArrays(keys, key -> key.rdataHash().array())));
  }
}
