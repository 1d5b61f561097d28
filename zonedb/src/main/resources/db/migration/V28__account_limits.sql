-- A null limit is none.
ALTER TABLE accounts
  ADD COLUMN suspended boolean NOT NULL DEFAULT false,
  ADD COLUMN max_zones bigint,
  ADD COLUMN max_records bigint,
  ADD COLUMN max_requests_per_second bigint;

-- Empty names or types allow all. A name is in presentation format.
ALTER TABLE credentials
  ADD COLUMN names text[] NOT NULL DEFAULT '{}',
  ADD COLUMN types int[] NOT NULL DEFAULT '{}',
  ADD COLUMN transfer_only boolean NOT NULL DEFAULT false;
