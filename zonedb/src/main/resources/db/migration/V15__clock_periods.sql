-- The periods in which this shard's wall clock was seen to run without a step. API nodes extend the
-- last one every few seconds, so a time without any API node counts as a step too.
CREATE TABLE clock_periods (
  number bigint PRIMARY KEY,
  started_at timestamptz NOT NULL,
  ended_at timestamptz NOT NULL
) WITH (vacuum_truncate = false);
INSERT INTO clock_periods VALUES (0, now(), now());

-- Returns now() less the forward steps within the last retention_ms of steady time. A row is never
-- younger than its age by this clock, unless it is older than retention_ms.
CREATE FUNCTION read_expiry_clock(retention_ms bigint) RETURNS timestamptz LANGUAGE plpgsql AS $$
DECLARE
  latest clock_periods;
BEGIN
  SELECT * INTO latest FROM clock_periods ORDER BY number DESC LIMIT 1;
  IF abs(extract(epoch FROM now() - latest.ended_at)) > 30 THEN
    INSERT INTO clock_periods VALUES (latest.number + 1, now(), now()) ON CONFLICT DO NOTHING;
    DELETE FROM clock_periods WHERE number < latest.number - 1000;
  ELSIF now() > latest.ended_at + interval '5 seconds' THEN
    UPDATE clock_periods SET ended_at = greatest(ended_at, now()) WHERE number = (
      SELECT number FROM clock_periods WHERE number = latest.number FOR UPDATE SKIP LOCKED);
  END IF;
  RETURN now() - interval '1 second' * (
    SELECT coalesce(sum(step), 0) FROM (
      SELECT extract(epoch FROM started_at - lead(ended_at) OVER newest_first) AS step,
        extract(epoch FROM sum(ended_at - started_at) OVER newest_first) AS steady_time
      FROM clock_periods WINDOW newest_first AS (ORDER BY number DESC)) AS periods
    WHERE step > 0 AND steady_time * 1000 < retention_ms);
END
$$;
