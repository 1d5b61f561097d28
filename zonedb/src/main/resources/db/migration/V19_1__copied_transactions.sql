-- Changes expire in the order of their transaction ids. These transactions of a move
-- inserted changes that are older than that order implies.
CREATE TABLE copied_transactions (
  transaction_id xid8 PRIMARY KEY DEFAULT pg_current_xact_id(),
  -- The transaction is examined when a change of this time expires.
  due_created_at timestamptz NOT NULL DEFAULT '-infinity'
) WITH (vacuum_truncate = false);
CREATE INDEX copied_transactions_by_due_time ON copied_transactions (due_created_at);
