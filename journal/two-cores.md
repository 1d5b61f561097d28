# The default cluster on two cores

## Problem

`PromisesTest` runs 16 nodes and the checker, and failed on two cores: requests did not complete
within its 3 minutes. The test was not changed.

All runs use two pinned cores of a 32-core VM at a load average of 10 to 80, with data in memory,
one run each. One Kafka or gRPC request costs about 1 ms of CPU time there during the first minute.

## Idle cost

Cores used 5 to 15 s after `local up`, which includes 0.13 (before) and 0.12 (after) of compilation.
The changes were measured together, by thread, so each row is the gain of its own threads.

| Threads | Change | Before | After |
| --- | --- | --- | --- |
| Brokers | Fetch waits and heartbeats tripled; one fetcher, one network thread | 0.37 | 0.17 |
| Database probes, and their backends | A prepared query; every 400 ms instead of 100 ms while a primary answers | 0.10 | 0.03 |
| Builders' consumers | Polls of 300 ms instead of 20 ms; heartbeats tripled | 0.10 | 0.03 |
| Store RPC and edge replication | Heartbeats and polls tripled | 0.20 | 0.12 |
| Promotion guard | Polls of 300 ms instead of 50 ms; peer checks tripled | 0.05 | 0.01 |
| etcd | `GOMAXPROCS=1` | 0.07 | 0.04 |
| All | | 1.15 | 0.60 |

The launcher already tripled the timeouts of Kafka, Patroni and etcd, but not the builders' 2 s session
or the 300 ms and 1.5 s after which a root counts as silent. `Timeouts` now scales them all.

## Under the test's load

| Variant | Saved writes | Timed-out attempts | Saved p99 in the fault |
| --- | --- | --- | --- |
| Before | 2,318 | 19,287 | 102 s |
| Idle cuts, and C1 with the serial collector for commands | 6,068 | 6,391 | 33 s |
| The same without hints | 13,693, in a longer run | 4,641 | 45 s |
| The same without hints and with one worker for each pool | 4,259 | 18,502 | 94 s |
| Idle cuts, and all nodes at autogroup nice 10 | 3,516 | 48,985 | 156 s |

The load lasts until the first fault has ended, so a request can exceed 3 minutes only if that fault
takes about as long. It took 75 to 150 s, mostly in `local status`, which needs 4 s of CPU time and
shares the checker's tenth of the machine. Its probes now wait 15 s on such machines, and 6 s elsewhere, instead of 2 s;
that gain was not measured alone. No run in this table had a violation other than ISOLATION, not even
the first, so the failure itself was not reproduced here. The spread between runs is larger than
most differences, and only the first step was kept.

Without faults, for 40 s:

| Variant | Saved writes | Timed-out attempts |
| --- | --- | --- |
| Idle cuts | 2,061 | 6,211 |
| Huge pages and a young generation of 32 MiB | 2,127 | 6,337 |
| `SCHED_BATCH`, without hints | 2,620 | 5,188 |
| The checker on two other cores | 2,346 | 7,800 |
| Builders and edge nodes at nice 6 and 4, and a third of the propagation samples | 3,191 | 4,213 |

The last gain was not kept: it would slow the restart of an edge node, and so lengthen the fault. The lower
sampling rate was kept.

## Wrong guesses

- *Compilation is the main cost.* Nodes already ran C1 only. In the first 30 s under load, the
  interpreter took 21% of the samples, the JVM itself (loading, linking, compiling) 19%, compiled code
  36% and the kernel 13%, and no compiled method had 1%. There is no hot spot to remove.
- *Batching harder would help.* An API node already ran only 8 to 10 transactions a second.
- *The nodes are too slow for a 2 s timeout.* In the last run above, one API node answered all 2,274
  writes that it received, in 160 ms on average. The checker gets a tenth of the CPU time, polls with up to 4,096
  threads, and times out in its own queues.

## What remains

With all changes, the test's flags gave 13,353 saved writes, 3,157 timed-out attempts and a saved p99
of 23 s. A run of 120 s without faults had no failover. Two such cores are still saturated by this
load: the checker measured a p99 of 23 s beside a rebuild in that run.

A later pair of runs gave 10,556 saved writes with a saved p99 of 41 s, and again no failover in 120 s.
`bin/test` took 27 minutes on two cores, twice. `PromisesTest` passed both times, in 274 and 228 s. In the
second run `PlantedBugTest` missed its blocked neighbors; the cause was not established.

A later full run on 4cb380a failed `PromisesTest`: 41,132 writes timed out, and clients were still failing after 3 minutes. An
earlier test had left an idle default cluster running on the same two cores, and the machine's other cores were busy. That test
now stops its cluster. The collapse under CPU starvation itself is not fixed.
