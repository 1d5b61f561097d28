package io.sablewire.zonedb.write;

import io.sablewire.zonedb.Pipeline;

/** Finds an upper bound on the number of a zone's RRsets that have changed after a version. */
final class EditCountQuery {
  /**
   * A change lists names and types, not their pairs. Repeated edits count once, unless there are
   * too many to sort under the domain lock. Returns no row after an import, or if a change is
   * missing.
   */
  private static final String COUNT_EDITS =
      """
      WITH zone AS (SELECT id, domain, version, ?::bigint AS compared FROM zones WHERE id = ?),
      later AS NOT MATERIALIZED (
        SELECT kind, zone_id = zone.id AS is_own, name_keys, types FROM zone JOIN changes USING (domain)
        WHERE changes.version > compared AND changes.version <= zone.version)
      SELECT CASE WHEN pair_count > 100000 THEN pair_count ELSE (
        SELECT count(DISTINCT (name_key, type))
        FROM later, unnest(name_keys) AS name_key, unnest(types) AS type WHERE is_own) END
      FROM zone, (
        SELECT count(*) AS change_count,
          count(*) FILTER (WHERE is_own AND kind = 'import') AS import_count,
          sum(cardinality(name_keys) * cardinality(types)) FILTER (WHERE is_own) AS pair_count
        FROM later) AS totals
      WHERE import_count = 0 AND change_count >= zone.version - compared
      """;

  private EditCountQuery() {}

  static void addStatement(Pipeline pipeline, LockRequest.ZoneVersion compared, WorkingSet rows) {
    pipeline.addQuery(
        COUNT_EDITS,
        row -> rows.editCounts.put(compared, row.getLong(1)),
        compared.version(),
        compared.zoneId());
  }
}
