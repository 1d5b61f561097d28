# K5: two racing activations skipped the takeover check

Known from the design, and shown by an independent test (model-run) that paused one API node. Ancestors were read before the write.

| Option | Result |
| --- | --- |
| Read the ancestors under the child's domain lock | Not built. The parent can still commit between that read and the child's commit |
| Lock the ancestors' `domains` rows | Not built. Most ancestors have no row |
| Advisory locks on names | Chosen. Exclusive for any change of an owner, shared on each ancestor of an unconfirmed activation |

`OwnerLocks` holds locks on other shards in further transactions. They are renewed just before the commit, whose deadline
precedes their idle timeout. A write that misses a lock is queued again (see `bug-writes-1-*` and `bug-writes-2-*` for two stalls that this caused). These writes have their own pools, so that another shard's outage delays no edit.

Test: `TakeoverRaceTest`, which fails without the shared locks.

## What the first version missed

- A node that froze within a round trip kept its owner locks. A write that misses one now ends stalled sessions (`StalledSessionTest`).
- The reproducer's pauses now last until the locks expire, and its node began to refuse every write. `ArrivalClock` restarted
  its 2 s of draining at each pause, so pauses less than 2 s apart added up without limit. It now counts 2 s of running time for each (`RetryGuardTest`).

## Cost and remainder

One more round trip for a transaction with status changes or deletions, and up to 8 connections per shard. Not measured.
There is no two-phase commit. The race remains if an ancestor's shard fails over, or its partition moves, and the parent is activated, all within
the child's last round trip; or if the child's `COMMIT` waits for a standby until the locks on another shard have expired. The result then equals the order "child first".

The slow `COMMIT` is open. `TakeoverRaceTest.keepsTheParentLockedDuringASlowCommitOfTheChild` shows it as a `@KnownBug`. These fixes were considered, and none was built:

| Option | Why not |
| --- | --- |
| Renew the locks while the `COMMIT` waits, or lengthen their timeout | They still end if the API node dies or freezes, and the wait for a standby has no limit |
| The child also locks its ancestors on its own shard, and each new owner checks every shard | Every activation would need every shard, including one with `allow_takeover` |
| The child first commits an intent row on each ancestor's shard, which a new owner resolves at the child's shard | Probably the right fix, and it would cover failovers. It needs a table that moves, backups and restores handle, which could not be tested in the time left |
