-- The version numbers that a restore or the acceptance of a fork has discarded or skipped.
ALTER TABLE domains ADD COLUMN undone_versions int8multirange NOT NULL DEFAULT '{}';
