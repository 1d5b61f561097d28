# A frozen backup kept moves and migrations from finishing

Left open by the fix of [backup-2](bug-backup-2-stalled-command-holds-locks.md). Its session and its `pg_dump` hold shared locks, and have no transaction id.

## Fix

The command sends a heartbeat whenever the dump file has grown, and names `pg_dump` after its session. A move or migration that waits ends both after a minute without one, and API nodes
after an hour. Writers never do, so a paused backup that is in nobody's way can continue. The command itself gives up after 15 minutes without growth, and releases each shard when its dump is done.

A backup whose `pg_dump` was paused right after its start exited with 2. The likely cause is `connect_timeout`, so a dump that fails before it has written anything is now started once more.

## Tests

`BlockedCommandsTest.endsAFrozenBackupOnlyAfterItsStallTimeout` timed out before the fix. `sendsHeartbeatsWhileTheDumpGrows` and `repeatsADumpWhoseLoginFailed` were not run without it,
and the 15 minutes have no test.
