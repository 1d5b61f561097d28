-- The zones in a key rollover or a DNSSEC switch-off. A partition move or a restore does not copy
-- this table: inserting a zone queues it again.
CREATE TABLE dnssec_steps (
  zone_id bigint PRIMARY KEY,
  -- The zone's version when its keys last changed.
  version bigint NOT NULL,
  -- An API node moves it to the next check, so it is also that node's lease.
  due_at timestamptz NOT NULL DEFAULT now()
) WITH (vacuum_truncate = false);
CREATE INDEX dnssec_steps_by_due_time ON dnssec_steps (due_at);

CREATE FUNCTION queue_dnssec_step() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_OP = 'INSERT' OR OLD.settings -> 'dnssec_keys' IS DISTINCT FROM NEW.settings -> 'dnssec_keys' THEN
    INSERT INTO dnssec_steps (zone_id, version) VALUES (NEW.id, NEW.version)
    ON CONFLICT (zone_id) DO UPDATE SET version = excluded.version, due_at = excluded.due_at;
  END IF;
  RETURN NULL;
END
$$;

CREATE TRIGGER queue_dnssec_step AFTER INSERT OR UPDATE OF settings ON zones FOR EACH ROW
WHEN (NEW.settings -> 'dnssec_keys' ->> 'state' <> 'signed') EXECUTE FUNCTION queue_dnssec_step();

-- Only an API node can generate keys, and a product must not reset them with a null.
DO $$
DECLARE
  definition text := pg_get_functiondef('update_zone_settings'::regproc);
  first_check text := 'IF cardinality(patched_names) > 100 THEN';
BEGIN
  IF strpos(definition, first_check) = 0 THEN
    RAISE 'update_zone_settings has been changed: it does not contain "%"', first_check;
  END IF;
  EXECUTE replace(definition, first_check, $sql$IF patched_names && ARRAY['dnssec', 'dnssec_keys', 'dnssec_command'] THEN
    RAISE invalid_parameter_value USING MESSAGE = 'dnssec can be set only through the HTTP API';
  END IF;
  $sql$ || first_check);
END
$$;
