-- See journal/account-usage.md.
--
-- record_count is the number of records of the live generation. It is exact if recount_token is 0.
-- Otherwise it is wrong by an amount that is constant while the token is, until RecordCounter
-- corrects it. Rows from earlier releases and their backups get such a token by default.
CREATE FUNCTION generate_recount_token() RETURNS bigint LANGUAGE sql
RETURN (random() * 1e15)::bigint + 2;

ALTER TABLE zones
  ADD COLUMN record_count bigint NOT NULL DEFAULT 0,
  ADD COLUMN recount_token bigint NOT NULL DEFAULT 1;
ALTER TABLE zones ALTER COLUMN recount_token SET DEFAULT generate_recount_token();

-- The exact number of records of an import or a rollback point, or null if it is unknown.
ALTER TABLE detached_generations ADD COLUMN record_count bigint;

-- The tables below are derived from this shard's zones, so a move or a restore copies none of them.
-- Together, account_usage, usage_deltas and usage_edits sum the zones that are not deleted.
CREATE TABLE account_usage (
  account text COLLATE "C" NOT NULL,
  partition smallint NOT NULL,
  zone_count bigint NOT NULL,
  record_count bigint NOT NULL,
  uncounted_zone_count bigint NOT NULL,
  PRIMARY KEY (account, partition)
) WITH (fillfactor = 70);

-- Filled by triggers. Writers only insert, so they never wait for each other.
-- UsageStore folds the rows into account_usage.
CREATE TABLE usage_deltas (
  LIKE account_usage,
  transaction_id xid8 NOT NULL DEFAULT pg_current_xact_id()
) WITH (vacuum_truncate = false);
CREATE INDEX usage_deltas_by_account ON usage_deltas (account, transaction_id);
CREATE INDEX usage_deltas_by_transaction ON usage_deltas (transaction_id) WHERE partition >= 0;

-- What a group commit's edits added to record_count. One row of arrays costs an edit far less than a
-- trigger and a row of its own. It is not compressed, and is folded like usage_deltas.
CREATE TABLE usage_edits (
  accounts text[] COLLATE "C" NOT NULL,
  partitions int[] NOT NULL,
  record_counts bigint[] NOT NULL,
  transaction_id xid8 PRIMARY KEY DEFAULT pg_current_xact_id()
) WITH (vacuum_truncate = false, toast_tuple_target = 8160);
ALTER TABLE usage_edits ALTER accounts SET STORAGE EXTERNAL, ALTER partitions SET STORAGE EXTERNAL,
  ALTER record_counts SET STORAGE EXTERNAL;

-- The rows of all earlier transactions are folded. Scans start here, and so skip the dead rows that
-- a long snapshot retains.
CREATE TABLE usage_cursor (
  is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
  transaction_id xid8 NOT NULL
) WITH (vacuum_truncate = false);
INSERT INTO usage_cursor (transaction_id) VALUES ('0');

-- Each live zone with a recount_token is in one of these ranges of zone ids.
CREATE TABLE uncounted_ranges (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  first_zone_id bigint NOT NULL,
  last_zone_id bigint NOT NULL
) WITH (vacuum_truncate = false);
INSERT INTO uncounted_ranges (first_zone_id, last_zone_id)
SELECT min(id), max(id) FROM zones HAVING min(id) IS NOT NULL;

CREATE FUNCTION record_zone_rows() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  sign int := CASE TG_OP WHEN 'INSERT' THEN 1 ELSE -1 END;
BEGIN
  INSERT INTO usage_deltas
  SELECT account, id & 255, sign * count(*), sign * sum(record_count),
    sign * count(*) FILTER (WHERE recount_token <> 0)
  FROM zone_rows WHERE NOT deleted GROUP BY 1, 2;
  IF TG_OP = 'INSERT' THEN
    INSERT INTO uncounted_ranges (first_zone_id, last_zone_id)
    SELECT min(id), max(id) FROM zone_rows WHERE NOT deleted AND recount_token <> 0 HAVING count(*) > 0;
  END IF;
  RETURN NULL;
END
$$;

CREATE TRIGGER usage_insert AFTER INSERT ON zones REFERENCING NEW TABLE AS zone_rows
  EXECUTE FUNCTION record_zone_rows();
CREATE TRIGGER usage_delete AFTER DELETE ON zones REFERENCING OLD TABLE AS zone_rows
  EXECUTE FUNCTION record_zone_rows();

CREATE FUNCTION record_zone_update() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF (OLD.account, OLD.deleted, OLD.recount_token = 0) = (NEW.account, NEW.deleted, NEW.recount_token = 0) THEN
    IF NOT NEW.deleted THEN
      INSERT INTO usage_deltas VALUES (NEW.account, NEW.id & 255, 0, NEW.record_count - OLD.record_count, 0);
    END IF;
    RETURN NULL;
  END IF;
  INSERT INTO usage_deltas
  SELECT OLD.account, OLD.id & 255, -1, -OLD.record_count, -(OLD.recount_token <> 0)::int WHERE NOT OLD.deleted
  UNION ALL
  SELECT NEW.account, NEW.id & 255, 1, NEW.record_count, (NEW.recount_token <> 0)::int WHERE NOT NEW.deleted;
  IF NOT NEW.deleted AND NEW.recount_token <> 0 THEN
    INSERT INTO uncounted_ranges (first_zone_id, last_zone_id) VALUES (NEW.id, NEW.id);
  END IF;
  RETURN NULL;
END
$$;

-- A statement that sets record_count and none of these columns must write usage_edits itself.
CREATE TRIGGER usage_update AFTER UPDATE OF account, deleted, recount_token ON zones FOR EACH ROW
  WHEN (OLD.record_count <> NEW.record_count OR OLD.recount_token <> NEW.recount_token
    OR OLD.deleted <> NEW.deleted OR OLD.account <> NEW.account)
  EXECUTE FUNCTION record_zone_update();

-- During a rolling upgrade, API nodes of earlier releases write records without counting them.
CREATE FUNCTION invalidate_record_count() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  UPDATE zones SET recount_token = generate_recount_token() WHERE id = NEW.id;
  RETURN NULL;
END
$$;

CREATE TRIGGER usage_write_of_earlier_release AFTER UPDATE OF version ON zones FOR EACH ROW
  WHEN (current_setting('sablewire.counts_records', true) IS NULL
    AND current_setting('application_name') = 'sablewire-write')
  EXECUTE FUNCTION invalidate_record_count();
