-- A separate migration, because this scan must not hold the table lock of the previous one. The deltas
-- in its snapshot are those of the writes since then, which the zones already include.
INSERT INTO account_usage
SELECT account, partition, sum(zone_count), sum(record_count), sum(uncounted_zone_count)
FROM (
  SELECT account, id & 255, 1, record_count, (recount_token <> 0)::int FROM zones WHERE NOT deleted
  UNION ALL
  SELECT account, partition, -zone_count, -record_count, -uncounted_zone_count FROM usage_deltas
) AS parts(account, partition, zone_count, record_count, uncounted_zone_count)
GROUP BY account, partition;
