-- A TSIG key that another party has chosen. Its id stays generated, because a revoked id is final and
-- a rotated key keeps its name. A null key_name means the id.
ALTER TABLE credentials
  ADD COLUMN key_name text COLLATE "C",
  ADD COLUMN algorithm text NOT NULL DEFAULT 'hmac-sha256';
CREATE UNIQUE INDEX credentials_by_key_name ON credentials (coalesce(key_name, id COLLATE "C"))
  WHERE kind = 'TSIG_KEY';
