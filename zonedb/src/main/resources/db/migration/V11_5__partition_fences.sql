-- One row for each partition, which is updated when this shard gives the partition up. A writer above
-- READ COMMITTED locks it to find out whether its snapshot is stale. A lock on the one row of
-- partition_map would also block the moves of all other partitions.
CREATE TABLE partition_fences (partition int PRIMARY KEY, release_count int NOT NULL DEFAULT 0)
  WITH (vacuum_truncate = false);
INSERT INTO partition_fences SELECT generate_series(0, 255);

CREATE FUNCTION update_partition_fences() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  UPDATE partition_fences SET release_count = release_count + 1 FROM shard_identity
  WHERE get_byte(OLD.shard_indexes, partition) = shard_index
    AND get_byte(NEW.shard_indexes, partition) <> shard_index;
  RETURN NULL;
END
$$;

CREATE TRIGGER partition_fences AFTER UPDATE ON partition_map FOR EACH ROW
  EXECUTE FUNCTION update_partition_fences();

CREATE OR REPLACE FUNCTION check_partition(partition_index int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('transaction_isolation') <> 'read committed' THEN
    PERFORM FROM partition_fences WHERE partition = partition_index FOR SHARE;
    IF NOT FOUND THEN
      -- The snapshot is older than this migration.
      PERFORM FROM partition_map FOR SHARE;
    END IF;
  END IF;
  PERFORM raise_partition_moved(partition_index) FROM shard_identity
  WHERE shard_index IS DISTINCT FROM (SELECT get_byte(shard_indexes, partition_index) FROM partition_map);
  PERFORM raise_restore_awaited(shard_index) FROM shard_identity WHERE awaits_restore;
END
$$;
