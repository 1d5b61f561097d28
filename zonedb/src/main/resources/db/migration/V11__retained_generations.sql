-- The cleaner of format 1 deletes every generation that is 'retired' or was last updated a minute
-- ago. It runs until the last API node of that format is upgraded.
LOCK TABLE detached_generations;

-- That cleaner locks a point before it deletes rows of it, which leaves its transaction id in xmax.
-- Migration 11.1 explains the setting and the null domain.
UPDATE detached_generations AS point SET domain = NULL
WHERE CASE WHEN replaced_at IS NOT NULL AND state = 'retired' AND xmax::text <> '0'
    AND current_setting('sablewire.format_upgrade_time', true)::bigint > 0
  THEN rrset_count = 0 OR rrset_count <> (SELECT count(*) FROM rrsets WHERE generation = point.generation)
    + (SELECT coalesce(sum(rrset_count), 0) FROM name_segments WHERE generation = point.generation) END;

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
