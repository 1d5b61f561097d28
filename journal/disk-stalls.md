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

## What remains

At full size the headline p99 went from 89, 92 and 107 ms to 69, 78 and 98 ms, and the upload's from 412 to 511 ms to 86 to 320 ms.
Two of four uploads still had a stall of 1.5 s or more.

**One run had a p99 of 5.8 s.** Only its stage histograms exist. The mean write took 68 ms instead of 13, which fits one stop of
about 5 s before the commit; publishing and the later stages were normal. The suspects are a needless failover after a stall of etcd's
disk or of the host, and a stop of both standbys. We repeated the seed on another machine with logs, a flush probe and a sampler of
PostgreSQL's wait events. From the upload on, no query took 250 ms and no flush more than 50 ms. Whether the changes above cause such a stop is not known.

That run showed one more deletion: at each restartpoint a standby removes about 490 WAL files, 1 GB, where the primary recycles them.
It caused no slow flush there. The rest of the gap to 45 ms is the edge log, 13 / 37 ms, and the giant's own queues
([sweep-pipelining.md](sweep-pipelining.md)).
