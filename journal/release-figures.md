# Figures of release 0.1.0

The measurements that were published with `b055e2c`, each from the commit that it names. Current ones are in [Performance](../docs/performance.md).

## Performance

Hardware: one virtual machine with 32 cores, 125 GiB and one disk, which the 16 processes of the default local
cluster and the load generator share. Durability is the default. Benchmarks gives the method,
Roofline the stages, and Capacity the figures on separate machines.

The headline table and the peers ran on an Intel Xeon. All other figures are from an AMD EPYC machine, on which a change at steady load takes about twice as long.

Every command is `bin/sablewire bench ...`. Each figure is one run on the stated commit. The host has other
tenants, so figures vary between machines of this kind; *steal* is the time that the CPUs waited for the host, in cores.
Every run with writes was read back through DNS; `verify` ran only where stated.

### Headline

`headline --zones 1M --records 60M` on `d5a2e6d`, about 8 minutes. `verify` was clean in each run. Times are in ms.

| | Seed 71 | Seed 72 | Seed 73 |
| --- | --- | --- | --- |
| **Headline p99** / p99.9 / maximum | **58** / 93 / 105 | **79** / 134 / 152 | **61** / 91 / 112 |
| Edits to the giant's neighbors, p50 / p99 | 15 / 44 | 17 / 59 | 13 / 46 |
| Edits to the giant | 19 / 58 | 22 / 77 | 18 / 60 |
| Setting changes on the giant | 19 / 56 | 21 / 79 | 17 / 61 |
| All changes during the upload, before the timed window: p50 / p99 / maximum | 15 / 66 / 123 | 22 / 86 / 168 | 13 / 65 / 121 |
| Rewrite, s | 112 | 123 | 101 |
| Peak RSS of API, builder and edge, MiB | 2,045, 956, 2,055 | 1,965, 1,035, 1,939 | 1,906, 982, 2,043 |
| Steal | 0.9 | 1.8 | 0.2 |

The largest stages are the two that flush to the shared disk: the edge log, 6 / 24 ms in the first run, and the commit, 2 / 20 ms. Edits to the giant also queue
for its row lock and behind its sweep's ranges; a lower `--sweep-range` trades the sweep's rate for that wait. **A contended host is much slower**: with 20M records
on 24 cores, the p99 was 41 ms without steal, 120 ms at a steal of 4.7, and 380 ms at 12.8 (`509c0a2`).

With the sweeping builder killed (`headline --records 20M --victims builder --duration 10`), the slowest change took
2.2 s, the headline p99 was 1.55 s, and the rewrite finished in 72 s. `verify` was clean; `b5f2080`, steal 0.9, a test suite on 2 cores.

### Steady load and peers

`steady --rate R --target T --duration 10`: 10,000 zones, three replicas, in alternating rounds. Sablewire was warm and stayed up,
idle, during the other runs; peers started afresh each time. One generator measured all of them, with `--warmup 4`.
p50 / p99 in ms, and steal in parentheses. Commit `3cc263a` on 30 cores, with a test suite on the other two.

| Changes/s | System | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- | --- |
| 920 | Sablewire, `rfc2136` | 5.6 / 8.1 (0.0) | 7.1 / 21 (1.7) | 6.3 / 10 (1.2) |
| 920 | Sablewire, HTTP | 5.6 / 14 (0.1) | 5.8 / 10 (0.5) | 6.2 / 12 (0.9) |
| 920 | BIND 9.18 | 23.0 / 52 (0.1) | 47.3 / 131 (2.7) | 26.7 / 75 (1.0) |
| 920 | Knot 3.2 | 1,018 / 1,905 (1.3) | 1,022 / 1,911 (4.1) | 1,026 / 1,903 (5.3) |
| 100 | Sablewire, `rfc2136` | 6.9 / 9.0 (0.0) | 6.2 / 7.9 (0.0) | 6.7 / 8.7 (0.0) |
| 100 | BIND 9.18 | 6.6 / 12 (0.1) | 7.3 / 15 (0.6) | 6.8 / 13 (0.0) |
| | *The AMD machine, on a contended host* | | | |
| 920 | Sablewire `1f0090c`, HTTP | 15.3 / 31 (0.6) | 18.6 / 34 (1.8) | 17.5 / 31 (1.3) |
| 920 | The baseline `8c13c8a`, HTTP | 28.8 / 75 (0.7) | 37.7 / 97 (1.4) | 30.4 / 72 (0.9) |
| 920 | BIND 9.18 | 36.7 / 75 (0.6) | 45.1 / 117 (2.5) | 40.1 / 219 (0.9) |
| 100 | Sablewire `1f0090c`, `rfc2136` | 15.4 / 27 (0.5) | 15.3 / 25 (0.6) | 14.0 / 21 (0.1) |
| 100 | BIND 9.18 | 10.5 / 17 (0.4) | 12.3 / 22 (0.5) | 10.3 / 20 (0.0) |

