-- One row. Nodes refuse a database whose row does not match their configuration.
CREATE TABLE shard_identity (
  is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
  format_version int NOT NULL,
  deployment_id uuid NOT NULL,
  shard_index int NOT NULL,
  shard_count int NOT NULL
);

-- The unit of order: every write locks this row and increments its version. Never deleted.
CREATE TABLE domains (
  name text COLLATE "C" PRIMARY KEY,
  partition smallint NOT NULL,
  version bigint NOT NULL DEFAULT 0,
  history_token bigint NOT NULL DEFAULT 0,
  accepted_token bigint NOT NULL DEFAULT 0
) WITH (fillfactor = 85);

-- A deleted zone stays as a tombstone, so that its changes and builds can still be queried.
CREATE TABLE zones (
  id bigint PRIMARY KEY,
  domain text COLLATE "C" NOT NULL,
  account text COLLATE "C" NOT NULL,
  status text NOT NULL CHECK (status IN ('pending', 'active', 'suspended', 'moved')),
  settings jsonb NOT NULL DEFAULT '{}',
  -- The live generation of rrsets. A zone's first generation equals its id.
  generation bigint NOT NULL,
  -- The size of the live generation when it was imported; an estimate for progress reports.
  imported_rrset_count bigint NOT NULL DEFAULT 0,
  -- The domain version of the zone's last change.
  version bigint NOT NULL,
  deleted boolean NOT NULL DEFAULT false,
  -- Deferred, because one statement moves the previous owner and activates the next.
  CONSTRAINT zones_one_owner EXCLUDE USING btree (domain WITH =)
    WHERE (NOT deleted AND status IN ('active', 'suspended')) DEFERRABLE
) WITH (fillfactor = 85);
CREATE INDEX zones_by_domain ON zones (domain, account) WHERE NOT deleted;
-- Only a query with a condition on account implies IS NOT NULL. Without it, a lookup by domain that
-- is planned while the table is empty scans this whole index.
CREATE INDEX zones_by_account ON zones (account, id) WHERE NOT deleted AND account IS NOT NULL;

-- Milliseconds since 2027-01-01, a 14-bit counter and the 8-bit partition. The time keeps a
-- database that was restored from a backup from reusing an id. The mask keeps ids positive.
CREATE SEQUENCE zone_id_counter;
CREATE FUNCTION generate_zone_id(partition_index int) RETURNS bigint LANGUAGE sql AS $$
  SELECT ((((extract(epoch FROM clock_timestamp()) * 1000)::bigint - 1798761600000)
    & ((1::bigint << 41) - 1)) << 22)
    | ((nextval('zone_id_counter') & 16383) << 8) | partition_index
$$;

-- name_key is NameKey.bytes and rdata is RRset.encodedRdata.
CREATE TABLE rrsets (
  generation bigint NOT NULL,
  type int NOT NULL,
  ttl int NOT NULL,
  name_key bytea NOT NULL,
  rdata bytea NOT NULL,
  PRIMARY KEY (generation, name_key, type)
);
-- A probe must repeat an index's predicate literally, and sort by length(name_key). The primary key
-- cannot give that order, so no statistics make the planner scan a whole generation instead.
CREATE INDEX rrsets_wildcards ON rrsets (generation, length(name_key))
  WHERE position('\x002a00'::bytea IN '\x00'::bytea || name_key) > 0;
CREATE INDEX rrsets_delegations ON rrsets (generation, length(name_key)) WHERE type = 2;
CREATE INDEX rrsets_dnames ON rrsets (generation, length(name_key)) WHERE type = 39;

-- A large import is a packed generation, whose id is negative. Its names start in this table, about
-- 70 in a row (Segment), and the first write to a name moves that name to rrsets (SegmentStore).
-- Truncation by vacuum would take an exclusive lock, which stalls edits and standbys.
CREATE TABLE name_segments (
  generation bigint NOT NULL CHECK (generation < 0),
  rrset_count int NOT NULL,
  has_wildcard boolean NOT NULL,
  has_delegation boolean NOT NULL,
  has_dname boolean NOT NULL,
  last_key bytea NOT NULL,
  names bytea NOT NULL,
  PRIMARY KEY (generation, last_key)
) WITH (vacuum_truncate = false, autovacuum_vacuum_scale_factor = 0.05);
CREATE INDEX name_segments_wildcards ON name_segments (generation, length(last_key))
  WHERE has_wildcard;
CREATE INDEX name_segments_delegations ON name_segments (generation, length(last_key))
  WHERE has_delegation;
CREATE INDEX name_segments_dnames ON name_segments (generation, length(last_key)) WHERE has_dname;

-- Generations that are not live. Only an 'importing' one can become live, which deletes its row.
-- The rrsets of a 'retired' one are deleted in the background.
CREATE SEQUENCE generation_ids;
CREATE TABLE detached_generations (
  generation bigint PRIMARY KEY DEFAULT nextval('generation_ids'),
  zone_id bigint NOT NULL,
  state text NOT NULL CHECK (state IN ('importing', 'retired')),
  updated_at timestamptz NOT NULL DEFAULT now()
);

-- What each version changed. Also the outbox, which is read in order of transaction_id.
CREATE TABLE changes (
  version bigint NOT NULL,
  history_token bigint NOT NULL,
  previous_token bigint NOT NULL,
  zone_id bigint NOT NULL,
  transaction_id xid8 NOT NULL DEFAULT pg_current_xact_id(),
  created_at timestamptz NOT NULL DEFAULT now(),
  domain text COLLATE "C" NOT NULL,
  kind text NOT NULL,
  name_keys bytea[] NOT NULL DEFAULT '{}',
  types int[] NOT NULL DEFAULT '{}',
  setting_names text[] NOT NULL DEFAULT '{}',
  PRIMARY KEY (domain, version)
);
CREATE INDEX changes_by_transaction ON changes (transaction_id);
