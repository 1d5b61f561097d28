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
