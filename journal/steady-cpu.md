# Cores at 920 changes a second

## Problem

The default local cluster must use at most 4 cores at 920 changes/s; the goal is 2. The last figure, 5.0, had left out PostgreSQL. With it, `c8a9e15` used 7.6 to 8.1.

## Where the time goes

`/proc/PID/task/*/schedstat` by thread name, and async-profiler on six nodes:

- The nodes make 78,000 context switches a second, 85 for each change, and run for 0.1 ms after each. Profiles are flat, with 20 to 40% in the kernel.
- Nothing spins. An idle cluster makes 6,800 switches a second; on a busy machine they cost 1.0 cores, of which no kind of thread had more than 0.11.
- After 90 s of load the JIT compilers still use 0.3 to 0.4 cores, and after five minutes 0.1. Collection uses about 0.1. The probes' queries use 0.1 at `--timed-rate 20`.
- The rest follows transactions, not changes. At 655 transactions a second the cluster used 8.05 cores, and at 260 it used 5.41: about 6.7 ms of CPU time for each, in 13 nodes.

## Trials

One otherwise idle virtual machine with 32 AMD EPYC cores, `bench steady --timed-rate 20 --warmup 80 --duration 15`, one run each, without steal. The CPU sets were applied
in turn to the first row's cluster, after a headline run.

| Variant | API | Builders | Edge | Brokers | Database | All | p50 / p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Defaults | 1.11 | 1.18 | 1.48 | 2.02 | 2.20 | 8.05 | 15.4 / 24.9 |
| Each node on two cores of its own | 0.97 | 0.91 | 2.00 | 1.68 | 1.82 | 7.45 | 14.1 / 28.3 |
| All nodes on eight cores | 0.79 | 0.77 | 1.18 | 1.52 | 1.69 | 6.03 | 14.4 / 28.4 |
| All cores again | 1.09 | 1.00 | 1.31 | 1.97 | 2.13 | 7.56 | 15.2 / 22.1 |
| One network thread and two request threads in brokers; huge pages for `malloc` | 1.13 | 1.12 | 1.45 | 1.73 | 2.05 | 7.55 | 14.9 / 23.9 |
| `--commit-interval PT0.012S` | 0.72 | 0.85 | 1.18 | 1.48 | 1.12 | 5.41 | 16.8 / 25.2 |
| The same without hints, and with 1 ms between groups and between appends | 0.63 | 1.08 | 1.35 | 1.74 | 1.09 | 5.94 | 17.4 / 27.3 |

| Option | Its own gain | Decision |
| --- | --- | --- |
| Fewer broker threads on one host | 0.3 cores, at no cost in latency | **Kept**, with the three request threads of small clusters |
| A longer commit interval | A third of the CPU time. It adds 3 ms to the headline's median and 5 ms to its p99 ([headline-tail.md](headline-tail.md)) | Stays a flag: the headline matters more, and it would still miss 4 cores |
| Fewer cores for the cluster | A fifth of the CPU time, with 7% fewer switches, so each wake-up is cheaper. p99 rose by 6 ms | Not a default: a rewrite needs 15 cores or more. `taskset` does it |
| Huge pages for `malloc` | None: `bench apply` gave 158,600 and 158,200 edits/s | Dropped |
| No hints | None that this row shows; the shorter intervals cost more | Dropped |
| A pause of 25 ms instead of 10 between polls while hints arrive | Not visible in one run with the other changes, on a slower machine (6.5 cores) | Dropped: it delays changes that have no hint |
| A standing task in the store client's timer, so that a read does not wake its thread | That thread woke 290 times a second in the builders, for 0.01 cores | Kept |

**The target is missed.** The bottleneck is the fixed cost of one transaction in three replicated logs, with each thread woken on an idle virtual CPU.
We had expected idle polling, compilation and collection to explain the gap. They are about a sixth of the total.

On `cc7bbe0` and another machine of this kind, the defaults used 6.65 cores. Machines differed by more than the kept changes gain, so that is no measure of them.
Even `--commit-interval PT0.024S`, with 7.2 changes in a transaction, used 4.62, at a median of 22.5 ms.

## With one writer and hinted builds

At `01b4a845`, with the edge log in Kafka: 250 transactions and about 410 builds a second. `schedstat` by thread, one run at a load average of 30, which had a p50 / p99 of 10.5 / 16.8 ms.

