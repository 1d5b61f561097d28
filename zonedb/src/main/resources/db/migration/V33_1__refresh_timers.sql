-- When all primaries must be asked, even if one of them keeps sending NOTIFY.
ALTER TABLE zone_refreshes ADD poll_at timestamptz;

CREATE INDEX deferred_zone_refreshes ON zone_refreshes (account, due_at)
  WHERE deferral_count > 0 AND lease_id = 0;

-- A confirmed serial does not change the zone's version, so a node that lost its lease just before
-- its write can expire a current zone. The refresh that this requests undoes that.
CREATE FUNCTION refresh_expired_zone() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  UPDATE zone_refreshes
  SET notified_mask = -1, due_at = CASE WHEN lease_id = 0 THEN least(due_at, now()) ELSE due_at END
  WHERE zone_id = NEW.id;
  RETURN NULL;
END
$$;
CREATE TRIGGER refresh_expired_secondary AFTER UPDATE OF settings ON zones FOR EACH ROW
  WHEN (NEW.settings ? 'transfer_expired' AND NOT OLD.settings ? 'transfer_expired')
  EXECUTE FUNCTION refresh_expired_zone();
