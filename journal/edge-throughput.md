# Ten times the edits on one edge node

## Problem

Every site applies every change, so 150,000 changes/s leave a 2-core relay 13 µs for each. It needed 25 to 44. The
earlier work (edge-apply.md) had tuned sorted keys of sweeps, not edits of random domains.

## Method

Single changes were measured with a throwaway loop: a store of 4M zones and 64M keys (1.9 GB), Zipf-distributed edits that each
create a name, 500 to a frame, CPU time by thread. The machine had a load of 40 to 130 on 32 cores, which inflates cache misses,
so only runs that ran side by side compare. Each figure is one run. `bench apply` is the shipped form of that loop.

## Roofline

| Per edit, on one thread | Before | After | Floor with this store |
| --- | --- | --- | --- |
| The guard's state read | 16 µs | 0.2 | 0 |
| Memtable inserts, which are cache misses in a skip list | 3, at 3 to 4 µs | 2; 3 on a root | 2 |
| Decompress, parse, validate, encode | 4 µs | 4 | about 1.5, with a hand-written codec |
| Flush and compaction | 14 µs | 7 to 11 | the same |
| Bytes in the log | 82 | 83 | about 50: three random ids, the names and the address |
| Wake-ups | 1 for a frame, and 6 for one of 192 batches | the same for a commit | 1 |

About three quarters of what remains is inside RocksDB.

## Each change's gain

| Change | CPU per edit | Other effect |
| --- | --- | --- |
| No build history on relays | 42.9 to 37.8 µs | 563 to 349 bytes written. The gain was in flushes and compaction; none showed on the apply thread |
| No state read | 37.8 to 23.2 µs; the apply thread 27.8 to 11.6 | |
| Queued frames share a commit (frames of 20 edits) | Unchanged | The replication thread of a root: 15.8 to 6.4 µs, because small frames can now be split among threads |
| A larger write buffer for the history, which had forced early flushes of the keys | Within the noise | 406 to 284 bytes written in one pair of runs; 357 in another with a second change |
| RocksDB's `WriteBatch` instead of `WriteBatchEncoder` | +0.11 to 0.17 µs for each key of a sweep: 3% of its CPU time | None of that is on the writing thread while frames queue. Removed: it depended on an internal format |

Together, on a quiet 32-core machine: `bench apply --zones 500000 --edits 1500000` under `taskset`, three alternating runs,
against the apply path of `9371dae`.

| Node | Edits/s before | After | µs before | After |
| --- | --- | --- | --- | --- |
| Relay, 2 cores | 58,000-74,000 | 133,000-168,000 | 25-32 | 10-13 |
| Relay, 4 cores | 92,000-105,000 | 173,000-219,000 | 30-33 | 13-15 |
| Root, 8 cores, 100 edits to a frame | 96,000-114,000 | 183,000-240,000 | 31-34 | 19-23 |
| The same, 20 | 52,000-62,000 | 160,000-221,000 | 33-39 | 19-24 |
| The same, 1,000 | 166,000-184,000 | 202,000-261,000 | 27-29 | 18-21 |

That store is small and the run short, so it has little compaction. 30M zones were not measured.

## Larger commits on a root that lags

In ten minutes at 100,000 changes/s on separate machines, one of three roots fell 7 s behind, twice, for about 45 s each time. RocksDB logged no stall.
That machine had the most steal of the three, and its replication thread had run for 311 s of the 427 s that its commits took. A commit of 64 KiB waits for several other
threads, and under steal each wake-up waits for the host. So the cap made wake-up latency the limit of the rate. That cause is inferred.

A commit now takes a quarter of the queued frames, from 64 to 512 KiB, and a root fetches up to 4 MiB. Relays poll 256 KiB and are unchanged.
`bench apply --root --zones 10000 --edits 3000000 --frame-edits 200`, three pairs side by side at a load average of 40 to 65:

| `--poll-kilobytes` | Edits/s | CPU per edit, µs |
| --- | --- | --- |
| 256: commits of 64 KiB | 149,000, 151,000, 179,000 | 19.2, 20.6, 20.2 |
| 4096 | 199,000, 217,000, 273,000 | 15.7, 16.8, 16.1 |

## Roots with a million zones

With 1M zones instead of 10,000, the roots became the limit of eight shards: at 125,000 changes/s the replies had p99 283 ms, and visibility 9.3 s. Thread times at 100,000/s showed three causes.

| Cause | Change | Gain |
| --- | --- | --- |
| A commit had one group for each of four threads, and waited for the last. Workers spent up to 0.8 s in the run queue for each 0.9 s that they ran | Six threads take up to 24 groups from a queue | `bench apply --root --zones 1000000 --edits 2000000 --frame-edits 400`, one pair on each of eight machines, in alternating order: median 222,000 to 284,000 edits/s. Seven pairs gained; one fell from 273,000 to 174,000 |
| Each builder had a fixed root, and reads took 0.27, 0.52 and 1.57 cores on the three | Each read goes to the root with the fewest calls in progress | Not measured alone |
| The flush every 10 s came 2 s after RocksDB's own flush of a full memtable, and doubled the files in level 0 | The period counts from either flush | Not measured alone |

The first two together, on the same machines and data, one run each; p50 / p99 in ms:

| Changes/s | Before | After |
| --- | --- | --- |
| 80,000 | 149 / 521 | 115 / 191 |
| 100,000 | 242 / 643 | 132 / 247 |
| 125,000 | 3,172 / 9,329 | 241 / 708; 567 to 1,044 on the other four generators |
| 156,250 | | 843 / 1,831, with 152,000 saved |

