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

## Cost and remainder of the first version

One more round trip for a transaction with status changes or deletions, and up to 8 connections per shard. Not measured.
There is no two-phase commit. The race remains if an ancestor's shard fails over, or its partition moves, and the parent is activated, all within
the child's last round trip; or if the child's `COMMIT` waits for a standby until the locks on another shard have expired. The result then equals the order "child first".

These fixes of the slow `COMMIT` were considered:

| Option | Why not |
| --- | --- |
| Renew the locks while the `COMMIT` waits, or lengthen their timeout | They still end if the API node dies or freezes, and the wait for a standby has no limit |
| The child also locks its ancestors on its own shard, and each new owner checks every shard | Every activation would need every shard, including one with `allow_takeover` |
| The child first commits an intent row on each ancestor's shard, which a new owner resolves at the child's shard | Built later; see below |

## Durable intents

The locks on other shards were sessions, so they ended with a timeout, a failover or their API node. They are now rows.

1. The child's transaction takes an advisory lock with a random id on its own shard.
2. On each other shard it takes the shared locks, reads the owners, and commits an `activation_intents` row with that id for each ancestor.
3. A write that may give a name another owner reads that name's intents under its exclusive lock. If there are any, it waits for their locks on the
   children's shards, and has a standby confirm the result. PostgreSQL releases a transaction's locks only after its wait for a standby.
4. The child deletes its intents once its transaction is known to have ended. Every API node deletes the rest each 5 s, after the same proof.

No step reads a clock. Intents move with their ancestor's partition, and a restore loads none. An owner's suspension changes no check, and ignores them.

The same mistake existed on one shard: the ancestor's partition could move away from the child's advisory lock. The commit now repeats the fence of those partitions, under the lock that a move's switch needs.

- **Tests.** `TakeoverRaceTest.keepsTheParentLockedDuringASlowCommitOfTheChild` (the former `@KnownBug`; now also with lost sessions and a move), `rollsBackTheChildIfItsParentHasLeftItsShard`, and two tests of progress and cleanup.
- **Cost.** An activation commits twice on each other shard that has an ancestor. Not measured. If a child's shard fails in the middle of an activation,
  the names above that child cannot get or lose an owner until the shard is back. They can be suspended.
