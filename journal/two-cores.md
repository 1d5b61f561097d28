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

## Later runs

With all changes, the test's flags gave 13,353 saved writes, 3,157 timed-out attempts and a saved p99
of 23 s. A run of 120 s without faults had no failover. Two such cores are still saturated by this
load: the checker measured a p99 of 23 s beside a rebuild in that run.

A later pair of runs gave 10,556 saved writes with a saved p99 of 41 s, and again no failover in 120 s.
`bin/test` took 27 minutes on two cores, twice. `PromisesTest` passed both times, in 274 and 228 s. In the
second run `PlantedBugTest` missed its blocked neighbors; the cause was not established.

A later full run on 4cb380a failed `PromisesTest`: 41,132 writes timed out, and clients were still failing after 3 minutes. An
earlier test had left an idle default cluster running on the same two cores, and the machine's other cores were busy. That test
now stops its cluster.

## The collapse was in the client

A full run on a7022eb took 34 minutes and failed only `PromisesTest`: 20,140 attempts timed out. We had assumed that the nodes
were busy with abandoned requests. But only 940 of those attempts had reached the database, and the timed edits, which have their
own threads, kept a saved p99 of 1.9 s. In a run with the same flags, the API nodes replied in 190 ms on average and dropped three writes.

Linux divides CPU time among sessions, and each node has its own, so the checker got a quarter of a core. There the JDK's
asynchronous HTTP client passed each request through several queues, and the 2 s timeout expired in them. Each timeout closed a
connection, and the retry cost more than the first attempt. The same share also had to run `local status` and `local start`,
so the first fault lasted about the 3 minutes for which a request may fail.

The test's flags on two cores, with data in memory, one run each:

| Variant | First fault | Saved writes | Timed-out attempts |
| --- | --- | --- | --- |
| Before | 179 s | 13,012 | 8,579 |
| Nodes at autogroup nice 6 | 194 s | 12,831 | 13,113, and 26,794 replies of 429 |
| At least 250 ms between shared transactions | 216 s | 8,254 | 15,888 |
| Blocking I/O in the checker's HTTP client | 519 s | 41,187 | 14 |
| The same, and fault commands in their own session | 150 s | 10,237 | 124, and 3,554 replies of 429 |

The last two changes were kept. No limit, rate, seed or assertion changed: a timeout now means that the server sent nothing for
2 s. The writes that succeed no longer leave as much CPU time for reads, so the checker made about 30 DNS queries a second instead of 40 to 80.
The first two variants were one-line experiments and were not committed. Spacing the transactions did not lower the nodes' CPU time.

Building only the named subcommand's parser cut `local stop --help` from 1.0 to 0.65 s of user time, in three runs each.
Its gain was lost in the noise of `local status`, which spends about 2.5 s on loading 6,600 classes.

`PlantedBugTest` had a race of its own. Its false `in_sync` shows only while a sweep is open, which was 3 s, and one status request
waits for 1 s. Two runs found 2 and 0 violations. With a sweep of 10 s, one run found 7.

## Runs after those changes

`BenchmarkTest` failed once, when a cold API node refused 74 requests. New clusters now warm up too (journal/recovery.md).
`PromisesTest` passed three times out of three, in 237 to 252 s.

A full run on d9ad9b1 took 39 minutes and failed one test of 672: `PlantedBugTest` ran out of file descriptors. Its four
checkers and their proxies share one process. With the blocking client every attempt reaches the proxy, which is starved too
and forwards requests whose clients have left. The blocking client probably caused this failure; the class had passed before it.

| `PlantedBugTest` on two cores | Result |
| --- | --- |
| A proxy on platform threads, with at most 128 requests | Stopped after 6 minutes with 2 of 17 checks done. The API node replied in 37 ms on average |
| The same, and one check at a time for each two cores, up to four | Passed in 238 s, once. The false `in_sync` was found 64 times |

The whole suite then passed on two cores on 6b76546, in 36 minutes, with its data in memory.

