-- For a TSIG key, the id of the key under which secret is encrypted. It is null in a plain-text row
-- of an earlier release or of its backup, which API nodes encrypt.
ALTER TABLE credentials ADD COLUMN encryption_key_id text COLLATE "C";
CREATE INDEX credentials_by_encryption_key ON credentials (encryption_key_id) WHERE kind = 'TSIG_KEY';
