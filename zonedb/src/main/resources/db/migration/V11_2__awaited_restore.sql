-- Set together with the identity of a database that replaces a lost shard. The transaction that
-- restores the shard's rows clears it.
ALTER TABLE shard_identity ADD COLUMN awaits_restore boolean NOT NULL DEFAULT false;

CREATE FUNCTION raise_restore_awaited(shard_index int) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RAISE SQLSTATE '55M01' USING MESSAGE = format(
    'Database shard=%s has lost its data: run "sablewire restore --shard %1$s"', shard_index);
END
$$;

CREATE OR REPLACE FUNCTION check_partition(partition_index int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('transaction_isolation') <> 'read committed' THEN
    PERFORM FROM partition_map FOR SHARE;
  END IF;
  PERFORM raise_partition_moved(partition_index) FROM shard_identity
  WHERE shard_index IS DISTINCT FROM (SELECT get_byte(shard_indexes, partition_index) FROM partition_map);
  PERFORM raise_restore_awaited(shard_index) FROM shard_identity WHERE awaits_restore;
END
$$;
