# Round trips, statements and rows of a write

**Question.** Can a change take fewer round trips, statements, rows and index entries, and can one zone take more than one core's worth of changes?

**Answer.** A transaction has 8 statements instead of 10, and costs its backend 9% less at 920 changes/s. One round trip, partitions of `changes` and parallel transactions of one zone were not built, for the reasons below.

All figures are from a 32-core machine at a load average of 35 to 110, one run each, so they are CPU times. Two versions ran at the same time against one primary with two standbys:
`bench write-path --writers 1`, with each one's backends read from `/proc/PID/schedstat` for 12 s.

## Where the time goes

`bench steady`, 1.4 changes in a transaction, which cost the write backends 1.5 ms. `pg_stat_statements` counts only the executor's run:

| Statement | µs |
| --- | --- |
| The write of all rows | 364 |
| Lock and read | 154 |
| Two checks for lost commits | 108 |
| Partition fence; request ids; durability check; version skips | 33; 23; 13; 4 |

In `perf`, starting the executor is another 26% and the commit 15%; index lookups and inserts are under 10%. Since one API node writes each shard, a transaction holds 4.1 changes, and the write backends use 0.42 of the cluster's cores instead of 0.97.

At 15,000/s and 87 changes in a transaction, a change costs 52 µs to write, 31 to lock and read, 9 to fold its usage, and 3.5 to look up its request id. B-tree inserts are 24% of the write backends and lookups 22%.
The API node's profile is flat: HTTP is half of it, and validation 6%.

## Changes

| Change | Backends, ms in 12 s at 920/s: before / after | Decision |
| --- | --- | --- |
| One statement detects lost commits and skips, and the full checks follow only then; a plain update of `domains`; eight shared threads instead of four | 5,102 / 5,488 | **A loss** |
| The same, and the thread that ran last takes the next batch | 5,389 / 4,923 | Kept |
| All of these and plain names without dnsjava, at 8,000/s | 7,602 / 7,401; the JVM 11,360 / 11,070 | Within the noise |
| Names sorted before they are read and inserted, one zone at 25,000/s | 6,225 / 5,926; the JVM 8,600 / 9,480; 21,500 / 20,900 saved/s | Dropped |
| `COPY` for `changes`, in SQL alone | 5.8 µs for a row, against 5.3 | Dropped |

We expected a fifth from the statements. The first two rows differ only in the order of wake-ups: threads that take turns each have their own backend, whose caches are then cold.
The statements' own gain was not separated from that. Eight threads are for a distant standby: with commits of 25 ms, four allow only 160 transactions a second. That is arithmetic, and was not measured.
`DnsName.toString` was 12% of a hot zone's write thread before it got its plain case.

## Packed names

A batch with the first edit of a [packed](giant-zone-storage.md) name took five round trips: lock, find the segment, rewrite it and insert the name's rows, read those rows, commit.
In the headline, about 100 of 250 batches a second can have such an edit, and the other zones in them wait too. The segment and the rows are now read together, and the commit rewrites the segment and inserts the edited rows: **three round trips**, and one row version instead of two.
A dry run or a refused edit no longer writes. Batches with over 256 packed names, reverts and imports keep the old path, because they read one segment more than once.

## One round trip

The first round trip takes 0.8 ms of an edit's 15, when the writer is near its primary. Without it, the API node would have to know the zone's row and the name's RRsets, which the history stores as the values before.

| Option | Verdict |
| --- | --- |
| Cache them, and commit if the domain's version is unchanged | A transaction is one round trip only if all of its changes hit. Even at a hit rate of 50%, one of four changes does so in 6% of cases |
| Validate and apply in PL/pgSQL | The rules of `NameRecords`, quotas, scopes, serials and the history's encoding would exist twice, and run on the primary, which cannot be scaled by adding a node |

## Time partitions of `changes`

800,000 rows, as one table and as four partitions, in CPU µs for each change. The lookups ran twice.

| | One table | Four partitions |
| --- | --- | --- |
| A domain's next change, which every build reads | 2.4; 1.9 | 6.8; 6.5 |
| An unused request id, which every write with a key looks up | 0.8; 1.0 | 4.4; 2.8 |
| Deleting a quarter of the rows, and vacuuming | 0.4 and 0.7 | None |

Neither lookup knows the time, so each probes every partition. That adds 7 µs to the critical path to save 1.2 in the background. These tables fit the cache; a larger one makes both vacuum and the extra probes read from disk, which was not measured.
Expiry must also read every row to [archive](zone-history.md#cost) it, for 15 µs, and must keep the rows of single domains that the edge has not applied or that have an open import.

## One hot zone

One zone with a new name and a request id in each change saves 21,000 to 24,000/s here, in transactions of 4,000 to 6,000. Of the 46 µs for each change, the backend computes for 24.
The rest is the API node's validation and encoding, about 12, and the wait for the flush and the standby's replay. **The cap is not raised.**

| Option | Most that it could gain, from these times | Why it was not built |
| --- | --- | --- |
| Read the next batch's names and request ids during the commit | 1.3 times | Every row that the running transaction writes must be invalidated |
| Several transactions write disjoint names at once, and lock the domain only to commit in order | 1.8 times, with four backends | They insert versions before they hold the lock, so another writer of the domain deadlocks with them. Where the cap of 6,000 to 11,000/s was seen, a primary has four cores for all of its zones |
| One row of `changes` for many versions | 1.3 times | Builders, the outbox, imports, moves and the history all read that table |

The second option is the next step, if a deployment's primaries have cores to spare.
