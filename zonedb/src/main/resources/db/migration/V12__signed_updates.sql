-- The one outcome of each TSIG-signed update, until no copy of it can commit any more.
CREATE TABLE signed_updates (
  request_id uuid PRIMARY KEY,
  deadline_epoch_ms bigint NOT NULL,
  partition smallint NOT NULL,
  -- 0 if the update is saved; otherwise the response code and the reason of its refusal.
  rcode smallint NOT NULL DEFAULT 0,
  reason text NOT NULL DEFAULT ''
);

CREATE INDEX signed_updates_by_deadline ON signed_updates (deadline_epoch_ms);
