-- The deployment's default of a setting, if it has one. API nodes write it.
ALTER TABLE setting_formats ADD COLUMN default_value jsonb;

-- Does what API nodes do to a patch: null selects the deployment's default, and an email address
-- in soa_rname becomes a mailbox name.
CREATE FUNCTION normalize_settings_patch(patch jsonb) RETURNS jsonb LANGUAGE sql STABLE AS $$
  SELECT coalesce(jsonb_object_agg(entry.key, CASE
    WHEN entry.value = 'null' THEN coalesce(known.default_value, entry.value)
    WHEN entry.key = 'soa_rname' AND jsonb_typeof(entry.value) = 'string' AND address IS NOT NULL
      THEN to_jsonb(replace(address[1], '.', '\.') || '.' || address[2])
    ELSE entry.value END), '{}')
  FROM jsonb_each(patch) AS entry
  LEFT JOIN setting_formats AS known ON known.name = entry.key,
  regexp_match(entry.value #>> '{}', '^([^@\\]+)@([^@]+)$') AS address
$$;

DO $$
DECLARE
  definition text := pg_get_functiondef('update_zone_settings'::regproc);
  validation text := 'SELECT entry.key, entry.value, known.format INTO invalid';
BEGIN
  IF strpos(definition, validation) = 0 THEN
    RAISE 'update_zone_settings has been changed: it does not contain "%"', validation;
  END IF;
  EXECUTE replace(definition, validation, E'patch := normalize_settings_patch(patch);\n  ' || validation);
END
$$;