| Cores | | Of which |
| --- | --- | --- |
| Brokers | 1.23 | Requests and replication of both logs: 1.06 |
| Database | 1.18 | Writes 0.37, builds 0.34, replication 0.35 |
| Edge | 1.02 | Applying 0.35, reads and appends 0.34, the probes' queries 0.17 |
| API | 0.82 | HTTP and forwarding 0.32, writers 0.15 |
| Builders | 0.67 | Workers 0.22, gRPC 0.16 |
| All, with etcd | 5.01 | The compilers: 0.28 |
| All, just after the load | 0.79 | The compilers 0.14, etcd 0.075, the brokers' requests 0.05; no other kind of thread above 0.03 |

A build costs PostgreSQL 0.8 ms for about two changes. Over half of its statements' time is the executor's start, spread evenly over four statements, and `perf` shows no function of PostgreSQL above 4%.

| Option | Its own gain, one run | Decision |
| --- | --- | --- |
| `linger.ms=8` for the change log, which hints keep off the path to the edge | 0.3 cores | Not a default: the reply's median rose from 6.9 to 11.9 ms. `--kafka-config` sets it |
| Reusing the last worker and its backend; tried as `--workers 1` | A sixth of PostgreSQL's time for each wake-up, or about 0.05 cores | Not built |

**The 4 cores are still missed**, and so are 300 µs for a change. At `37039d84`, with the changes to the write path and the edge, `throughput --rate 35k` kept up with one writer and took 404 µs:
API 114, database 106, edge 96, builders 57, brokers 29 (one run, load average 89).

## The stages again, and what else did not help

An idle machine with 32 AMD EPYC cores. `bench steady --warmup 45 --timed-rate 20 --duration 10`, alternating, on fresh clusters. The later commit has the [check of forwarded writes](overtaken-writes.md), the first two options below, and unrelated features.

| | p50 / p99, ms | Cores |
| --- | --- | --- |
| `b32c5827` | 15.4 / 23.6; 14.0 / 20.9; 13.0 / 21.1 | 6.62; 6.07; 5.50 |
| `66764a0d` | 15.6 / 25.7; 14.3 / 22.8; 14.3 / 23.0 | 6.87; 6.08; 5.92 |

**Nothing was gained, and each pair is slightly worse.** The check's statement adds about 0.2 ms to the lock. The 8.4 to 10 cores of the [previous figures](time-on-one-machine.md) came from a warm-up of 20 s and 250 timed changes a second.

| Stage of `b32c5827`, second run | Write queue | Lock | Commit | Hint | Build | Edge log | The rest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p50, ms | 2.0 | 0.95 | 2.5 | 0.3 | 1.4 | 4.4 | 2.4 |
| p99, ms | 5.6 | 2.4 | 5.4 | 1.4 | 4.1 | 10.5 | |

The cluster makes 54,000 context switches a second, 215 for each transaction, and runs for about 0.1 ms after each. In profiles of five nodes and the primary's backends, no method stood out:
sending a wake-up and being woken are the largest leaves everywhere. The change log's append, which flushes nothing, takes 2.4 ms, so the edge log's two flushes are less than half of its stage.

The options were switched within one running cluster, in two windows of 7 s each. Cores exclude the compilers, which used 0.2 to 0.6.

| Option | p50, ms | Cores | Switches/s | Decision |
| --- | --- | --- | --- | --- |
| None; the first and the last window | 15.4, 22.8 | 6.05, 6.62 | 54,000, 49,000 | The last was disturbed, so the rows are better compared with each other |
| Wait 0.4 ms for the other builder's append, and allow 500 appends a second | 14.1, 14.3 | 5.32, 5.55 | 53,000 | Built with 0.5 ms and the old limit in `66764a0d`, and removed after the runs above |
| Wake the build worker that ran last | 14.7, 14.5 | 5.66, 5.49 | 54,000 | Built in `30558c7f`, and removed with it |
| No limit on the rate of appends | 14.7, 15.4 | 5.89, 6.18 | 55,000 | Dropped |
| 40 ms between the builders' polls, and a fifth of the propagation samples | 14.4, 15.7 | 5.58, 5.71 | 53,000 | Dropped |
| A commit interval of 2.5 ms, and no limit on appends | 13.2, 13.6 | 6.90, 6.95 | 66,000 | Dropped: a fifth more CPU time for 1 ms |
| Another cluster: one builder, `CompileThresholdScaling=0.2` and compact object headers | 14.5, 15.1 | 4.98, 5.15 | 47,000 | Dropped: it limits a shard to one builder, and still misses both targets |

The remaining timers thus trade one target for the other. Both need fewer hops: the [roots' log](root-log.md) saves 2 ms and 0.6 cores, and one process for the writer and the builder would save two more wake-ups.
[One event record](commit-hints.md#one-event-record) and [time partitions](write-round-trips.md#time-partitions-of-changes) were not built, for the reasons measured there. The AOT cache's profiles and the cost at saturation were not measured again.
