-- One row for each secondary zone. A partition move or a restore does not copy this table: inserting
-- a zone makes it due. What a transfer builds on, its serial included, is in the zone's settings.
CREATE TABLE zone_refreshes (
  zone_id bigint PRIMARY KEY,
  -- While lease_id is not 0, the end of that lease.
  due_at timestamptz NOT NULL DEFAULT now(),
  lease_id bigint NOT NULL DEFAULT 0,
  last_success_at timestamptz,
  expires_at timestamptz,
  -- Bit i is set if primary i has sent a NOTIFY since the last claim.
  notified_mask int NOT NULL DEFAULT 0,
  failure_count int NOT NULL DEFAULT 0,
  deferral_count int NOT NULL DEFAULT 0,
  needs_axfr boolean NOT NULL DEFAULT false,
  account text COLLATE "C" NOT NULL,
  last_error text
) WITH (vacuum_truncate = false, toast.vacuum_truncate = false, autovacuum_vacuum_scale_factor = 0.02,
  autovacuum_vacuum_threshold = 5000);
CREATE INDEX zone_refreshes_by_due_time ON zone_refreshes (due_at);

-- New primaries or a new status cancel the running refresh, whose write would be refused.
CREATE FUNCTION queue_zone_refresh() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_OP = 'DELETE' OR NEW.deleted OR NOT NEW.settings ? 'transfer_primaries' THEN
    DELETE FROM zone_refreshes WHERE zone_id = coalesce(NEW.id, OLD.id);
  ELSIF TG_OP = 'INSERT' OR OLD.deleted OR OLD.status <> NEW.status
    OR OLD.settings -> 'transfer_primaries' IS DISTINCT FROM NEW.settings -> 'transfer_primaries' THEN
    INSERT INTO zone_refreshes (zone_id, account) VALUES (NEW.id, NEW.account)
    ON CONFLICT (zone_id) DO UPDATE
    SET due_at = now(), lease_id = 0, notified_mask = 0, failure_count = 0, deferral_count = 0;
  END IF;
  RETURN NULL;
END
$$;
CREATE TRIGGER queue_inserted_secondary AFTER INSERT ON zones FOR EACH ROW
  WHEN (NEW.settings ? 'transfer_primaries') EXECUTE FUNCTION queue_zone_refresh();
CREATE TRIGGER queue_updated_secondary AFTER UPDATE OF settings, status, deleted ON zones FOR EACH ROW
  WHEN (OLD.settings ? 'transfer_primaries' OR NEW.settings ? 'transfer_primaries')
  EXECUTE FUNCTION queue_zone_refresh();
CREATE TRIGGER dequeue_deleted_secondary AFTER DELETE ON zones FOR EACH ROW
  WHEN (OLD.settings ? 'transfer_primaries') EXECUTE FUNCTION queue_zone_refresh();

-- A product can neither make a zone a secondary nor change the apex of one.
DO $$
DECLARE
  definition text := pg_get_functiondef('update_zone_settings'::regproc);
  statement text := E'  UPDATE zones\n';
BEGIN
  IF strpos(definition, statement) = 0 THEN
    RAISE 'update_zone_settings has been changed: it does not contain "%"', statement;
  END IF;
  EXECUTE replace(definition, statement, $sql$  IF patched_names && ARRAY['transfer_primaries', 'transfer_loaded', 'transfer_expired'] THEN
    RAISE invalid_parameter_value USING MESSAGE = 'primaries can be set only through the HTTP API';
  ELSIF old_zone -> 'settings' ? 'transfer_primaries' AND patched_names && ARRAY['nameservers', 'ns_ttl',
      'soa_mname', 'soa_rname', 'soa_ttl', 'soa_serial', 'soa_refresh', 'soa_retry', 'soa_expire', 'soa_minimum'] THEN
    RAISE invalid_parameter_value USING MESSAGE = 'The SOA and NS of a secondary zone are read-only';
  END IF;
$sql$ || statement);
END
$$;
