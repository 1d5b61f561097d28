-- A write stores its actor and its values (HistoryCodec) in its row of changes, which costs it no
-- further row or index entry. Before that row expires, archive_changes copies it into a block.
ALTER TABLE changes ADD COLUMN details bytea;

-- API nodes set it to --history-retention.
ALTER TABLE shard_identity ADD COLUMN history_retention_seconds bigint NOT NULL DEFAULT 604800;

-- The time partitions are a ring of 8 tables, each for a sixth of the retention, which expire by
-- TRUNCATE. Their names are fixed, so moves and backups treat them like other tables.
--
-- A block has consecutive versions of one zone, each as encode_history_entry returns it.
DO $$
BEGIN
  FOR slot IN 0..7 LOOP
    EXECUTE format($sql$
      CREATE TABLE history_blocks_%s (
        first_version bigint NOT NULL,
        last_version bigint NOT NULL,
        zone_id bigint NOT NULL,
        started_at timestamptz NOT NULL,
        ended_at timestamptz NOT NULL,
        domain text COLLATE "C" NOT NULL,
        entries bytea NOT NULL,
        PRIMARY KEY (domain, last_version)
      ) WITH (vacuum_truncate = false, toast.vacuum_truncate = false)$sql$, slot);
  END LOOP;
  EXECUTE 'CREATE VIEW history_blocks AS ' || (
    SELECT string_agg(format('SELECT %s AS slot, * FROM history_blocks_%1$s', slot), ' UNION ALL ')
    FROM generate_series(0, 7) AS slot);
  -- The default, pglz, takes several times as long, and a write compresses under its domain's lock.
  BEGIN
    ALTER TABLE changes ALTER COLUMN details SET COMPRESSION lz4;
  EXCEPTION WHEN feature_not_supported THEN
  END;
END
$$;

CREATE FUNCTION get_history_slot(created_at timestamptz, retention_seconds bigint) RETURNS int
LANGUAGE sql STABLE
RETURN (floor(date_part('epoch', created_at) * 6 / retention_seconds)::bigint & 7)::int;

-- The change of a restore or of an older program has no details, and gets a zero byte and its kind.
CREATE FUNCTION get_history_details(details bytea, kind text, previous_token bigint) RETURNS bytea
LANGUAGE sql STABLE
RETURN coalesce(details, '\x00'::bytea || convert_to(
  CASE WHEN kind = 'rebuild' AND previous_token = 0 THEN 'restore' ELSE kind END, 'UTF8'));

-- The milliseconds after the block's started_at (4 bytes), the length of details (1 byte, or 255 and
-- 4 bytes), and details. The milliseconds are inverted if details omit the previous entry's header.
CREATE FUNCTION encode_history_entry(offset_ms int, details bytea) RETURNS bytea LANGUAGE sql IMMUTABLE
RETURN int4send(offset_ms) || CASE WHEN octet_length(details) < 255
  THEN set_byte('\x00', 0, octet_length(details))
  ELSE '\xff'::bytea || int4send(octet_length(details)) END || details;