**The probes are part of the load.** A poll for a name that does not exist yet seeks in every level, at about 0.2 ms of a thread with the highest priority. With 200 timed changes a second, polls took 3.3 of a root's
8 cores, and 100,000/s collapsed. The table has 75.

## The guard without a read

| Option | Verdict |
| --- | --- |
| All batch ids in memory | 480 MB at 30M zones, and a scan at each start |
| A cache of recent states | With Zipf's law, a million entries still miss about a third of the batches (estimated), and those are the reads from disk |
| Roots send their verdicts | Helps neither roots nor their restarts, and either delays relays or races with the frame |
| **The batch names the position at which its parent was read** | Chosen |

This is optimistic validation: if the node has not written the domain since that position, the parent is still current.
`RecentBatches` answers that from a direct-mapped table, and also holds the last batch id for pipelined batches. It can only prove
acceptance; in any doubt the node reads, so outcomes are unchanged and nodes with different tables agree. It does trust the builder's
position: the simulation checks each one against the model store, and digests would expose a false one.

After a crash a domain can be ahead of the cursor, and the table does not know that. A proof then writes an older accepted batch again. All
later batches of that domain follow in order before the start-up barrier, so nobody reads the older state. `GuardShortcutTest` covers it.

## Tried and not kept

| Option | CPU per edit, against 23.5 µs | Why not |
| --- | --- | --- |
| Memtables of 16 MiB | 24.9 | Inserts gain 2.8 µs, and compaction loses 4 |
| Four of those merged at a flush | 23.7 | The same |
| Memtables of 256 MiB | 22.7 | Inserts lose what compaction gains, and a restart replays more |
| Eight files in level 0 | 22.1 | Each query reads more filters |
| Huge pages for memtables | 22.2 | Needs environment variables. We had guessed that TLB misses dominate |
| Universal compaction | 19.9 | Needs twice the disk, and a sweep or a compaction of tombstones would rewrite unrelated zones. It is the next step for small relays |
| No insert hint | No gain | |
| For builders' reads: `MultiGet`; a hash index in data blocks; unpartitioned filters | 9.7; 11.0; 8.3 µs a key, against 9.6 | The last makes memory grow with the store |

The frame cache's write was suspected of stalling the replication thread. At 10 MB/s on the busy disk its slowest of 7,000 calls took 9 ms.

## Found by reading, not measured

- A node that lags gets small batches twice, through the priority lane. At high rates that doubles the work of a node that is already
  too slow, so the lane now closes above 4,000 batches/s.
- The domain filter's scan inherited the raised priority of the replication thread, and ran twice when the store was larger than
  the first filter: 7 s of CPU time at 4M zones, just as a joined node began to answer. It now runs once, at a low priority, as do checkpoint uploads.

## At 920 changes/s

Applying was a seventh of a root's CPU time without queries, and store RPC more than half. So the gains at that rate come from fewer calls
and fewer frames, which builders and the log's group commit decide.

A later profile of three roots, on the busy machine and almost without probes: store RPC and appends 30%, the Kafka consumer 17%, the producer
and its writer 12%, applying 15%, the frame cache 6%, digests 2%. Timers and heartbeats were about 3%. Each frame costs a wake-up with cold caches in
each of those. Storing cached frames in groups would save at most that 6%, and would leave gaps in the cache after a crash, so it was not built.

## Restart

`bench fault --victims edge --rate 10k --zones 5k --warmup 18 --duration 8` on the quiet machine. With the faster apply, a killed root answered
8.3, 8.6 and 9.7 s after its launch; an earlier run of the old code, with a longer load, had taken 23 s.

| Part | Time |
| --- | --- |
| JVM, class loading, clients | 2.8 to 3.9 s |
| Opening RocksDB, which has no log to recover, and replaying about 30 s of edits with a cold JIT | 3.2 to 3.9 s |
| The wait for 2 s without lag | 2 s |

In a profile of a restarting relay, the JIT compiler's threads used more CPU time than the replay. The wait is now 0.5 s unless the node installed a
checkpoint, and a busy replica is flushed every 10 s. The gain of these two was not measured. The goal of 5 s also needs a class archive
(recovery.md).

On separate machines a root still needed 8.9 s. It opened its replica only after its Kafka clients and TLS servers, although the lost frames
are in its own frame cache. It now replays those meanwhile. One root of three, with TLS and `-XX:ActiveProcessorCount=4` but not pinned, was killed at
10,000 changes/s. The versions alternated; the load average was 90 to 105 on 32 cores with the archive, and 38 to 98 without.

| Seconds | Before | With the early replay |
| --- | --- | --- |
| With a class archive, from the launch until it serves | 6.1, 3.3, 3.9, 4.4 | 4.4, 3.1, 3.2, 4.5 |
| Of that, after its clients and servers had started | 2.9, 1.4, 1.7, 1.8 | 1.6, 1.0, 1.1, 1.4 |
| Without an archive | 5.7, 19.5, 10.7, 4.6, 10.4 | 5.8, 6.9, 15.7, 5.4, 4.4 |
| Of that, after its clients and servers had started | 2.2, 8.4, 4.8, 1.5, 4.6 | 1.1, 1.4, 5.1, 1.0, 0.9 |

The totals are mostly noise; the second part shows the gain. The goal of 5 s is met here only with the archive. Separate machines were not measured again.
