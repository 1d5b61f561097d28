-- The failover agent, which sets sablewire.run_id, keeps only commits that a standby has replayed.
DO $$
DECLARE
  definition text := pg_get_functiondef('update_zone_settings'::regproc);
  old_check text := $sql$IF current_setting('synchronous_commit') NOT IN$sql$;
BEGIN
  IF strpos(definition, old_check) = 0 THEN
    RAISE 'update_zone_settings has been changed: it does not contain "%"', old_check;
  END IF;
  EXECUTE replace(definition, old_check, $sql$IF current_setting('sablewire.run_id', true) <> '' THEN
    PERFORM set_config('synchronous_commit', 'remote_apply', true);
  ELS$sql$ || old_check);
END
$$;

-- Vacuum truncates under an exclusive lock. Its replay waits for the standby's readers, and every
-- later commit waits for that replay.
DO $$
DECLARE
  table_name regclass;
BEGIN
  FOR table_name IN
    SELECT oid FROM pg_class
    WHERE relnamespace = 'public'::regnamespace AND relkind = 'r' AND relname IN (
      'domains', 'zones', 'rrsets', 'name_segments', 'detached_generations', 'changes',
      'outbox_cursor', 'outbox_backlog', 'record_ids', 'accounts', 'credentials')
  LOOP
    EXECUTE format(
      'ALTER TABLE %s SET (vacuum_truncate = false, toast.vacuum_truncate = false)', table_name);
  END LOOP;
END
$$;
