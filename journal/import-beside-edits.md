# An import beside edits

**Problem.** The headline's p99 was [239 and 777 ms](time-on-one-machine.md), against 26 ms without the rewrite. A p99 of 40 ms allows 1.2 s of slow changes in the 120 s.

## Causes

`scripts/trace-stalls.py` ran beside `bench headline --records 60M`, and its samples were joined with each timed change. Runs A to E had idle 32-core machines: A to C one, and D and E another.
Their speed varied, even between runs: the same sort took 9 to 21 s. **Each row is one run with a window of 45 to 62 s, so its p99 is above that of a 120 s window.**

| Run | Zones | Code | p99 / maximum, ms | Rewrite, s | Written, GB | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| A | 20k | `b32c5827` | 88 / 317 | 52 | 15.7 | 0.06 |
| B | 20k | Load at 32 MiB/s in batches of 128 KiB; images flushed by 1 MiB and truncated gradually | 281 / 574 | 46 | 15.7 | 3.2 |
| C | 1M | The same at 24 MiB/s | 230 / 399 | 57 | 15.6 | 0.07 |
| D | 1M | Also: WAL segments freed gradually, image flushes that yield, one read at the switch | 193 / 381 | 62 | 15.9 | 0.02 |
| E | 1M | Also `wal_init_zero = off` | 56 / 242 | 47 | 12.8 | 0.02 |

There is no single stall. No collector pause exceeded 51 ms, and none in an API node 7 ms.

| Cause | Evidence | Change |
| --- | --- | --- |
| Commits wait for the replay of the load | In A the neighbors' median was 28 to 36 ms throughout the load, and 16 to 20 before it, although no flush took 16 ms. Commits waited in `SyncRep`, and the standbys were extending the table or filling segments | While a shard has edits, a node's loads share one even rate, in batches of half the size. The median in C was 20 to 32 ms |
| New WAL segments are filled with zeros | `wal_keep_size` is 2 GB, so a young cluster recycles none. Both standbys fill theirs at the same position, so the quorum hides nothing | `wal_init_zero = off` saves 3 GB. `min_wal_size` equals `max_wal_size`, so that an older cluster recycles all it can |
| A checkpoint in the load | C and D each had 3 to 4 s with flushes of 60 to 200 ms, at under 200 MB/s. Runs with 20,000 zones had none. Receivers waited in the block layer's write-back throttle | A slow commit pauses all loaders, and standbys spread a restartpoint over 0.9 of its interval instead of 0.5. Not measured alone |
| Deleted WAL | A checkpoint deletes the difference between the WAL written during it and during the previous one. C discarded 850 MB within its stall, which we attribute to that | The agent keeps the oldest segments open, and closes 20 a second. In D, discards stayed below 150 MB/s then |
| The image's flushes | Three nodes flushed 8 MiB each at a time; see the next table | 1 MiB, and a delay after a flush that was slower than the fastest. Distribution takes 9 to 14 s instead of 6 |
| The old image's deletion | On a shared machine, 2 GB were discarded in a second, 3 s after the switch, and 51 neighbors' edits took over 40 ms | Truncated at 64 MiB/s, as is the spill file. E, whose window covered it, had no such episode |
| The giant's switch | PostgreSQL's log showed the same read of all changes since the job began twice: a shared build planned the switch, and then asked for isolation | It asks first. The giant's slowest edit there went from 345 and 399 ms to 242 |
| The burst | For 0.5 to 1 s the median is 28 to 36 ms, with fast flushes. 25 to 70% of that second's changes exceed 40 ms | None. It is CPU time and batching in the write path |

A probe's flushes beside three writers, on the machine of A, in ms:

| Writers' rate, MB/s | Flushed every 512 KiB: p99 / maximum | Every 8 MiB |
| --- | --- | --- |
| 200 | 1.2 / 1.6 | 5.5 / 6.7 |
| 800 | 1.6 / 7.5 | 12.9 / 14.2 |
| Unlimited | 1.2 / 1.4, at 1,273 MB/s | 65 / 65, at 528 MB/s |

The last cell came after 7 GB, and the next test was slow too, so it probably shows the host's throttle.

**Wrong guess:** we took the discards for the cause of C's stall. D had the stall without them. Our present explanation is inferred, not traced: a restartpoint first writes the pages that edits have scattered over the tables
of 1M zones, and the import's WAL sets its pace. In E the like episode came after the load, and lasted 0.7 s, so part of E's gain may be that timing.

The final code has a p99 of [41 to 73 ms](time-on-one-machine.md), at 26 MiB/s and over the full window.

## Costs

- Beside edits, the load of 60M records takes at least 26 s instead of 12 to 25. Without edits it has no limit.
- A flush of a sparse WAL segment took 0.34 ms on average instead of 0.24, on ext4 without a journal, and creating one 0.6 ms instead of 3.7. With a journal it should cost more; that was not measured. A recycled segment costs nothing more.
- By arithmetic, a standby at 10,000 changes/s may have 0.15 GB more to replay after a power loss, or 2 s. That was not remeasured.

## Not built

| Option | Why not |
| --- | --- |
| The agent creates WAL segments in advance | PostgreSQL checks for a file and then renames over it, which could replace a segment that has just come into use |
| No zeros for a table's new pages: 2 GB | PostgreSQL 15 writes them, and a checkpoint flushes whatever the agent has not |
| The kept names are written before the commit | It would end the giant's pause of 0.2 s. It changes the protocol, because a job's rows are merged only up to some version, and postponed names change later |
| An import that stores only its 1% of differences | A generation would have to refer to another's segments, in reads, edits, rollbacks, moves and the cleaner. The comparison alone takes about as long as the goal allows |
