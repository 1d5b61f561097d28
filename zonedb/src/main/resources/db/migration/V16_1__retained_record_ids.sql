-- The row belongs to no rollback point with replaced_version <= written_version. It is 0 for an id
-- that a list assigned, because the record may be older than its id.
ALTER TABLE record_ids ADD COLUMN written_version bigint NOT NULL DEFAULT 0;

-- The rows of record_ids that a rollback point had, and that have changed since.
CREATE TABLE retained_record_ids (
  generation bigint NOT NULL,
  type int NOT NULL,
  name_key bytea NOT NULL,
  rdata_hash bytea NOT NULL,
  id text COLLATE "C" NOT NULL,
  attributes text NOT NULL,
  PRIMARY KEY (generation, name_key, type, rdata_hash)
) WITH (vacuum_truncate = false, toast.vacuum_truncate = false);