## The suite with about 50 system test classes

These runs had their data on disk, and used two pinned cores at nice -10 of a 32-core VM whose load average was 30 to 280.
From partway through the first run, a script gave each new session that priority too, after up to 2 s. That distorted the CPU
shares. The largest sampled memory use (PSS) was 10.5 GiB.

| Commit | Tests | Time | Result |
| --- | --- | --- | --- |
| 021f89a | All | 89 min | `BuilderHandoverTest` failed: it started one builder without the launcher's timeout factor. Fixed |
| 1c0f6ac | All | 84 min | Only `PromisesTest` failed |
| 8b0b766 | Seven classes | 16 min | Only `PromisesTest` failed |

`PromisesTest` thus passed once in three runs. In each failure one write was still failing after
3 minutes, last with `Broken pipe`, while 22,799 and 10,368 others were saved. The first fault took 277 and 182 s.

We guessed that the checker's virtual threads starve. With platform threads in `Tasks`, both of two runs failed too, and the saved
p99 in the first fault rose from 4 and 15 s to 64 and 86 s. That change was not kept. Those runs reported the HTTP client's
`IllegalStateException: Endpoint not acquired / already released`, probably from the cancellation of an upload.

## Starved virtual threads

We next guessed that the API refused an upload before the client had sent it. But the failing writes were all small edits. Two runs
with a kept history did not fail, and yet showed the cause: single attempts lasted up to 110 s despite their timeout of 2 s, and none
that ended in `Broken pipe` was shorter than 10 s, the API's timeout for a TLS handshake. One such stall of 3 minutes fails the test.

The checker gets a fifth of a core. Its thread dumps showed 1,100 to 1,300 virtual threads that had not begun to run. The JDK's
scheduler drains one queue before it scans the others, so a thread that was woken in another queue could wait for long. One thread
stayed runnable for over 30 s, and it was next in line for the monitor of `SecureRandom`, which idempotency keys and handshakes need.
Up to 80 others waited for that monitor, and so did a platform thread of the timed edits. The earlier guess of starvation was thus right.
Platform threads probably failed because all 1,300 requests then start at once, each with a handshake.

`Tasks` now keeps unstarted tasks in its own queue, starts a batch, and waits for a timer, which fires only when the scheduler scans.
Rates, permits, timeouts, the seed and all checks are as before. A cancelled upload now always counts as a timeout.

The test's flags on two cores, one run each:

| Variant | `Broken pipe` | Saved writes: p99 | Slowest, except imports | Saved writes/s | DNS reads/s |
| --- | --- | --- | --- | --- | --- |
| Before | 141 | 25 s | 113 s | 64 | 37 |
| Before, again | 465 | 38 s | 74 s | 64 | 33 |
| Batches of 8 tasks for each core | 38 | 11 s | 38 s | 57 | 27 |
| **Batches of one task for each core** | 0 | 2.5 s | 15 s | 46 | 17 |

The starved checker sends fewer requests than before. The narrowest margin is now the first import of the giant zone: 32 s of an
attempt's 40 s, after which it would be repeated. Later ones took 10 to 22 s.

`jcmd Thread.dump_to_file` crashed the checker's JVM (Temurin 25.0.3) in one of seven dumps, which ended one further run.

`bin/test` on two pinned cores at the default priority, with data on disk and a load average of up to 100:

| Code | Tests | Time | Result |
| --- | --- | --- | --- |
| fa76542, before the fix | All that need no external test data | 89 min | Only `PromisesTest` failed, with 10 violations of RECOVERY |
| f891892 with 54d4bc6 (the fix) and e4c06a2 | All 978 | 88 min | Passed; `PromisesTest` in 462 s |
| d4e03ba | The 8 test classes that had changed since, `PromisesTest`, and 5 more | 26 and 7 min | Passed; `PromisesTest` in 467 s |

The suite was not shortened. Its seven slowest classes take half of the time.
A class archive would cut a node's start by 40% (recovery.md), but needs a class path of jars and a training run for each build.
