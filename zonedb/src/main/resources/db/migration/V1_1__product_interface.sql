-- The known settings and their Setting.Format. API nodes fill this table when they start.
CREATE TABLE setting_formats (name text PRIMARY KEY, format text NOT NULL);

-- Accepts only what DnsName.parse accepts. Each escape counts as one byte.
CREATE FUNCTION is_valid_dns_name(value jsonb) RETURNS boolean LANGUAGE sql IMMUTABLE AS $$
  SELECT jsonb_typeof(value) = 'string' AND (plain = '.' OR (
    plain <> '@' AND plain ~ '^[!-~]+$' AND plain !~ '\\|^\.|\.\.|[^.]{64}'
    AND length(rtrim(plain, '.')) <= 253))
  FROM regexp_replace(
    (value #>> '{}') COLLATE "C", '\\([01][0-9][0-9]|2[0-4][0-9]|25[0-5]|[ -/:-~])', 'x', 'g') AS plain
$$;

-- Accepts only what Setting.normalize accepts. A null value_format means an unknown setting.
CREATE FUNCTION is_valid_setting(value_format text, value jsonb) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  CASE value_format
    WHEN 'seconds' THEN
      RETURN CASE WHEN value::text ~ '^[0-9]{1,10}$' THEN value::bigint <= 2147483647 ELSE false END;
    WHEN 'boolean' THEN
      RETURN jsonb_typeof(value) = 'boolean';
    WHEN 'name' THEN
      RETURN coalesce(is_valid_dns_name(value), false);
    WHEN 'name_list' THEN
      RETURN CASE WHEN jsonb_typeof(value) = 'array' THEN jsonb_array_length(value) BETWEEN 1 AND 32
        AND (SELECT bool_and(is_valid_setting('name', item)) FROM jsonb_array_elements(value) AS item)
        ELSE false END;
    WHEN 'text' THEN
      RETURN jsonb_typeof(value) = 'string' AND length(value #>> '{}') <= 1024;
    ELSE
      -- Also keeps the nesting depth and the digits of a number within the JSON parser's limits.
      RETURN length(value::text) <= 1000;
  END CASE;
END
$$;

-- Merges patch into a zone's settings and returns the change-log event. Null resets a setting.
CREATE FUNCTION update_zone_settings(zone_id bigint, patch jsonb) RETURNS jsonb
LANGUAGE plpgsql SECURITY DEFINER SET search_path = public, pg_temp AS $$
DECLARE
  locked domains;
  invalid record;
  patched_names text[];
  settings_bytes int;
  new_token bigint := hashtextextended(gen_random_uuid()::text, 0) | 1;
BEGIN
  IF jsonb_typeof(patch) IS DISTINCT FROM 'object' THEN
    RAISE invalid_parameter_value USING MESSAGE = 'patch must be a JSON object';
  END IF;
  patched_names := ARRAY(SELECT jsonb_object_keys(patch));
  IF cardinality(patched_names) > 100 THEN
    RAISE invalid_parameter_value USING MESSAGE = 'patch may have at most 100 settings';
  END IF;
  SELECT entry.key, entry.value, known.format INTO invalid
  FROM jsonb_each(patch) AS entry LEFT JOIN setting_formats AS known ON known.name = entry.key
  WHERE length(entry.key) > 100
    OR (entry.value <> 'null' AND NOT is_valid_setting(known.format, entry.value));
  IF FOUND THEN
    RAISE invalid_parameter_value USING MESSAGE = format(
      'Invalid setting %s=%s: expected %s', left(invalid.key, 100), left(invalid.value::text, 100),
      coalesce('the format ' || invalid.format,
        'at most 100 characters in the name and 1000 in the value'));
  END IF;

  -- Builders must never see a commit that a failover could lose.
  IF current_setting('synchronous_commit') NOT IN ('on', 'remote_apply') THEN
    PERFORM set_config('synchronous_commit', 'on', true);
  END IF;

  SELECT * INTO locked FROM domains
  WHERE name = (SELECT domain FROM zones WHERE id = zone_id) FOR NO KEY UPDATE;
  UPDATE zones
  SET settings = (settings || patch) - ARRAY(SELECT key FROM jsonb_each(patch) WHERE value = 'null'),
    version = locked.version + 1
  WHERE id = zone_id AND domain = locked.name AND NOT deleted
  RETURNING octet_length(settings::text) INTO settings_bytes;
  IF NOT FOUND THEN
    RAISE no_data_found USING MESSAGE = format('Zone %s does not exist on this shard', zone_id);
  ELSIF settings_bytes > 65536 THEN
    RAISE program_limit_exceeded USING MESSAGE = format(
      'The settings of zone %s would have %s bytes and the limit is 65536', zone_id, settings_bytes);
  END IF;
  UPDATE domains SET version = locked.version + 1, history_token = new_token WHERE name = locked.name;
  INSERT INTO changes (domain, version, history_token, previous_token, zone_id, kind, setting_names)
  VALUES (locked.name, locked.version + 1, new_token, locked.history_token,
    update_zone_settings.zone_id, 'update_settings', patched_names);
  RETURN jsonb_build_object(
    'format', 1, 'domain', locked.name, 'version', locked.version + 1,
    'history_token', new_token::text, 'previous_token', locked.history_token::text,
    'zone_id', zone_id::text, 'kind', 'update_settings', 'settings', patched_names);
END
$$;
REVOKE ALL ON FUNCTION update_zone_settings FROM PUBLIC;

-- A product's login role becomes a member of sablewire_product, which has no other privilege.
DO $$
BEGIN
  IF to_regrole('sablewire_product') IS NULL THEN
    CREATE ROLE sablewire_product NOLOGIN;
  END IF;
  GRANT EXECUTE ON FUNCTION update_zone_settings TO sablewire_product;
EXCEPTION WHEN insufficient_privilege THEN
  RAISE WARNING 'Cannot create the role sablewire_product: see docs/change-log.md';
END
$$;
