-- A transaction on another shard has read the owner of ancestor, and may still commit an activation
-- below it. That transaction holds the advisory lock lock_id on the shard of activation_partition.
CREATE TABLE activation_intents (
  ancestor text COLLATE "C" NOT NULL,
  lock_id bigint NOT NULL,
  partition smallint NOT NULL,
  activation_partition smallint NOT NULL,
  PRIMARY KEY (ancestor, lock_id)
) WITH (vacuum_truncate = false);
