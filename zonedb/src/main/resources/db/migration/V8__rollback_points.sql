-- A generation that an import or a zone deletion replaced is a rollback point while replaced_at is
-- set, and is not deleted whatever its state. A rollback marks it 'importing' and makes it live.
ALTER TABLE detached_generations
  ADD COLUMN replaced_at timestamptz,
  ADD COLUMN replaced_version bigint,
  ADD COLUMN domain text COLLATE "C",
  ADD COLUMN rrset_count bigint,
  -- The patch that undoes the import's changes to the settings.
  ADD COLUMN undo_settings jsonb;
CREATE INDEX detached_generations_by_domain ON detached_generations (domain, replaced_version)
  WHERE replaced_at IS NOT NULL AND domain IS NOT NULL;
CREATE INDEX detached_generations_by_age ON detached_generations (replaced_at)
  WHERE replaced_at IS NOT NULL;
CREATE INDEX detached_generations_unretained ON detached_generations (generation)
  WHERE replaced_at IS NULL;
