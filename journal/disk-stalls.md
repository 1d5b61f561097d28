# Disk stalls

## Problem

Every change waits for flushes by PostgreSQL and by Kafka. The headline's p99 was three times its median, and during a giant's
upload other changes took 400 to 500 ms at p99. We suspected the volume of compaction, 9.8 GB for each node.

## Diagnosis

A probe appended 300 bytes and flushed, beside one other activity, on ext4 mounted with `discard`. Times in ms.

| Beside | p50 | p99 | Maximum |
| --- | --- | --- | --- |
| Nothing | 0.39 | 0.91 | 4.6 |
| 100 MB/s, written back every MiB | 0.44 | 1.4 | 2.7 |
| 400 MB/s, the same | 0.49 | 1.5 | 3.0 |
| Deleting a 64 MiB file every 100 ms | 0.45 | 1.4 to 11 | 13 to 15 |

So the guess was wrong: steady writes cost little, and **bursts and deletions** block the device. The same probe beside the
cluster, with the device's counters, found three sources.

| Source | Longest flush | Remedy |
| --- | --- | --- |
| Three replicas finish the same compaction together and delete its inputs | 88 and 120 ms | RocksDB's `SstFileManager` truncates them by 2 MiB, at 256 MiB/s |
| Dirty pages fell by 1.2 GB at once during an import; we attribute that to a checkpoint | 317 ms | `backend_flush_after`, and `postgres_writeback.py` for the zeros with which a standby extends a table |
| The import's spill file, written back and then discarded at once | 36 ms | Flushed and truncated in steps of 4 MiB |

The frame cache also stopped merging its files, which rewrote 1.4 GB and gained nothing.

`vm.dirty_background_bytes` could replace the second remedy, but a node should not depend on a setting of its host. An `fsync`
from another process was rejected: it can consume a write error that PostgreSQL must see.

## Gain

The remedies were measured together. `bench headline --records 20M --rate 300` on 14 cores of a shared machine, one run each:

| | Headline p99 / p99.9, ms | Longest flush, ms | Growth of dirty pages in an upload |
| --- | --- | --- | --- |
| Before | 119 / 214 | 120 | 1.3 GB |
| After | 84 / 114 | 32 | 0.1 GB |

`bench headline --zones 50k --records 16M` on an idle 32-core machine, alternating. The second commit also has the DNS query cache.

| Commit | Headline p99, ms | Neighbors' p99, ms | Rewrite, s |
| --- | --- | --- | --- |
| `a7022eb` | 798 (steal 1.0), 81, 106 | 136, 54, 60 | 46, 44, 46 |
| `43b2f4b` | 59, 73, 47 | 40, 47, 36 | 38, 42, 40 |

The cost: an import writes its spill file to disk, and standbys write new pages twice.

At full size the headline p99 went from 89, 92 and 107 ms to 69, 78 and 98 ms. **A fourth run had a p99 of 5.8 s**, and two of four uploads
had a stall of 1.5 s or more.

## Vacuum after a checkpoint

Of the 5.8 s run only the stage histograms exist, and they fit one stop of about 5 s before the commit. We suspected a needless failover, but
injected stalls of etcd or the host of up to 2 s caused none ([database-failover.md](database-failover.md)). A repeat with the same seed had no stall.

A later run, with PostgreSQL's wait events sampled, had a stall of 0.8 s in the upload. It began with a checkpoint. Commits waited for the standbys,
whose receivers were busy creating WAL segments, while no flush of the probe took over 21 ms. So there was too much WAL, not a blocked disk.

With checksums, vacuum logs a full image of each page that it marks after a checkpoint has begun. We had limited that with
`autovacuum_vacuum_cost_limit` ([giant-zones.md](giant-zones.md)), and measured the limit on clean pages. But **a page that is already dirty costs
only its buffer hits**, and an import leaves up to a gigabyte of them. Nothing makes vacuum wait for a standby, so the lag grows for as long as it runs.

