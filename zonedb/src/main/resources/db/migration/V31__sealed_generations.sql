-- While an import job loads the generation: all names below this key are stored, so a builder may
-- compile them. Null until the job knows that it needs an image. See journal/import-pipeline.md.
ALTER TABLE detached_generations ADD COLUMN sealed_key bytea;
