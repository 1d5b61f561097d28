-- Limits of a token. An empty zone_ids allows every zone of the account.
ALTER TABLE credentials
  ADD COLUMN read_only boolean NOT NULL DEFAULT false,
  ADD COLUMN zone_ids bigint[] NOT NULL DEFAULT '{}',
  ADD COLUMN expires_at timestamptz;