To reproduce it, we filled a table of 829 MB, started a spread checkpoint and vacuumed with autovacuum's settings, beside `bench steady`:

| `vacuum_cost_page_hit` | WAL, MB/s | A probe's commits, p99 / maximum, ms |
| --- | --- | --- |
| 1, the default | 153, 209, 195 | 768 / 1,211; 1,115 / 1,115; 788 / 888 |
| **10** | 34 | 9 / 36 |

The benchmark beside these four vacuums had a p99 of 2.4 s, because a write can wait for several such commits. With 625 MB and no load, 5 gave 63 MB/s and 20 gave 17.
The cost: vacuum reads cached pages ten times more slowly, at most 80 MB/s. Uncached pages cost as before.

This explains stalls that come a few seconds after a checkpoint begins, and only if a vacuum meets dirty pages then. It is our best explanation for the
5.8 s, but not a proof. With the limit, two full-size runs had no change slower than 211 ms, and their uploads a p99 of 49 and 48 ms.

## Removing the old generation

A trace of the block device during a rewrite showed PostgreSQL writing 190 MB/s, against 75 for three RocksDB replicas and 19 for three brokers. Deleting
the replaced generation logs each of its pages, and each standby also fills new WAL segments with zeros. Pausing the removal in alternate slots lowered every
zone's median by 8% ([sweep-pipelining.md](sweep-pipelining.md#alternating-within-one-rewrite)).

A cleaner now works a fifth of the time instead of half, unless several generations wait. That setting's own gain was not measured; it is below the 8%.
Space becomes reusable later by the same factor of 2.5. Waiting for the end of the sweep would keep two generations for as long as a sweep is delayed.

## Expired Kafka segments

On a machine where the load alone had a p99 of 12 ms, the headline's timeline showed five stalls of 150 to 260 ms, all a multiple of 10 s apart. That is the brokers' retention check.
A trace of the block device confirmed it: three brokers deleted a segment of 128 MiB at once, and the discards held the device for 130 ms. We had taken such maxima for the host's noise.

| Option | Verdict |
| --- | --- |
| Segments of 16 MiB | Each roll flushes indexes on the append path, and a large disk would hold thousands of files. Not tried |
| **A broker thread truncates renamed segments by 1 MiB, at 32 MiB/s** | Changes no class of Kafka. If it falls behind, Kafka deletes the rest after 20 s |

## RocksDB's bursts

The next trace showed what was left. Each flush of the frame cache first synced its whole write-ahead log, and then wrote its uncompressed table as fast as memory allows: up to
29 MB in one burst, because the three nodes flush together. Now all files, that log too, are written back every 256 KiB, the frames' flush is limited to 96 MiB/s, and
obsolete files are truncated by 1 MiB at 128 MiB/s. These settings were measured together. Dropping the frames' log was rejected: after a power loss every child would need a checkpoint.

`bench headline --zones 50k --records 20M` on 24 cores, beside fault tests on the other 8. Each row includes the ones above; runs were not alternated.

