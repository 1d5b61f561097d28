-- A move reads a change's partition from its zone id, which was 0 if the domain had no zone.
UPDATE changes SET zone_id = partition FROM domains
WHERE name = domain AND accepted_token <> 0 AND zone_id = 0 AND partition <> 0;
