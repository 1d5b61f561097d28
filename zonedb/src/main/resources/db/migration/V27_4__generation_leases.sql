-- The generations that exports and AXFRs are reading. GenerationCleaner deletes no record of one
-- that has a row here, and deletes the expired rows. A move or a restore does not copy this table.
CREATE TABLE generation_leases (
  id uuid PRIMARY KEY,
  generation bigint NOT NULL,
  renewed_at timestamptz NOT NULL DEFAULT now()
) WITH (vacuum_truncate = false);
CREATE INDEX generation_leases_by_generation ON generation_leases (generation);
