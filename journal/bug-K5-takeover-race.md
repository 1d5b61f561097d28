# K5: two racing activations skipped the takeover check

Known from the design, and shown by an independent test (model-run) that paused one API node. Ancestors were read before the write.

| Option | Result |
| --- | --- |
| Read the ancestors under the child's domain lock | Not built. The parent can still commit between that read and the child's commit |
| Lock the ancestors' `domains` rows | Not built. Most ancestors have no row |
| Advisory locks on names | Chosen. Exclusive for any change of an owner, shared on each ancestor of an unconfirmed activation |

`OwnerLocks` holds locks on other shards in further transactions. They are renewed just before the commit, whose deadline
precedes their idle timeout. No lock is waited for; a write that misses one is queued again. These writes have their own pools, so that another shard's outage delays no edit.

Test: `TakeoverRaceTest`, which fails without the shared locks.

## What the first version missed

- A node that froze within a round trip kept its owner locks. A write that misses one now ends stalled sessions (`StalledSessionTest`).
- The reproducer's pauses now last until the locks expire, and its node began to refuse every write. `ArrivalClock` restarted
  its 2 s of draining at each pause, so pauses less than 2 s apart added up without limit. It now counts 2 s of running time for each (`RetryGuardTest`).

## Cost and remainder

One more round trip for a transaction with status changes or deletions, and up to 8 connections per shard. Not measured.
There is no two-phase commit. The race remains if an ancestor's shard fails over, or its partition moves, and the parent is activated, all within
the child's last round trip; or if the child's `COMMIT` waits for a standby until the locks on another shard have expired. The result then equals the order "child first".
