-- One row. A transaction has been scanned if its id is below next_transaction_id and not in
-- open_transaction_ids. Each of its changes was then applied by the edge store, or is covered by
-- outbox_backlog. The lease only saves duplicate work.
CREATE TABLE outbox_cursor (
  is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
  next_transaction_id bigint NOT NULL DEFAULT 0,
  open_transaction_ids bigint[] NOT NULL DEFAULT '{}',
  lease_owner text NOT NULL DEFAULT '',
  lease_expires_at timestamptz NOT NULL DEFAULT '-infinity'
);
INSERT INTO outbox_cursor DEFAULT VALUES;

-- The domains whose scanned changes the edge store had not applied. Normally empty.
CREATE TABLE outbox_backlog (
  domain text COLLATE "C" PRIMARY KEY,
  version bigint NOT NULL,
  log_partition int NOT NULL,
  -- If the change log has the event, it is below this offset.
  log_offset bigint NOT NULL,
  attempt_count int NOT NULL DEFAULT 0,
  retry_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX outbox_backlog_by_offset ON outbox_backlog (log_partition, log_offset);
CREATE INDEX outbox_backlog_by_retry ON outbox_backlog (retry_at);
