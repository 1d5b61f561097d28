package io.sablewire.zonedb.recordid;

import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.Pipeline;

/**
 * Gives rollback points their ids, comments and tags by copy-on-write: a point shares the rows of
 * {@code record_ids} until a write removes or replaces them.
 */
public final class RetainedRecordIds {
  /** Keeps a rollback, which rewrites the rows under its domain's lock, within its deadline. */
  public static final int MAX_ROLLBACK_ROW_COUNT = 300_000;

  /** Finds the rows that have the key of a retained row, or to which its id has moved. */
  private static final String REMOVE_SUCCESSORS =
      formatRestorationRemoval(
          """
          DELETE FROM record_ids WHERE ctid = ANY (ARRAY(
            SELECT found.ctid FROM retained_record_ids AS old, LATERAL (
              SELECT ctid FROM record_ids
              WHERE (zone_id, name_key, type, rdata_hash) = (?, old.name_key, old.type, old.rdata_hash)
              UNION ALL
              SELECT ctid FROM record_ids WHERE id = old.id AND zone_id IS NOT DISTINCT FROM ?) AS found
            WHERE old.generation = ?))
          """);

  /** Finds the rows that are newer than a point, whose records may have had no row then. */
  private static final String REMOVE_LATER_ROWS =
      formatRestorationRemoval(
          """
          DELETE FROM record_ids WHERE ctid = ANY (ARRAY(
            SELECT ctid FROM record_ids WHERE zone_id = ? AND written_version >= ?))
          """);

  private static final String RESTORE_ROWS =
      """
      WITH restored AS (DELETE FROM retained_record_ids WHERE generation = ? RETURNING *)
      INSERT INTO record_ids (zone_id, written_version, name_key, type, rdata_hash, id, attributes)
      SELECT ?, ?, name_key, type, rdata_hash, id, attributes FROM restored
      """;

  private RetainedRecordIds() {}

  /**
   * Extends a DELETE from {@code record_ids}, so that the rollback points keep its rows. The row
   * lock keeps the cleaner from deleting a point before those rows are visible.
   */
  static String formatRemoval(String deletion) {
    return formatRemoval(
        deletion,
        "SELECT domain, id FROM zones WHERE id = ANY (ARRAY(SELECT DISTINCT zone_id FROM removed))");
  }

  private static String formatRemoval(String deletion, String zoneQuery) {
    return """
      WITH removed AS (%s RETURNING record_ids.*),
      points AS MATERIALIZED (
        SELECT point.generation, point.zone_id, point.replaced_version
        FROM (%s) AS zone(domain, id) JOIN detached_generations AS point
          ON (point.domain, point.zone_id) = (zone.domain, zone.id)
        WHERE replaced_at IS NOT NULL
        FOR KEY SHARE OF point)
      INSERT INTO retained_record_ids (generation, name_key, type, rdata_hash, id, attributes)
      SELECT generation, name_key, type, rdata_hash, id, attributes
      FROM removed JOIN points USING (zone_id) WHERE written_version < replaced_version
      ON CONFLICT DO NOTHING
      """
        .formatted(deletion, zoneQuery);
  }

  /** Takes the domain and the zone's id as parameters: a restored zone has no row yet. */
  private static String formatRestorationRemoval(String deletion) {
    return formatRemoval(deletion, "SELECT ?::text, ?::bigint");
  }

  /** Replaces {@link #addRestoration}. A later point of this generation must not get these rows. */
  public static void addDeletion(Pipeline pipeline, Zone zone) {
    pipeline.addCommand("DELETE FROM retained_record_ids WHERE generation = ?", zone.generation());
  }

  /**
   * Restores the rows of the generation of {@code zone}, which the rollback at {@code version}
   * makes live, and which {@code undoneVersion} had replaced. The rollback's own point must exist
   * by then.
   */
  public static void addRestoration(
      Pipeline pipeline, Zone zone, long undoneVersion, long version) {
    long zoneId = zone.id();
    long generation = zone.generation();
    String domain = zone.domain().toString();
    pipeline
        .addCommand(REMOVE_SUCCESSORS, zoneId, zoneId, generation, domain, zoneId)
        .addCommand(REMOVE_LATER_ROWS, zoneId, undoneVersion, domain, zoneId)
        .addCommand(RESTORE_ROWS, generation, zoneId, version);
  }
}
