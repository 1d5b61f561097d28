-- Whether a cleaner of format 1 may have run while a rollback point existed.
CREATE FUNCTION is_during_format_upgrade(replaced_at timestamptz) RETURNS boolean
LANGUAGE sql STABLE AS $$
  SELECT coalesce(replaced_at < find_format_upgrade_time() + interval '7 days', false)
$$;

-- A move, a dump and freezing erase the xmax that migration 11 reads. This finds the points that
-- lack more RRsets than the retained edits can have deleted. It is a separate migration, because
-- counting a large zone must not hold a table lock.
UPDATE detached_generations AS point SET replaced_at = NULL
WHERE CASE WHEN replaced_at IS NOT NULL AND (is_during_format_upgrade(replaced_at)
    OR replaced_version = (
      SELECT count(*) FROM changes WHERE domain = point.domain AND version <= replaced_version))
  THEN rrset_count > count_rrsets(generation) + (
    SELECT coalesce(sum(cardinality(name_keys)::bigint * cardinality(types)), 0) FROM changes
    WHERE domain = point.domain AND version < replaced_version) END;
