# Queries during a sweep

## Problem

A root on four cores lost queries at 100,000/s while it applied a sweep, and p99 was 37 to 141 ms. The conditions are in
[Capacity](capacity-of-first-release.md#dns-on-four-cores). Each row below is one run of 12 to 35 s on a noisy host: the same queries took
2.1 to 2.8 cores on different minutes, so only large differences count. The generator was the C program of dns-query-cache.md,
changed to `sendmmsg`, because waking the server's threads saturated its core.

The threads' `schedstat` files showed the causes:

- **No idle time.** Queries took 2.2 cores, and a sweep of 280,000 keys/s 1.5: apply 0.35, compaction 0.35, the builder's reads 0.35,
  garbage collection 0.25, flushes 0.1.
- **DNS threads waited for a core for 1.6 s in each second.** At nice -20 they still waited 1.3 s, while compaction at nice 19
  waited 0.02 s. We infer that Linux queued them behind each other and left compaction a core of its own.
- **Wake-ups are expensive in this virtual machine.** A query took 19 µs in full batches, 26 µs at 100,000/s on an idle node, and 33 µs
  when each wake-up preempted bulk work.
- **Safepoints.** The VM thread ran at nice 0, and each scrape of `/metrics` added two safepoints for deadlock detection.

The kernel did grant the 4 MiB buffer. There was no degenerated collection in any run, and a sweep batch
invalidates none of the names' cache entries, since names are not cached. Both suspicions were wrong.

## Each change

| Variant, sweep not paced | p99, ms | Lost | Keys/s | DNS cores |
| --- | --- | --- | --- | --- |
| Start: nice -5 | 37, 58, 105, 128 | 0, 0, 1.5%, 2.3% | 208,000 to 314,000 | 2.1 to 2.5 |
| Compaction as `SCHED_IDLE` | 88 | 0.5% | 264,000 | 2.3 |
| Only nice -20; also with a slice of 0.1 ms | 12; 10 | 0 | 240,000 | 2.4; 2.3 |
| Only `SCHED_FIFO` † | 185 | 0 | 72,000 | 3.3 |
| One CPU for each thread, nice -5, short slice, idle compaction | 25 | 0 | 181,000 | 2.8 |
| The same at nice -20 † | 29 | 0 | 96,000 | 3.3 |
| Only a read interval of 400 µs | 84 | 0.3% | 230,000 | 2.2 |
| Interval, nice -15 and short slice | 96 | 0.5% | 294,000 | 2.2 |
| Interval, one CPU each and short slice | 58 | 0 | 229,000 | 2.5 |
| Interval and one CPU each, at nice -10, **-15** and -20 | 2.4, **1.6**, 1.3 | 0 | 211,000 to 234,000 | 2.4 to 2.5 |
| At -15 with a short slice | 1.4, 1.1 | 0 | 201,000, 176,000 | 2.5 |
| The same with an interval of 200 µs; the first run is 45 s after the start | 22, 0.6 | 0 | 167,000, 240,000 | 2.6, 2.3 |

† The generator fell behind too. From the actual send time, p99 was 59 and 3.3 ms.

**No one of the three helps much alone.** Affinity stops the threads from queueing behind each other, priority lets them preempt, and the
interval cuts the resulting wake-ups from 31,000 to 5,000 or 11,000 a second. We took 250 µs: the median without a sweep rose from 0.06 to 0.25 ms.
The short slice needs `sched_setattr` and a recent kernel for little gain, and is not used.

| Other change | Own gain |
| --- | --- |
| VM thread at nice -15 | Safepoints took 170 ms of 17 s, not 641; the longest 9 ms, not 52. A gain in p99 was not distinguishable |
| No thread metrics | At four scrapes a second, their safepoints took 2.2 s of 3.7 s. The gain in p99 was not measured by itself |
| Buffer of 16 MiB | A node 15 s after its start queued for up to 248 ms and lost nothing; 4 MiB holds about 100 ms. In a flood answers take 230 ms, not 110 |
| CPU budget of 80% | Not measured by itself. At nice -15 a flood would leave other threads 3% of a core. With it, a flooded node answered 168,000 queries/s and applied the minimum of 25,000 keys/s |

## Pacing

With priorities alone the node had no idle time, and changes paid for it: the event loop of the store RPC waited 0.7 s in each second for
0.1 s of work. Nodes now report their CPU usage and the UDP threads' part of it. The relays' rate controller got a second instance, which
keeps the usage of nodes with many queries at a target. Query delay would be a worse signal, since it is a late one under priorities.

Edits are `bench steady --rate 100` for 9 s, whose polling added up to 0.6 cores of queries.

| Pacing | Query p99, ms | Keys/s | With edits: their p50 / p99, ms | With edits: query p99, ms |
| --- | --- | --- | --- | --- |
| None | 1.2; 6.8 just after a start | 156,000; 143,000 | 43 / 130; 39 / 330 | 17; 12 |
| Target 80% | 0.5, 0.6, 0.8, 0.9 | 108,000, 56,000, 35,000, 34,000 | 25 / 109 | 8.9 |
| **Target 90%** | 1.1, 1.2, 1.3, 1.6 | 76,000, 74,000, 78,000, 48,000 | 21 / 76; 62 / 334 | 5.2; 12 |
| No sweep | 0.5 | | 14 / 37; 15 / 43 | 1.0; 2.9 |
| A sweep and no query load | | 299,000 | 18 / 44 | |

**Pacing is the weakest result.** It halves the sweep or more. Its gain for queries is small, and the ranges for edits overlap. We kept it because the
node then has slack for a rise in queries, and took 90% because 80% was close to the minimum rate. That minimum is 25,000 keys/s, about 4% of four
cores: a lower one would free little, and one flooded site sets the rate for all.

We have no valid edit latency for the old code under this load, or for either version in a flood. In the run that we checked, `bench` took 18 s to find its zones
served because queries were lost, and so measured after the load had ended.

## Not kept

| Trial | Result |
| --- | --- |
| Collector, compiler, flush and scan threads as `SCHED_IDLE`; DNS at nice -20 | p99 10 ms at 109,000 keys/s |
| Store RPC and replication threads at nice -10 | Edits 19 / 65 against 21 / 76 ms in a sweep, and 15 / 50 against 15 / 43 ms without |
| `glibc.malloc.hugetlb=1` | No huge page outside the Java heap |
| Also `top_pad` of 64 MiB | 500 MiB of huge pages; 2.5 cores, not 2.7, for 200 MiB more RSS |

## What remains

- The RocksDB get is 58% of a hit. NXDOMAIN in the swept zone takes 75 µs, of which the seek is half and the get 28%.
- A query allocates about 2 KiB, and collection takes 0.1 to 0.2 cores. In a swept zone a quarter of that reads the apex, to look for a DNAME.
- The JIT compiler needs the node's first 15 to 20 s under load. p99 in that time was 25 to 235 ms.
- One run without a sweep had a stall of 100 ms, with no long safepoint. We did not find its cause.
- With `sched_autogroup`, the DNS threads' weight may reduce the share of a node's other threads against other processes. [One rewrite](roofline.md#waiting-for-a-core) showed no effect.
