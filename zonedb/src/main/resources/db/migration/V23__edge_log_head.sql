-- The edge log's records up to this position hold every scanned change that is not in outbox_backlog.
-- It reveals a loss of those records even if every node has restarted.
ALTER TABLE outbox_cursor
  ADD COLUMN edge_log_id bigint NOT NULL DEFAULT 0,
  ADD COLUMN edge_position bigint NOT NULL DEFAULT 0,
  ADD COLUMN edge_frame_checksum int NOT NULL DEFAULT 0;
