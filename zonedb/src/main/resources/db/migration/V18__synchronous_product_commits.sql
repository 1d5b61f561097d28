-- A product's transaction can lower synchronous_commit after update_zone_settings has raised it.
-- A deferred trigger runs after its last statement.
CREATE FUNCTION force_synchronous_commit() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('sablewire.run_id', true) <> '' THEN
    PERFORM set_config('synchronous_commit', 'remote_apply', true);
  ELSIF current_setting('synchronous_commit') NOT IN ('on', 'remote_apply') THEN
    PERFORM set_config('synchronous_commit', 'on', true);
  END IF;
  RETURN NULL;
END
$$;

-- The nodes' sessions set the level themselves, and their bulk copies must queue no event per row.
CREATE CONSTRAINT TRIGGER force_synchronous_commit AFTER INSERT ON changes
DEFERRABLE INITIALLY DEFERRED FOR EACH ROW
WHEN (NEW.kind = 'update_settings'
  AND NOT starts_with(current_setting('application_name'), 'sablewire-'))
EXECUTE FUNCTION force_synchronous_commit();
