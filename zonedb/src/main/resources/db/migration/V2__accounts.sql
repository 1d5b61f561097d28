-- These tables have rows on shard 0 only.
CREATE TABLE accounts (
  name text COLLATE "C" PRIMARY KEY,
  created_at timestamptz NOT NULL DEFAULT now()
);

-- Revocation deletes the row. For a token, secret is its SHA-256 hash. For a TSIG key it is the
-- key itself, because HMAC verification needs it.
CREATE TABLE credentials (
  id text COLLATE "C" PRIMARY KEY,
  account text COLLATE "C" NOT NULL REFERENCES accounts,
  kind text NOT NULL CHECK (kind IN ('TOKEN', 'TSIG_KEY')),
  secret bytea NOT NULL UNIQUE,
  description text NOT NULL,
  created_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX credentials_by_account ON credentials (account, kind, id);
