# An emptied shard was served while it was restored

Found by an independent test (model-run). During `restore --shard`, zones answered 404 and tokens 401, and zones that were created with 201 were then deleted.

## Cause

The restore committed the schema, identity and map before it loaded the backup, and nothing marked the shard as incomplete.

## Fix

`shard_identity.awaits_restore` is inserted with the identity and cleared by the transaction that restores the rows. The fence, `check_partition` and
the account queries raise the transient `55M01` while it is set. Backups and moves refuse such a shard. A missing schema answers 503 instead of 500.
An empty shard 0 now counts as lost even without partitions, because it holds the accounts.

Withholding the map's row instead was considered. A first start also has identities without maps, so an API node would have filled it in.

## Tests and cost

`ZoneDatabaseTest.refusesTransactionsOfAReplacedShardUntilItIsRestored` and `refusesAnEmptyFirstShardThatHadOnlyAccounts` failed before the fix.
Each fence reads one more row. That was not measured.
