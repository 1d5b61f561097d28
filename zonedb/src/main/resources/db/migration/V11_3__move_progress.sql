ALTER TABLE partition_move
  -- The copy steps that this shard has committed. The target commits each one first.
  ADD COLUMN step_count bigint NOT NULL DEFAULT 0,
  -- On the target: when the source's server of the last step started, in epoch microseconds.
  ADD COLUMN source_start_time bigint NOT NULL DEFAULT 0,
  -- On the target: its rows are a whole snapshot of the partitions, so it may be activated.
  ADD COLUMN has_all_rows boolean NOT NULL DEFAULT false;