-- Returns the statement that stores the rows of the query change_rows as blocks of about 32 KiB.
-- table_prefix selects a restore's copies of the tables. The statement ends with an empty select list.
CREATE FUNCTION format_block_insert(table_prefix text, change_rows text) RETURNS text
LANGUAGE sql IMMUTABLE AS $function$
  SELECT format($$
    WITH entries AS (
      SELECT domain, zone_id, version, date_trunc('milliseconds', created_at) AS created_at,
        get_history_details(details, kind, previous_token) AS details,
        get_history_slot(created_at, history_retention_seconds) AS slot,
        floor(date_part('epoch', created_at) / 86400) AS day
      FROM (%s) AS change, (SELECT history_retention_seconds FROM shard_identity LIMIT 1) AS shard),
    numbered AS (
      SELECT *, substring(details FOR 2 + get_byte(details, 1)) AS header,
        version - row_number() OVER run AS run_id,
        sum(octet_length(details)) OVER run / 32768 AS chunk_index,
        min(created_at) OVER (run ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) AS started_at
      FROM entries WINDOW run AS (PARTITION BY domain, zone_id, slot, day ORDER BY version)),
    compared AS (
      SELECT *, (date_part('epoch', created_at - started_at) * 1000)::int AS offset_ms,
        (header, run_id, chunk_index) = (lag(header) OVER run, lag(run_id) OVER run, lag(chunk_index) OVER run)
          AS repeats_header
      FROM numbered WINDOW run AS (PARTITION BY domain, zone_id, slot, day ORDER BY version)),
    blocks AS MATERIALIZED (
      SELECT slot, min(version) AS first_version, max(version) AS last_version, zone_id, started_at,
        max(created_at) AS ended_at, domain,
        string_agg(CASE WHEN repeats_header
          THEN encode_history_entry(~offset_ms, substring(details FROM octet_length(header) + 1))
          ELSE encode_history_entry(offset_ms, details) END, '' ORDER BY version) AS entries
      FROM compared GROUP BY domain, zone_id, slot, started_at, run_id, chunk_index),
    %s SELECT$$,
    change_rows,
    string_agg(format($$slot%s AS (
      INSERT INTO %2$shistory_blocks_%1$s
      SELECT first_version, last_version, zone_id, started_at, ended_at, domain, entries
      FROM blocks WHERE slot = %1$s ON CONFLICT DO NOTHING)$$, slot, table_prefix), ', '))
  FROM generate_series(0, 7) AS slot
$function$;

-- Makes the blocks of each domain reach its version, which was created at its time. It also takes up
-- to 255 later changes, so that a block has many entries although changes expire one by one.
DO $do$
BEGIN
  EXECUTE format($sql$
    CREATE FUNCTION archive_changes(domains text[], versions bigint[], times timestamptz[])
    RETURNS boolean LANGUAGE plpgsql AS $$
    DECLARE
      retention_seconds bigint := (SELECT history_retention_seconds FROM shard_identity LIMIT 1);
      unused_result int;
    BEGIN
      -- Usually an earlier call has archived the version, which one index lookup shows.
      SELECT array_agg(name), array_agg(version) INTO domains, versions
      FROM (SELECT name, version, get_history_slot(created_at, retention_seconds) AS slot
        FROM unnest(domains, versions, times) AS given(name, version, created_at) OFFSET 0) AS due
      WHERE NOT EXISTS (SELECT FROM history_blocks
        WHERE slot = due.slot AND domain = due.name COLLATE "C" AND last_version >= due.version OFFSET 0);
      IF domains IS NOT NULL THEN
        -- Two API nodes may expire changes at once, and must not store overlapping blocks.
        PERFORM pg_advisory_xact_lock(hashtextextended('sablewire.archive_changes', 0));
        %s 0 INTO unused_result;
      END IF;
      RETURN true;
    END
    $$ $sql$, format_block_insert('', $sql$
      SELECT later.* FROM unnest(domains, versions) AS due(name, version),
        LATERAL (SELECT coalesce(max(last_version), 0) AS version FROM history_blocks
          WHERE domain = due.name COLLATE "C") AS archived,
        LATERAL (SELECT *, sum(octet_length(details)) OVER (ORDER BY changes.version) AS byte_count
          FROM changes WHERE domain = due.name COLLATE "C"
            AND changes.version > archived.version AND changes.version <= due.version + 255) AS later
      WHERE archived.version < due.version AND (later.version <= due.version OR byte_count < 262144)$sql$));
END
$do$;

-- Returns the blocks, and then the changes as blocks of one entry, that follow after_version. It ends
-- with the first block that reaches max_count entries or max_bytes.
CREATE FUNCTION read_history(domain_name text, after_version bigint, max_count int, max_bytes bigint)
RETURNS TABLE (first_version bigint, zone_id bigint, started_at timestamptz, entries bytea)
LANGUAGE plpgsql STABLE AS $$
DECLARE
  last_read_version bigint := after_version;
