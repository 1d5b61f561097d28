-- Withholds the rollback points that a cleaner of format 1 may have partly deleted, and returns their
-- count. Such a point has no domain, so no API node lists or restores it. It keeps its rows until it
-- expires, because a point's size before the damage is not recorded.
--
-- That cleaner always works on the lowest generation, and deletes 2,000 rows or 167 segments at a time.
-- table_prefix selects a restore's copies of the tables. upgrade_time is when the deployment left
-- format 1, in epoch seconds, or 0.
CREATE FUNCTION withhold_incomplete_points(table_prefix text, partitions int[], upgrade_time bigint)
RETURNS bigint LANGUAGE plpgsql AS $function$
DECLARE
  point_count bigint;
BEGIN
  EXECUTE format($$
    WITH points AS (
      -- The points of partitions that never moved have had the same cleaner.
      SELECT point.*, CASE WHEN epochs[(zone_id & 255) + 1] > 0 THEN zone_id & 255 END AS origin
      FROM %1$sdetached_generations AS point, %1$spartition_map
      WHERE replaced_at IS NOT NULL AND zone_id & 255 = ANY ($1)),
    edits AS (
      -- An upper bound on the RRsets that edits added or deleted. Version 1 creates a zone.
      SELECT generation, 10000 * (replaced_version - 2 - count(version))
        + coalesce(sum(cardinality(name_keys)::bigint * cardinality(types)), 0) AS max_edit_count
      FROM points LEFT JOIN %1$schanges AS change
        ON change.domain = points.domain AND version BETWEEN 2 AND replaced_version - 1
      GROUP BY generation, replaced_version),
    candidates AS (
      SELECT * FROM (
        -- A running cleaner would have reached the oldest point within hours.
        SELECT *, replaced_at < least(to_timestamp($2) + interval '7 days',
          min(replaced_at) OVER (PARTITION BY origin) + interval '6 hours') AS is_exposed
        FROM points JOIN edits USING (generation)) AS dated
      WHERE is_exposed OR rrset_count > max_edit_count),
    sizes AS (
      SELECT generation, count(*) AS size, 0 AS packed_size, 0 AS segment_size FROM %1$srrsets
      WHERE generation IN (SELECT generation FROM candidates) GROUP BY generation
      UNION ALL SELECT generation, sum(rrset_count), sum(rrset_count), avg(rrset_count)
      FROM %1$sname_segments WHERE generation IN (SELECT generation FROM candidates) GROUP BY generation
      UNION ALL SELECT generation, 0, 0, 0 FROM candidates),
    judged AS (
      SELECT generation, replaced_at, origin, is_exposed, is_too_small,
        -- No batch of the cleaner fits into what may be missing. Edits add nothing to segments.
        domain IS NOT NULL AND NOT is_too_small AND (size = rrset_count AND size > 0
          OR rrset_count + max_edit_count - size < 2000
          OR segment_size > 0 AND rrset_count - packed_size < 40 * segment_size) AS is_complete
      FROM candidates JOIN (
        SELECT generation, sum(size) AS size, sum(packed_size) AS packed_size,
          sum(segment_size) AS segment_size
        FROM sizes GROUP BY generation) AS totals USING (generation),
      LATERAL (SELECT size < rrset_count - max_edit_count) AS rule(is_too_small))
    UPDATE %1$sdetached_generations SET domain = NULL WHERE generation IN (
      SELECT generation FROM (
        -- The cleaner has not reached a point while the lowest of those before it is complete.
        SELECT *, min(ARRAY[generation, is_complete::int]) OVER (PARTITION BY origin ORDER BY replaced_at)
          AS lowest_point
        FROM judged) AS ordered
      WHERE is_too_small OR is_exposed AND NOT is_complete AND lowest_point[2] = 0)
    $$, table_prefix) USING partitions, upgrade_time;
  GET DIAGNOSTICS point_count = ROW_COUNT;
  RETURN point_count;
END
$function$;

-- A move, a dump and freezing erase the xmax that migration 11 reads. This is a separate migration,
-- because counting a large zone must not hold a table lock.
DO $$
DECLARE
  point_count bigint;
BEGIN
  PERFORM withhold_incomplete_points('', ARRAY(SELECT generate_series(0, 255)),
    coalesce(current_setting('sablewire.format_upgrade_time', true)::bigint, 0));
  SELECT count(*) INTO point_count FROM detached_generations
  WHERE replaced_at IS NOT NULL AND domain IS NULL;
  IF point_count > 0 THEN
    RAISE WARNING '% rollback points may be incomplete and are withheld; see docs/recovery.md', point_count;
  END IF;
END
$$;
