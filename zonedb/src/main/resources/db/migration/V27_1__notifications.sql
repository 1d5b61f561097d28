-- The zones whose notify_targets have yet to answer a NOTIFY for version. A partition move or a
-- restore does not copy this table: inserting a zone queues it again.
CREATE TABLE notifications (
  zone_id bigint PRIMARY KEY,
  version bigint NOT NULL,
  -- A sender moves it to the next attempt, so it is also that sender's lease.
  due_at timestamptz NOT NULL DEFAULT now(),
  attempt_count int NOT NULL DEFAULT 0,
  finished_targets text[] NOT NULL DEFAULT '{}'
) WITH (vacuum_truncate = false, toast.vacuum_truncate = false, autovacuum_vacuum_scale_factor = 0,
  autovacuum_vacuum_threshold = 5000);
CREATE INDEX notifications_by_due_time ON notifications (due_at);

CREATE FUNCTION queue_notification() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO notifications AS queued (zone_id, version) VALUES (NEW.id, NEW.version)
  ON CONFLICT (zone_id) DO UPDATE SET version = excluded.version,
    due_at = least(queued.due_at, excluded.due_at), attempt_count = 0, finished_targets = '{}';
  RETURN NULL;
END
$$;

-- A trigger also covers update_zone_settings, restores and moves.
CREATE TRIGGER queue_notification AFTER INSERT OR UPDATE OF version ON zones FOR EACH ROW
WHEN (NEW.settings ? 'notify_targets') EXECUTE FUNCTION queue_notification();

-- update_zone_settings raises the serial by exactly 1, as API nodes do.
DO $$
DECLARE
  definition text := pg_get_functiondef('update_zone_settings'::regproc);
  assignment text := E'version = locked.version + 1\n  WHERE id = zone_id';
BEGIN
  IF strpos(definition, assignment) = 0 THEN
    RAISE 'update_zone_settings has been changed: it does not contain "%"', assignment;
  END IF;
  EXECUTE replace(definition, assignment,
    'serial_offset = serial_offset + zones.version - locked.version, ' || assignment);
END
$$;
