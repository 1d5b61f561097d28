# A migration that waited for a lock blocked the shard

Found by an independent test (model-run). Writes queued behind its `ALTER TABLE` for as long as a product's transaction or a `pg_dump` lasted.

The session had no `lock_timeout`. It now has 1.2 s, which outlasts the 1 s after which an autovacuum yields, and waits 3 s between attempts. Writes can thus still wait 1.2 s at a time.

`ZoneDatabaseTest.letsWritersPassWhileAMigrationWaitsForALock` failed before the fix.
