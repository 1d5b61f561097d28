# Revoked credentials returned with a restore after Kafka was emptied

Known from the design, and shown by an independent test (model-run): after "Lost edge log" and a restore, a revoked token got 200.

## Cause

The Kafka topic was the only record of a revocation.

## Fix

The statement that deletes a credential also inserts its key into `revocations` on shard 0. `RevocationReconciler` copies missing keys in both directions.

A restore must also know whether those records are complete. Each new database adds a random origin key. It is copied only after or with all other keys, and a backup lists it, but a
restore never copies it. If the deployment has one of the backup's origin keys, its record descends from the one that the backup saw. Otherwise the restore keeps only the credentials
that are valid at that moment, unless it is given `--trust-credentials`.

Comparing `deployment_id` was rejected: it survives on other shards when both records are lost.

The origin key exposed an older fault. After reading a topic that was not empty, a node asked for the end offset again, behind a fetch that waits for 5 s, and answered 503 to account
tokens meanwhile. It now asks again only after an empty poll.

## Tests and cost

`DataLossRecoveryTest.keepsARevocationThroughTheLossOfKafkaAndThenOfTheDatabase` failed before the fix. `BackupCommandsTest` covers a new deployment.

A restore into a new deployment brings no tokens or keys by default. Backups of the previous release have no origin key, so the same holds for them after the loss of shard 0.