BEGIN
  FOR first_version, last_read_version, zone_id, started_at, entries IN
    SELECT block.first_version, last_version, block.zone_id, block.started_at, block.entries
    FROM history_blocks AS block
    WHERE domain = domain_name COLLATE "C" AND last_version > after_version
    ORDER BY last_version LIMIT max_count
  LOOP
    RETURN NEXT;
    max_count := max_count - (last_read_version - greatest(first_version - 1, after_version));
    max_bytes := max_bytes - octet_length(entries);
    after_version := last_read_version;
    IF max_count <= 0 OR max_bytes <= 0 THEN
      RETURN;
    END IF;
  END LOOP;
  RETURN QUERY
    SELECT version, later.zone_id, date_trunc('milliseconds', created_at),
      encode_history_entry(0, details)
    FROM (
      SELECT version, changes.zone_id, created_at,
        get_history_details(details, kind, previous_token) AS details,
        sum(octet_length(details)) OVER (ORDER BY version ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)
          AS earlier_bytes
      FROM changes WHERE domain = domain_name COLLATE "C" AND version > after_version
      ORDER BY version LIMIT max_count) AS later
    WHERE coalesce(earlier_bytes, 0) < max_bytes;
END
$$;

-- Encodes as HistoryCodec does: the kind update_settings, the interface sql, the role as the
-- credential, the client's address, the serial, no RRsets, and the settings that differ. Zones are
-- passed as JSON, because an argument of their row type would keep migrations from altering it.
CREATE FUNCTION encode_settings_details(old_zone jsonb, new_zone jsonb) RETURNS bytea
LANGUAGE sql STABLE AS $$
  SELECT set_byte(set_byte('\x03000500', 1, 2 + octet_length(role_name || address)), 3, 2 * octet_length(role_name))
    || role_name || address
    || substring(int8send(serial) FROM 5) || '\x01'::bytea
    || convert_to(jsonb_build_object(
      'serial_step', serial - (old_zone ->> 'version')::bigint - (old_zone ->> 'serial_offset')::bigint,
      'settings', (
        SELECT coalesce(jsonb_object_agg(key, jsonb_build_array(old_values -> key, new_values -> key)), '{}')
        FROM jsonb_object_keys(old_values || new_values) AS key
        WHERE old_values -> key IS DISTINCT FROM new_values -> key))::text, 'UTF8')
  FROM (SELECT convert_to(session_user::text, 'UTF8'),
    coalesce(substring(inet_send(inet_client_addr()) FROM 5), ''),
    (new_zone ->> 'version')::bigint + (new_zone ->> 'serial_offset')::bigint,
    old_zone -> 'settings', new_zone -> 'settings') AS given(role_name, address, serial, old_values, new_values)
$$;

DO $$
DECLARE
  definition text := pg_get_functiondef('update_zone_settings'::regproc);
  edit text[];
BEGIN
  FOREACH edit SLICE 1 IN ARRAY ARRAY[
    ['settings_bytes int;', E'settings_bytes int;\n  old_zone jsonb;'],
    [E'  UPDATE zones\n', E'  old_zone := (SELECT to_jsonb(zones) FROM zones WHERE id = zone_id);\n  UPDATE zones\n'],
    ['kind, setting_names', 'kind, details, setting_names'],
    [$sql$'update_settings', patched_names$sql$, $sql$'update_settings',
    encode_settings_details(old_zone, (SELECT to_jsonb(zones) FROM zones WHERE id = update_zone_settings.zone_id)),
    patched_names$sql$]]
  LOOP
    IF strpos(definition, edit[1]) = 0 THEN
      RAISE 'update_zone_settings has been changed: it does not contain "%"', edit[1];
    END IF;
    definition := replace(definition, edit[1], edit[2]);
  END LOOP;
  EXECUTE definition;
END
$$;
