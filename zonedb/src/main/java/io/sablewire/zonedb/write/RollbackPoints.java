package io.sablewire.zonedb.write;

import static io.sablewire.zonedb.Pipeline.toLongs;
import static io.sablewire.zonedb.Pipeline.toTexts;

import io.sablewire.core.model.Change;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.recordid.RetainedRecordIds;
import io.sablewire.zonedb.write.WorkingSet.RetainedGeneration;
import java.util.List;

/** The statements that create and use rollback points in a write's transaction. */
final class RollbackPoints {
  /** Bounds the disk space of a zone that is imported often. */
  private static final int MAX_POINTS_PER_ZONE = 5;

  private static final String INSERT_POINTS =
      """
      INSERT INTO detached_generations
        (state, replaced_at, generation, zone_id, replaced_version, domain, rrset_count, undo_settings,
          record_count)
      SELECT 'retired', now(), * FROM unnest(
        ?::bigint[], ?::bigint[], ?::bigint[], ?::text[], ?::bigint[], ?::text[]::jsonb[], ?::bigint[])
      """;

  private static final String RELEASE_OLDEST_POINTS =
      """
      UPDATE detached_generations SET replaced_at = NULL WHERE generation = ANY (ARRAY(
        SELECT generation FROM unnest(?::text[], ?::bigint[]) AS zone(domain, id) CROSS JOIN LATERAL (
          SELECT generation FROM detached_generations
          WHERE domain = zone.domain AND zone_id = zone.id AND replaced_at IS NOT NULL
          ORDER BY replaced_version DESC OFFSET ?::int) oldest))
      """;

  /**
   * A rollback also discards later imports, so each point learns how to undo their settings. The
   * value that a point already has is the older one, and stays.
   */
  private static final String EXTEND_UNDO_SETTINGS =
      """
      UPDATE detached_generations SET undo_settings = ?::jsonb || undo_settings
      WHERE domain = ? AND zone_id = ? AND replaced_version > ? AND replaced_at IS NOT NULL
      """;

  /** The row lock keeps the cleaner from releasing the point. */
  private static final String LOCK_POINT =
      """
      SELECT generation, rrset_count, record_count, undo_settings FROM detached_generations
      WHERE domain = (SELECT domain FROM zones WHERE id = ?) AND zone_id = ?
        AND replaced_version = ? AND replaced_at IS NOT NULL
      FOR UPDATE
      """;

  /** Counts, up to a limit, the rows that the use of a point moves, removes or restores. */
  private static final String COUNT_RECORD_IDS =
      """
      SELECT count(*) FROM zones JOIN detached_generations AS point
          ON (point.domain, point.zone_id) = (zones.domain, zones.id),
        LATERAL (
          SELECT FROM retained_record_ids WHERE generation = point.generation
          UNION ALL
          SELECT FROM record_ids
          WHERE zone_id = zones.id AND (zones.deleted OR written_version >= point.replaced_version)
          LIMIT ?) AS rewritten
      WHERE zones.id = ? AND replaced_version = ? AND replaced_at IS NOT NULL
      """;

  private static final String MOVE_POINTS =
      """
      UPDATE detached_generations SET zone_id = ?
      WHERE domain = (SELECT domain FROM zones WHERE id = ?) AND zone_id = ? AND replaced_at IS NOT NULL
      """;

  private static final String MOVE_RECORD_IDS =
      """
      WITH moved AS (DELETE FROM record_ids WHERE zone_id = ? RETURNING *)
      INSERT INTO record_ids (zone_id, written_version, type, name_key, rdata_hash, id, attributes)
      SELECT ?, written_version, type, name_key, rdata_hash, id, attributes FROM moved
      """;

  private RollbackPoints() {}

  static void addLock(Pipeline pipeline, LockRequest.ZoneVersion point, WorkingSet rows) {
    pipeline.addQuery(
        LOCK_POINT,
        row -> {
          rows.recordCounts.storeDetachedCount(row);
          rows.rollbackPoints.put(
              point,
              new WorkingSet.RollbackPoint(
                  row.getLong("generation"),
                  row.getLong("rrset_count"),
                  row.getString("undo_settings")));
        },
        point.zoneId(),
        point.zoneId(),
        point.version());
  }

  static void addIdCount(Pipeline pipeline, LockRequest.ZoneVersion point, WorkingSet rows) {
    pipeline.addQuery(
        COUNT_RECORD_IDS,
        row -> rows.recordIdCounts.put(point, row.getLong(1)),
        RetainedRecordIds.MAX_ROLLBACK_ROW_COUNT + 1,
        point.zoneId(),
        point.version());
  }

  /** A deleted zone's other points, record ids, comments and tags follow it into its successor. */
  static void addZoneMove(
      Pipeline pipeline, long deletedZoneId, long successorId, boolean skipsRecordIds) {
    pipeline.addCommand(MOVE_POINTS, successorId, deletedZoneId, deletedZoneId);
    if (!skipsRecordIds) {
      pipeline.addCommand(MOVE_RECORD_IDS, deletedZoneId, successorId);
    }
  }

  static void addRetention(
      Pipeline pipeline, List<RetainedGeneration> points, RecordCounts counts) {
    for (RetainedGeneration point : points) {
      Change change = point.change();
      if (!change.settingNames().isEmpty()) {
        pipeline.addCommand(
            EXTEND_UNDO_SETTINGS,
            point.formatUndoSettings(),
            change.domain().toString(),
            change.zoneId(),
            point.undoneVersion());
      }
    }
    Object zoneIds = toLongs(points, point -> point.change().zoneId());
    Object domains = toTexts(points, point -> point.change().domain());
    pipeline
        .addCommand(
            INSERT_POINTS,
            toLongs(points, point -> point.previous().zone().generation()),
            zoneIds,
            toLongs(points, point -> point.change().version().number()),
            domains,
            toLongs(points, point -> point.previous().importedRRsetCount()),
            toTexts(points, RetainedGeneration::formatUndoSettings),
            points.stream()
                .map(point -> counts.findExactCount(point.previous()))
                .toArray(Long[]::new))
        .addCommand(RELEASE_OLDEST_POINTS, domains, zoneIds, MAX_POINTS_PER_ZONE);
  }
}