On the Intel machine at 920 changes/s, Sablewire has at most a quarter of BIND's median and a sixth of its p99; its nodes use 8 cores.
**At 100 changes/s the medians are about equal, and on the AMD machine BIND's is lower.**

### Throughput

On `b5f2080`, `throughput --duration 600` saved 10,000 new names a second for 10 minutes at **p50 53 ms, p99 522 ms** and a maximum of
2.2 s. None was refused and `verify` was clean. It ran on 30 cores, of which the nodes used 20. The generator's own
delay, which these figures include, reached 1.9 s.

`throughput --rate R --warmup 6 --duration 12` on one warm cluster, with `--connections 4096` from 20,000; steal at most 0.5:

| Offered changes/s | 2,000 | 5,000 | 10,000 | 20,000 | 30,000 | 40,000 | 50,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Saved/s | 1,987 | 4,997 | 10,038 | 20,423 | 27,443 | 38,361 | 32,150 |
| p50, ms | 23 | 31 | 41 | 67 | 423 | 1,575 | 7,219 |
| p99, ms | 45 | 52 | 81 | 427 | 1,345 | 2,143 | 8,787 |

From 30,000 the write's reply accounts for most of the latency. No timed change was refused.

### Bursts and setting flips

| Command | Result | Commit |
| --- | --- | --- |
| `burst` | Last reply after 1.02 s, visible 34 ms later; 32 builds; none refused | `84ffe2f` |
| `burst --count 20` | Last reply after 7.2 s; each zone visible at most 823 ms after its own; at most 213 builds; none refused | `4cb380a`, steal 1.7 |
| `setting-flip --records 60M` | 2 keys, 0 rows; p50 18.8 ms, against 17.8 ms on 5 records | `15f8455`, 18 cores |

### Giant zones

`full-build --records N`, and `zone-file --records 100M --victims builder --duration 60`, in which the builder was killed
after 45.9M rows. Commit `31ba3ca`, fresh clusters, no edits; `verify` was clean. A build in which nothing differs writes 2 keys.

| Records | Upload | Until visible | Records/s | Nothing differs | Everything differs | Builder peak RSS | `verify` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6M | 9.9 s | 22.5 s | 266,000 | 3.4 s | 9.3 s | 887 MiB | 5 s |
| 20M | 12.9 s | 41.9 s | 477,000 | 9.4 s | 26.8 s | 895 MiB | 17 s |
| 60M | 37.7 s | 117.4 s | 511,000 | 27.3 s | 73.5 s | 888 MiB | 27 s |
| 100M | 60.7 s | 193.3 s | 517,000 | Not run | Not run | 882 MiB | 39 s |

### Faults

`fault` and `fault --pause` at 10,000 changes/s, about 7 minutes each; the node is down for 10 s. p99 of each window, in seconds. In these
runs no change was refused or lost, and `verify` was clean.

| Node | Killed | From its restart until 10 s after it is ready | Restart time | Paused | After it resumes |
| --- | --- | --- | --- | --- | --- |
| API | 0.43 | 1.4 | 16 | 3.1 | 1.1 |
| Builder | 2.3 | 1.2 | 20 | 2.0 | 0.30 |
| Edge | 0.38 | 0.27 | 23 | 0.11 | 2.9 |
| Kafka leader of the change log | 2.3 | 0.52 | 10 | 1.7 | 0.37 |
| Kafka leader of the edge log | 2.1 | 0.30 | 10 | Not run | |
| Database primary | 2.99 | 0.89 | 48 | 4.8 | 0.26 |

The kills of brokers and of the database are from `1f0090c`, with a steal of 0.3; the slowest change took 3.4 s. The other kills are from `15f8455` on 28 cores. A former primary recovers, rewinds and
replays the WAL since its last checkpoint, so its restart grows with the load before it: here 1 GB of WAL. The pauses are from `4cb380a`, with a steal
of 2.8; the slowest change took 5.9 s. A paused API node costs the generator's request timeout of 1.5 s.

### Width

`width --records 500k` on `84ffe2f`, one request at a time; `verify` was clean. Capacity has DNS queries.

| p50, ms | Edit, until live | Setting, until live | 1,000 RRsets, until live | Reads |
| --- | --- | --- | --- | --- |
| 5 records, timed first | 25 | 22 | 77 | 2 to 11; listing zones 24 |
| 500,000 records | 18 | 16 | 72 | 2 to 8 |

| Shape of 500,000 records | Import until live, s | Export, s | Edit until live, p50, ms |
| --- | --- | --- | --- |
| Names of 81 labels | 2.6 | 3.6 | 19 |
| RRsets of 1,000 records | 1.2 | 0.3 | 17 |
| Delegations | 1.5 | 0.9 | 14 |
| Wildcards | 1.4 | 0.7 | 13 |

