UPDATE shard_identity SET format_version = 2;

-- One row, which the API node inserts after this migration. It is exact for the partitions that it
-- assigns to this shard, and may be stale for the others.
CREATE TABLE partition_map (
  is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
  -- One byte for each logical partition.
  shard_indexes bytea NOT NULL CHECK (length(shard_indexes) = 256),
  epochs int[] NOT NULL CHECK (cardinality(epochs) = 256),
  -- HOST:PORT[,HOST:PORT...]/NAME of each shard, for nodes that were not given its URL.
  shard_addresses text[] NOT NULL
);

-- The one move that this shard is the source or the target of. Only the source's state counts.
CREATE TABLE partition_move (
  is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
  id uuid NOT NULL,
  source_shard int NOT NULL,
  target_shard int NOT NULL,
  partitions int[] NOT NULL,
  state text NOT NULL CHECK (state IN ('preparing', 'copying', 'switched', 'aborted')),
  -- The process that may continue the move.
  mover_id uuid NOT NULL,
  -- The position of the initial copy.
  cursor_table text NOT NULL DEFAULT '',
  cursor_file_node bigint NOT NULL DEFAULT 0,
  cursor_page bigint NOT NULL DEFAULT 0,
  updated_at timestamptz NOT NULL DEFAULT now()
);

CREATE FUNCTION raise_partition_moved(partition_index int) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RAISE SQLSTATE '55M00' USING MESSAGE = format('Partition %s is not on this shard but on shard %s',
    partition_index, (SELECT get_byte(shard_indexes, partition_index) FROM partition_map));
END
$$;

-- The fence for writers of any isolation level. The row lock fails if their snapshot is stale.
CREATE FUNCTION check_partition(partition_index int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('transaction_isolation') <> 'read committed' THEN
    PERFORM FROM partition_map FOR SHARE;
  END IF;
  PERFORM raise_partition_moved(partition_index) FROM shard_identity
  WHERE shard_index IS DISTINCT FROM (SELECT get_byte(shard_indexes, partition_index) FROM partition_map);
END
$$;

-- For scans, which must skip the rows of a move that this shard does not own.
CREATE FUNCTION get_owned_partitions() RETURNS int[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT partition FROM partition_map, shard_identity, generate_series(0, 255) AS partition
    WHERE get_byte(shard_indexes, partition) = shard_index);
END
$$;

-- A new generation id is a zone id or its negation, so it is unique across shards and holds the
-- partition. Format 1 took ids from a sequence. Such an id is replaced when its partition moves.
ALTER TABLE detached_generations ALTER COLUMN generation DROP DEFAULT;
DROP SEQUENCE generation_ids;
CREATE TABLE legacy_generations (generation bigint PRIMARY KEY, replacement bigint NOT NULL);
INSERT INTO legacy_generations
SELECT generation, CASE WHEN generation < 0 THEN -1 ELSE 1 END * generate_zone_id((zone_id & 255)::int)
FROM (SELECT generation, id FROM zones UNION SELECT generation, zone_id FROM detached_generations)
  AS used(generation, zone_id)
WHERE generation <> zone_id;

CREATE FUNCTION find_replacement_generation(legacy bigint) RETURNS bigint LANGUAGE sql STABLE AS $$
  SELECT coalesce((SELECT replacement FROM legacy_generations WHERE generation = legacy), legacy)
$$;
CREATE FUNCTION get_global_generation(generation bigint) RETURNS bigint LANGUAGE sql STABLE
RETURN CASE WHEN abs(generation) < 4294967296 THEN find_replacement_generation(generation)
  ELSE generation END;

-- For products: the shard that holds a zone, as far as this shard knows.
CREATE FUNCTION get_zone_shard(zone_id bigint) RETURNS int
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = public, pg_temp AS $$
  SELECT get_byte(shard_indexes, (zone_id & 255)::int) FROM partition_map
$$;

-- Adds the fence as the first statement. Replacing the function keeps its privileges.
DO $$
BEGIN
  EXECUTE regexp_replace(pg_get_functiondef('update_zone_settings'::regproc), '\nBEGIN\n',
    E'\nBEGIN\n  PERFORM check_partition((zone_id & 255)::int);\n');
END
$$;