| | Headline p99 / maximum, ms | Steal | Episodes in which a commit's or an append's write took over 12 ms |
| --- | --- | --- | --- |
| Before | 64 / 144; 93 / 191 | 0.1; 0.1 | |
| Segments truncated | 47 / 67; 63 / 91; 61 / 125; 40 / 76 | 0.2; 1.0; 0.1; 0.4 | |
| [Batches encoded in Java](edge-apply.md#encoding-the-write-batch) | 99 / 133; 102 / 147 | 5.4; 2.4 | 36 in 24 s, 19 of them beside such a burst |
| Small writebacks | 120 / 371; 41 / 82; 380 / 667 | 4.7; 0.0; 12.8 | 1 in 22 s, in the second run |

Steal decides these p99s, so only the maxima of the second row and the last column show each change's own gain.

All three together, at full size on 32 cores, alternating with the new commit first:

| Commit | Headline p99, ms | p99.9 | p99 during the upload | Rewrite, s | Steal |
| --- | --- | --- | --- | --- | --- |
| `5cd5649` | 102, 80, 109 | 206, 166, 204 | 73, 34, 74 | 132, 110, 150 | 1.7, 0.2, 3.6 |
| `d5a2e6d` | 58, 79, 61 | 93, 134, 91 | 66, 86, 65 | 112, 123, 101 | 0.9, 1.8, 0.2 |

The old commit met more steal. At equal steal the p99 went from 80 to 61 ms and from 102 to 79. But the upload's p99 went from 34 to 65 and from 73 to 86. We did not find out whether that is
a cost of these changes, such as the spill file's slower truncation, or of a checkpoint's timing: an earlier run of the old commit had 56 at a steal of 0.2.

## Image flushes beside checkpoints

With zone images, writes [stalled for seconds](time-on-one-machine.md) again. `scripts/trace-stalls.py` samples all three PostgreSQL servers' wait events 20 times a second, beside a flush probe and the disk's counters.
`bench headline --zones 10k --records 30M --duration 45 --warmup 4 --no-verify` on an idle 32-core machine, alternating, on the code of `00a62f17`:

| `max_wal_size` | Headline p99, ms | Longest flush of the probe, ms | WAL of the run, MB | Steal |
| --- | --- | --- | --- | --- |
| 1GB, the default | 15,496; 1,160; 1,358 | 134; 460; 410 | 2,207; 2,035; 2,181 | 7.2; 0.1; 0.1 |
| 16GB, so no checkpoint | 132; 185; 142 | 37; 37; 43 | 1,509; 1,512; 1,509 | 0.0; 0.1; 0.0 |

The first run measured its host. Each of the other two default runs had **one stall, of 1.1 and 1.7 s, at the end of the rewrite**. The disk took 946 and 875 MB in that time, about two copies of the image, while the primary wrote 1 and 20 MB of WAL.
Commits waited in `WALWrite` and `SyncRep`, and the standbys' receivers and checkpointers in the block layer's queue. Replay lagged by at most 1 MB, and nothing was discarded. Collector pauses were not sampled.

- **The write queue was a wrong lead.** It is timed for each write and the commit for each transaction, so four stalled commits are 0.01% of one histogram, and the writes behind them over 1% of the other.
- **An edge node's flush had no bound.** `BulkFile` started one every 32 MiB, but skipped it while the last one ran. So a slow flush made the next one larger.
- **Checkpoints made the disk slow enough for that.** They added 40% to the WAL, in full-page images, and wrote each imported page on three servers. We infer that the disk sustains about a third of its burst rate; that was not measured.

| Option | Verdict |
| --- | --- |
| **The writer waits for the previous flush, and starts one every 8 MiB** | Chosen |
| [Fewer bytes, and a load that yields to slow commits](import-pipeline.md) | Chosen too |
| A larger `max_wal_size` | It bounds the [replay after a power loss](recovery.md), which is near its limit |
| A `max_wal_size` that the agent raises while the WAL is mostly bulk, which replays faster | Not built. A load above the raised size would meet a checkpoint with several times the dirty pages |

The first option alone: three threads write 500 MiB each through `BulkFile`, beside a probe that flushes 512 bytes. Alternating, at a load average of 57.

| | The probe's longest flush, ms | Until all files are durable, s |
| --- | --- | --- |
| Before | 390; 218; 305 | 0.89; 0.78; 0.81 |
| After | 30; 21; 19 | 1.34; 0.86; 1.10 |

So it costs a third of the burst rate. The stall 20 s after the rewrite lay outside these short windows, and its cause remains unmeasured.

With both remedies, the headline was not repeated on an idle machine. One run of `4f8deaf1` with 30M records and a window of 60 s, beside other work that left 4% of the CPUs idle, had a p99 of 215 ms, a maximum of 528 ms and no flush above 97 ms.
`verify` was clean. Writes waited 84 ms in the queue and 37 ms for their commit at p99, so the target of 40 ms is still missed.