An emptied edge node gave its first answer 4.8 s after its start, with 239 MiB on disk, and that answer was current
(`edge-restore --zones 1k --records 1M` on `4cb380a`). A node now also waits for 2 s without lag.

### Many zones at once

| Command | Result | Conditions |
| --- | --- | --- |
| `many-rebuilds` | 1,000 rebuilds of 50,000 records in 57.8 s; p99 116 ms for 920 changes/s beside them; `verify` clean | `fcc9547`, on 18 saturated cores |
| A setting flipped on 1M zones through SQL and Kafka | 69 s; p99 177 ms for 920 changes/s on other zones; `verify` clean | `6f306cf` |

## Roofline

Where a change's time and a sweep's resources go, beside the limits of the machines in Performance.
**Most stages of one change are more than twice their limit**; the journal says why.

### Primitives

`bin/sablewire bench primitives` and `pgbench`, one run each; p50 / p99 in ms.

| Operation | Intel | AMD |
| --- | --- | --- |
| Round trip to a parked thread | 0.078 / 0.18 | 0.012 / 0.14 |
| Loopback TCP round trip: 1 ms apart; back to back | 0.13 / 0.31; 0.024 / 0.04 | 0.033 / 0.26; 0.086 / 0.16 |
| Append 200 bytes and `fdatasync`; overwrite instead | 0.29 / 0.70; 0.25 / 0.46 | 0.24 / 0.47; 0.17 / 0.30 |
| PostgreSQL `SELECT 1`, 500 a second | Not run | 0.10 / 0.38 |
| PostgreSQL one-row insert with a synchronous standby, 500 a second | Not run | 1.15 / 2.1 |
| One thread, 16 MiB at a time: flushed append; loopback TCP; memory copy | 774 MB/s; 2.7 GB/s; 13 GB/s | 324 MB/s; 2.2 GB/s; 17 GB/s |

### One change

Mean ms from `bench steady` on `3cc263a` and the Intel machine, one run each, with a steal of 0.5 and 0.1. The limit counts 0.13 ms for a round trip and 0.29 ms for a flush.

| Stage | Necessary work | Limit | 100 changes/s | 920 changes/s |
| --- | --- | --- | --- | --- |
| HTTP: authenticate, parse and queue | | near 0 | 0.10 | 0.05 |
| Write queue | | near 0 | 0.08 | 0.08 |
| Lock and read | 1 round trip | 0.13 | 0.62 | 0.42 |
| Commit | 2 round trips, 2 flushes in series | 0.84 | 1.84 | 1.31 |
| Hint | 1 round trip | 0.13 | 0.51 | 0.30 |
| Builder queue | | near 0 | 0.08 | 0.05 |
| Snapshot and store reads, compile and diff | 1 round trip | 0.13 | 0.87 | 0.61 |
| Edge log, until acknowledged | 2 round trips, 1 parallel flush | 0.55 | 2.37 | 1.99 |
| Apply | Memtable inserts | near 0 | 0.13 | 0.09 |
| Not timed: the generator's request and its polls | 2 round trips | 0.26 | about 1.7 | about 0.7 |
| **Visible on three nodes (median)** | | **2.0** | **8.3** | **5.6** |
| Beside the edge log: from the leader's append until a root has the frame | 1.5 round trips, 1 parallel flush | 0.49 | 1.85 | 1.32 |
| Change log, which delays only the reply | 2 round trips | 0.26 | 1.48 | 0.95 |

The untimed row is the median total minus the sum of the means, so it is approximate.

### A giant zone, per record

`bench full-build --records 10M` on `46d829b` and the AMD machine, one run, with `/proc` and `/sys` counters read at each phase. Figures cover
all replicas, and disk bytes include the write-back of the previous phase. Nothing was read from disk.

| | Upload of a re-import | Sweep, nothing differs | Sweep, everything differs |
| --- | --- | --- | --- |
| CPU, µs: API | 2.40 | 0.14 | 0.24 |
| PostgreSQL | 0.59 | 0.31 | 0.73 |
| Builders | 0.06 | 1.49 | 2.32 |
| Brokers | 0.07 | 0.25 | 0.79 |
| Three edge nodes | 0.07 | 2.12 | 8.48 |
| Bytes over loopback | 101 | 66 | 137 |
| Bytes written to disk | 149 | 40 | 308 |
| Limit, µs: that CPU time on 32 cores | 0.10 | 0.13 | 0.39 |
| Limit, µs: those bytes on one TCP connection | 0.05 | 0.03 | 0.06 |
| Limit, µs: those bytes at 324 MB/s | 0.46 | 0.12 | 0.95 |
| **Elapsed, µs** | **0.48** | **0.44** | **1.17** |

These limits take the product's CPU time and bytes as given; less work for each record would lower them.
