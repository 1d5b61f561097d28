-- On shard 0, a second copy of the keys of the Kafka topic sablewire.revocations: ACCOUNT/KIND/ID of
-- each revoked credential. API nodes keep the two equal.
CREATE TABLE revocations (key text COLLATE "C" PRIMARY KEY) WITH (vacuum_truncate = false);

-- An origin key is copied only with all other keys. Whoever finds a backup's origin key therefore
-- also has the revocations that followed the backup.
INSERT INTO revocations VALUES ('/origin/' || gen_random_uuid());
