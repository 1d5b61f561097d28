package io.sablewire.zonedb.recordid;

import static io.sablewire.zonedb.Pipeline.toByteArrays;
import static io.sablewire.zonedb.Pipeline.toInts;
import static io.sablewire.zonedb.Pipeline.toLongs;
import static io.sablewire.zonedb.Pipeline.toTexts;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Sets;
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
  static final String KEYS = "unnest(?::bigint[], ?::bytea[], ?::int[], ?::bytea[]";

  @VisibleForTesting
  public static final String DELETE = "DELETE FROM record_ids WHERE " + RecordIdQuery.KEY_CONDITION;

  private static final String DELETE_AND_RETAIN = RetainedRecordIds.formatRemoval(DELETE);
  private static final String INSERT =
      """
      INSERT INTO record_ids (zone_id, name_key, type, rdata_hash, id, attributes, written_version)
      SELECT *, %%s FROM %s, ?::text[], ?::text[]) AS new(zone_id) ON CONFLICT DO NOTHING
      """
          .formatted(KEYS);
  private static final String INSERT_ASSIGNED = INSERT.formatted("0");
  private static final String INSERT_WRITTEN =
      INSERT.formatted("(SELECT version FROM zones WHERE zones.id = new.zone_id)");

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

  /**
   * Adds the statements of a write to a transaction that holds the domain locks. Rollback points
   * keep the previous rows. No constraint can fail.
   */
  public void addWriteStatements(Pipeline pipeline) {
    addStatements(pipeline, DELETE_AND_RETAIN, getKeys(), INSERT_WRITTEN);
  }

  /** Adds the statements of a list, which replaces no row. */
  void addListStatements(Pipeline pipeline) {
    addStatements(pipeline, DELETE, removed, INSERT_ASSIGNED);
  }

  private void addStatements(
      Pipeline pipeline, String deletion, Set<RecordKey> deletedKeys, String insertion) {
    if (!deletedKeys.isEmpty()) {
      pipeline.addCommand(deletion, createKeyParameters(deletedKeys).toArray());
    }
    if (!stored.isEmpty()) {
      List<Object> parameters = createKeyParameters(stored.keySet());
      parameters.add(toTexts(stored.values(), RecordIdentity::id));
      parameters.add(toTexts(stored.values(), RecordIdentity::attributes));
      pipeline.addCommand(insertion, parameters.toArray());
    }
  }

  static List<Object> createKeyParameters(Collection<RecordKey> keys) {
    return new ArrayList<>(
        List.of(
            toLongs(keys, RecordKey::zoneId),
            toByteArrays(keys, key -> key.name().bytes().array()),
            toInts(keys, RecordKey::type),
            toByteArrays(keys, key -> key.rdataHash().array())));
  }

  /** Returns the keys whose rows are removed or written. */
  public Set<RecordKey> getKeys() {
    return Sets.union(removed, stored.keySet());
  }
}
