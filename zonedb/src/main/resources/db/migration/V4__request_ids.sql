-- Identifies a request that must be saved at most once: a TSIG-signed update.
ALTER TABLE changes ADD COLUMN request_id uuid;
CREATE INDEX changes_by_request ON changes (request_id) WHERE request_id IS NOT NULL;
