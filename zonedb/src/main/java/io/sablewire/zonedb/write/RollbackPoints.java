package io.sablewire.zonedb.write;

import static io.sablewire.zonedb.Pipeline.toLongs;
import static io.sablewire.zonedb.Pipeline.toTexts;

import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.write.WorkingSet.RetainedGeneration;
import java.util.List;

/** The statements that create rollback points in a write's transaction. */
final class RollbackPoints {
  /** Bounds the disk space of a zone that is imported often. */
  private static final int MAX_POINTS_PER_ZONE = 5;

  private static final String INSERT_POINTS =
      """
      INSERT INTO detached_generations
        (state, replaced_at, generation, zone_id, replaced_version, domain, rrset_count, undo_settings)
      SELECT 'retired', now(), * FROM unnest(
        ?::bigint[], ?::bigint[], ?::bigint[], ?::text[], ?::bigint[], ?::text[]::jsonb[])
      """;

  private static final String RELEASE_OLDEST_POINTS =
      """
      UPDATE detached_generations SET replaced_at = NULL WHERE generation = ANY (ARRAY(
        SELECT generation FROM unnest(?::text[], ?::bigint[]) AS zone(domain, id) CROSS JOIN LATERAL (
          SELECT generation FROM detached_generations
          WHERE domain = zone.domain AND zone_id = zone.id AND replaced_at IS NOT NULL
          ORDER BY replaced_version DESC OFFSET ?::int) oldest))
      """;

  private RollbackPoints() {}

  static void addRetention(Pipeline pipeline, List<RetainedGeneration> points) {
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
            toTexts(
                points,
                point ->
                    point
                        .previous()
                        .zone()
                        .settings()
                        .createUndoPatch(point.change().settingNames())))
        .addCommand(RELEASE_OLDEST_POINTS, domains, zoneIds, MAX_POINTS_PER_ZONE);
  }
}
