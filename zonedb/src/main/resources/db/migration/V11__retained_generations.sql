-- The cleaner of format 1 deletes every generation that is 'retired' or was last updated a minute
-- ago. It runs until the last API node of that format is upgraded.
LOCK TABLE detached_generations;

-- When this database was upgraded from format 1, whose last migration is 4. Null if it never was.
CREATE FUNCTION find_format_upgrade_time() RETURNS timestamptz LANGUAGE sql STABLE AS $$
  SELECT upgrade.installed_on::timestamptz
  FROM flyway_schema_history AS upgrade, flyway_schema_history AS previous
  WHERE upgrade.version = '5' AND previous.version = '4'
    AND upgrade.installed_on > previous.installed_on + interval '3 seconds'
$$;

CREATE FUNCTION count_rrsets(counted bigint) RETURNS bigint LANGUAGE sql STABLE AS $$
  SELECT (SELECT count(*) FROM rrsets WHERE generation = counted)
    + (SELECT coalesce(sum(rrset_count), 0) FROM name_segments WHERE generation = counted)
$$;

-- That cleaner locks a point before it deletes rows of it, which leaves its transaction id in xmax.
UPDATE detached_generations SET replaced_at = NULL
WHERE CASE WHEN replaced_at IS NOT NULL AND state = 'retired' AND xmax::text <> '0'
    AND (SELECT find_format_upgrade_time()) IS NOT NULL
  THEN rrset_count = 0 OR count_rrsets(generation) <> rrset_count END;

ALTER TABLE detached_generations
  DROP CONSTRAINT detached_generations_state_check,
  ADD CHECK (state IN ('importing', 'retained', 'retired'));

-- Keeps a rollback point outside both conditions of that cleaner, whichever program writes the row.
CREATE FUNCTION set_retention_state() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF NEW.replaced_at IS NULL THEN
    NEW.state := replace(NEW.state, 'retained', 'retired');
    NEW.updated_at := now();
  ELSE
    NEW.state := replace(NEW.state, 'retired', 'retained');
    NEW.updated_at := 'infinity';
  END IF;
  RETURN NEW;
END
$$;

CREATE TRIGGER retention_state BEFORE INSERT OR UPDATE ON detached_generations FOR EACH ROW
  WHEN (NEW.replaced_at IS NOT NULL OR NEW.updated_at = 'infinity')
  EXECUTE FUNCTION set_retention_state();

UPDATE detached_generations SET state = state WHERE replaced_at IS NOT NULL;
