-- API nodes set these if the shard's map still assigns the partition to the shard itself, although
-- it has moved. They apply only while the map has superseded_epoch for the partition.
ALTER TABLE partition_fences ADD COLUMN superseded_epoch int, ADD COLUMN successor_shard int;

CREATE OR REPLACE FUNCTION get_zone_shard(zone_id bigint) RETURNS int
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = public, pg_temp AS $$
  SELECT coalesce(successor_shard, get_byte(shard_indexes, (zone_id & 255)::int))
  FROM partition_map LEFT JOIN partition_fences
    ON partition = (zone_id & 255)::int AND superseded_epoch = epochs[partition + 1]
$$;

-- A product reads only one shard's map, whereas nodes merge those of all shards.
CREATE FUNCTION check_zone_shard(zone_id bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  zone_shard int := get_zone_shard(zone_id);
BEGIN
  IF zone_shard <> (SELECT shard_index FROM shard_identity) THEN
    RAISE SQLSTATE '55M00' USING MESSAGE =
      format('Partition %s is not on this shard but on shard %s', zone_id & 255, zone_shard);
  END IF;
END
$$;

DO $$
DECLARE
  definition text := pg_get_functiondef('update_zone_settings'::regproc);
  fence text := 'PERFORM check_partition((zone_id & 255)::int);';
BEGIN
  IF strpos(definition, fence) = 0 THEN
    RAISE 'update_zone_settings has been changed: it does not contain "%"', fence;
  END IF;
  EXECUTE replace(definition, fence, fence || E'\n  PERFORM check_zone_shard(zone_id);');
END
$$;
