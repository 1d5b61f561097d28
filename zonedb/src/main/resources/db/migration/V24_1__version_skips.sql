-- When a shard has lost commits, each of its domains must skip the version numbers that those may
-- have had. A domain does so with its next change, by total_skip of its partition less its own
-- applied_skip. A partition without a row has never lost a commit.
CREATE TABLE version_skips (partition smallint PRIMARY KEY, total_skip bigint NOT NULL)
  WITH (vacuum_truncate = false);
ALTER TABLE domains ADD COLUMN applied_skip bigint NOT NULL DEFAULT 0;

CREATE FUNCTION get_total_skip(partition_index int) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN coalesce((SELECT total_skip FROM version_skips WHERE partition = partition_index), 0);
END
$$;

CREATE FUNCTION add_version_skip(skip_count bigint) RETURNS void LANGUAGE sql AS $$
  INSERT INTO version_skips SELECT partition, skip_count FROM unnest(get_owned_partitions()) AS partition
  ON CONFLICT (partition) DO UPDATE SET total_skip = version_skips.total_skip + excluded.total_skip
$$;

-- Takes a change that an API node has seen committed, and its partition's total_skip at that time.
-- Adds a skip and returns true if the shard has lost that change, and has added none since.
CREATE FUNCTION skip_if_change_is_lost(
  domain_name text, partition_index int, seen_version bigint, seen_token bigint, seen_skip bigint)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM domains WHERE name = domain_name AND (
      version = seen_version AND history_token = seen_token
      OR undone_versions @> seen_version
      OR version > seen_version AND NOT EXISTS (SELECT FROM changes
        WHERE domain = domain_name AND changes.version = seen_version AND changes.history_token <> seen_token)))
    OR get_total_skip(partition_index) > seen_skip
    OR partition_index <> ALL (get_owned_partitions()) THEN
    RETURN false;
  END IF;
  PERFORM pg_advisory_xact_lock(hashtextextended('sablewire.version_skips', 0));
  IF get_total_skip(partition_index) > seen_skip THEN
    RETURN false;
  END IF;
  -- The shard may have lost earlier skips too.
  PERFORM add_version_skip(seen_skip - get_total_skip(partition_index) + 100000000);
  RETURN true;
END
$$;

-- Completes the skip that a change of changed_zone_id makes. The domain's other zones may have lost
-- serials too. With 0, it raises the serials of all zones.
CREATE FUNCTION apply_version_skip(domain_name text, changed_zone_id bigint, skip_count bigint)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE domains SET applied_skip = applied_skip + skip_count,
    former_serial = (former_serial + skip_count) & 4294967295
  WHERE name = domain_name;
  UPDATE zones SET serial_offset = serial_offset + skip_count
  WHERE domain = domain_name AND NOT deleted AND id <> changed_zone_id;
END
$$;

-- The low half of the token is DomainVersion.SKIP_MARKER.
DO $$
DECLARE
  definition text := pg_get_functiondef('update_zone_settings'::regproc);
  zone_update text := E'UPDATE zones\n  SET settings =';
BEGIN
  IF strpos(definition, zone_update) = 0 THEN
    RAISE 'update_zone_settings has been changed: it does not contain "%"', zone_update;
  END IF;
  EXECUTE replace(definition, zone_update, $sql$DECLARE
    skip_count bigint := get_total_skip(locked.partition) - locked.applied_skip;
  BEGIN
    IF skip_count > 0 THEN
      PERFORM apply_version_skip(locked.name, 0, skip_count);
      UPDATE domains
      SET undone_versions = undone_versions + multirange(int8range(version, version + skip_count, '(]'))
      WHERE name = locked.name;
      locked.version := locked.version + skip_count;
      new_token := (new_token >> 32 << 32) | x'534B4951'::int;
    END IF;
  END;
  $sql$ || zone_update);
END
$$;
