-- Ids and attributes for record-level APIs, for the records that such an API has written or listed.
-- Writers hold the domain lock. The index on id is not unique, so no row can fail a group commit.
CREATE TABLE record_ids (
  zone_id bigint NOT NULL,
  type int NOT NULL,
  name_key bytea NOT NULL,
  rdata_hash bytea NOT NULL,
  id text COLLATE "C" NOT NULL,
  attributes text NOT NULL,
  PRIMARY KEY (zone_id, name_key, type, rdata_hash)
);
CREATE INDEX record_ids_by_id ON record_ids (id);
