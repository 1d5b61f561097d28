# A stalled command kept its locks

Found by an independent test (model-run). A restore whose host was cut off blocked all writes for 947 s. A frozen mover blocked them for 60 s (operations-4), or could
not be taken over at all (operations-5).

## Cause

`StalledSessions` listed the session names that it could end, and the commands' were missing. The idle timeout does not run within a `COPY`, and the restore had disabled it.

## Fix

Every session of the product that holds a transaction id now has a stall timeout, 1.5 s unless the transaction declares another. One statement sets the idle timeout and `tcp_user_timeout`,
and publishes the value as the key of a shared advisory lock, because a session cannot read another's settings. A restore declares 10 s, a mover 2 s while it blocks writers and 1 minute
otherwise. Idle sessions of the write pool, which has its own timeout, and of the auto-commit default pool are left alone.

A first version overlooked that the load into temporary tables also has a transaction id and waits for its client. That phase is exempt.

Each shard of a restore now commits by itself. Before, all held their locks until the slowest had finished. A mover waits at most 5 minutes for transactions from before its switch.

## Tests

`PartitionMoverTest.takesOverFromAMoverThatStalledWithinACopy` failed before the fix. In one run of each original script, a write was saved 10 s after the cut and 2.0 s after the freeze,
and `shards resume` took 72 s.

`ShardRestoreTest.losesItsLocksWhenItStalls` and `PartitionMoverTest.releasesATableThatAStalledMoverAlters` were added later, and fail without the declared timeouts.
A frozen `backup` has [its own fix](bug-operator-14-frozen-backup.md).
