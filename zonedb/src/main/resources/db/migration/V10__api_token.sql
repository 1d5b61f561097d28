-- Shard 0's value authenticates the writes that API nodes forward to each other. The cluster token
-- would not do, because edge nodes hold it and must not be able to change zones.
ALTER TABLE shard_identity
  ADD COLUMN api_token text NOT NULL DEFAULT gen_random_uuid()::text || gen_random_uuid()::text;
