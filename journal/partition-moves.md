# Moving partitions between shards

## Problem

A domain's shard was `partition % shards`, and a node refused to start with another count. A deployment that outgrew its shards had no
way out. The target: move partitions under load, giants included, lose nothing in a crash at any step, and delay writes by at most 5 s (goal 1 s).

## Copying

Only the last option was built. The others were rejected from their design, not by measurement.

| Option | Verdict |
| --- | --- |
| Logical replication | Needs `wal_level=logical` everywhere. In PostgreSQL 15 a slot does not survive a failover, and a row filter cannot map a generation to its partition |
| Copy, then replay `changes` | The first plan: no triggers. But `record_ids`, the unpacking of segments, imports in progress and the cleaner change rows without a version, so each needs its own rule, as would every later table. Finding the changed domains quickly needs transaction ids, which a failover invalidates |
| Permanent triggers | No locks at the start of a move, but every write pays for ever |
| **Temporary statement triggers that record keys** | Sees every writer. The keys are ordinary rows, so they survive a failover with the change. New columns need no code, and an unknown table stops the move |

The choice paid at once: the write path was rewritten into one combined statement, and rollback points were added, without a change to the mover.

- Each step copies **all** recorded keys and the next heap pages from one snapshot. With a bounded share of the keys, the target could hold two
  owners of one domain, and `zones_one_owner` would refuse the step.
- The scan goes by page number, because no index orders rows by partition and another index would slow every write. It costs a scan of
  the shard per move, which a rebalance needs anyway. A table rewrite renumbers pages, so the cursor holds the file node.
- Snapshots last one step. One snapshot for a giant would stop the pruning of hot rows for minutes.
- Copied `changes` rows get the target's transaction id, so its outbox scans them as new. No backlog needs to move.
- Generation ids came from a sequence on each shard, and would collide. New ones are zone ids. Rewriting the old ones in the migration
  would rewrite every imported zone while the API is down, so a small table maps them, and the move substitutes the new id.

## Fence and switch

| Option | Verdict |
| --- | --- |
| Each write locks an ownership row or an advisory lock per partition | A row lock writes WAL and creates multixacts on every transaction, for an event that is rare |
| Commit a `frozen` state, drain, commit the new owner | A mover that dies in between leaves the partitions down until an operator comes |
| **A read of the map without a lock; the triggers take the lock** | Only during a move, and only for writers of the moving rows. The freeze is a held lock, so it ends with the mover's session |

The one commit point is the source's map. The target has committed all rows before it, so any node may then activate the target.
The source keeps its triggers and rows until `pg_locks` shows no transaction that passed the fence earlier.

The fence raises in the server instead of returning the map to Java, so it also protects a pipeline that ends in `COMMIT`. In a PL/pgSQL loop
on a busy machine it takes 3.5 µs for 1 partition, 8 µs for 32 and 44 µs for 256, once per transaction.

Found in review, each with a test:

- A product's REPEATABLE READ transaction passes the fence with a snapshot from before the switch. Such transactions lock the map's row.
- The target's cleaner would delete the copied rows of retired generations, and scans would list a domain twice. Both filter by owner.
- If nodes wrote their map to any shard, a restore of all shards would be overwritten from their memory. They only activate the target of a recorded move.

## Measurements

`bench reshard`, one run each. Of the source's 128 partitions 33 move, with the giant.

| Cluster | Load | Giant | Move | Writers blocked | Slowest reply, before / during | Visible p99, before / during | Failed writes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 32 otherwise idle cores, TLS, 2 replicated shards | 20,000/s | 1M | 15 s | 73 ms | 141 / 198 ms | 158 / 173 ms | 0 |
| 32 cores at a load average of 130, no standbys | 2,000/s | 20M | 62 s | 122 ms | 217 / 366 ms | 374 / 511 ms | 0 |

"Before" is 5 s, so its maximum is of fewer samples. A run with 60M records was stopped by its 6-minute limit before it printed anything.

In the second run the copy slowed from 16 to 9 MB/s, which suggested a cost that grows with the target's size. Moving the same data back
without load or a rate limit ran at a flat 22 to 29 MB/s, so it is not that. The cause was not isolated; the machine's load rose meanwhile.

The first system test failed because `shards add` gave a shard 5 s, which a cold JVM exceeded on the busy machine, as a failover could. The commands now wait for 60 s.

## Moves that slow down

In [a run of 45 minutes](checker-runs.md#runs-on-separate-machines), moves of 128 partitions slowed from 20 to as much as 143 s. A move copies a day of
`changes`, and that table grew from nothing to 1.3M rows. The rows cannot stay behind: they hold the idempotency keys and the history of each zone.
So the duration remains linear in them, and only its factor was reduced.

About 560,000 changes and their records (170 MB) moved back and forth between two replicated shards with TLS, without writes, at a load average of 70 to 96 on 32 cores. Seconds:

| Version | Scan of the target | Copy | Whole move |
| --- | --- | --- | --- |
| Before | 3.1, 8.3 | 26, 30 | 39, 43 |
| `shards` runs with the C2 compiler | 3.3, 7.9, 4.0, 9.0 | 17, 21, 21, 21 | 29, 36, 38, 37 |
| And a deletion skips up to 4,096 pages without a moved row in one step | 0.8, 2.5 | 19, 19 | 27, 27 |

With C1 alone, the target's `COPY` of `changes` took 10 s instead of 4 to 5, waiting for the command. Before the second change, every 128 pages cost a replicated commit and a pause.
What remains is serial work on the target: 7 s of inserts, 3 s of probes for rows to replace, and the standby's replay. Parallel steps were not built,
because the target's constraints hold only for one snapshot at a time.

## Left

One thread applies a move's recorded rows. If the moving partitions change faster than it copies, the last step exceeds 2 s, and the switch is
retried for 5 minutes and then given up. That rate was not measured. Moving fewer partitions at a time avoids it.
