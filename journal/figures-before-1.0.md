# Figures before release 1.0.0

The measurements that the manual published before it had one table, each from the commit that it names. They were moved here unchanged, apart from their links.

## One machine

The headline and the 60M imports are of `d47542b4`, and the steady load of `66764a0d`. Other figures are of the earlier commit that they name, and were not remeasured.
Unless noted, each run had a virtual machine with 32 AMD EPYC cores, 128 GiB and one disk, which the 16 nodes of the default
local cluster and the load generator share. Durability is the default. Every command is `bin/sablewire bench ...`, and lists of figures are separate runs.
Benchmarks gives the method, Roofline the stages, and Capacity peak rates on separate machines.

The host has other tenants. *Steal* is the time that the CPUs waited for it, in cores; tails grow with it.

## Targets

A single figure is the median of three runs.

| Measure | Must hold | Goal | Measured | Result |
| --- | --- | --- | --- | --- |
| Headline p99 | 40 ms | 15 ms | 71, 73, 41 ms | **Missed** |
| Rewrite of 60M records, beside the headline's load | 75 s | 30 s | 46, 48, 41 s | Holds; goal missed |
| Import of 60M records: all, 1% or none differ | 75 s each | 30, 20, 15 s | 25, 34, 16 s; one run | Holds; only the first goal is met |
| Largest zone, builder under 2 GiB | 200M records | 400M | 400M in 116 s; one run | Goal met |
| 920 changes/s, p50 / p99 | 10 / 20 ms | 4 / 10 ms | 14 / 23 ms | **Missed** |
| Cores at 920 changes/s | 4 | 2 | 6.1 | **Missed** |
| p99 beside many imports | 250 ms | 60 ms | 226 to 636 ms (`9b5ac332`) | **Missed in two runs of three** |
| Other accounts' p99 beside large edits | 250 ms | 60 ms | 93 to 219 ms; one run of each load (`cc9cf207`) | Holds; goal missed |
| Other accounts' p99 beside a flood of small edits | 250 ms | 60 ms | 278 and 406 ms; 1,261 under steal | **Missed** |
| Backlog of 60 s at 10,000/s: a new edit's p99; the drain | 2 s; 15 s | 250 ms; 4 s | 2.6 to 2.9 s; about 9 s; one run (`cc9cf207`) | **p99 missed**; the drain holds |
| Setting flip | 4 keys, no rows | As on 5 records | 2 keys, 0 rows, on 1M records (`cc7bbe0`) | Goal met |
| Burst of 10,000 | 300 builds; 1 s after the last reply | 250 ms | 89 builds; 12 ms (`cc7bbe0`) | Goal met |
| Builder peak RSS, in the headline | 2 GiB | 1 GiB | 1,153, 1,118 MiB (`712a6fd0`) | Holds; goal missed |

## Headline

`headline --zones 1M --records 60M`, on three fresh clusters. All read their values back; `verify` ran only in the third, and was clean. Latencies are p50 / p99 in ms, over the 120 s from the first byte.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Edits to the giant's neighbors | 18 / 55 | 16 / 55 | 15 / 32 |
| Edits to the giant | 20 / 66 | 18 / 67 | 17 / 40 |
| Setting changes on the giant | 21 / **71** | 18 / **73** | 17 / **41** |
| The burst | 106 / 181 | 65 / 96 | 70 / 140 |
| Worst p99 during the rewrite alone; slowest change | 100; 274 | 112; 185 | 64; 193 |
| Rewrite, first byte to visible, s | **46** | **48** | **41** |
| Cores of all nodes | 11.2 | 9.7 | 9.4 |
| Steal | 0.20 | 0.01 | 0.01 |

The slowest changes meet slow flushes during the load, the burst, or the giant's switch of 0.2 s. The load runs at `--import-rate-mib`.
The [journal](time-on-one-machine.md) has the phases.

## Full builds

`full-build --records 60M --no-verify`: one run, without edits or steal.

| Case | Until visible, s | Image bytes that the edge nodes downloaded, in sum |
| --- | --- | --- |
| Every record differs | 25 | 2,053 MB |
| 1% differ | 34 | 22 MB |
| None differs | 16 | 0 |
| A rebuild in which nothing differs | 12 | Not recorded |

On `28dbca75`, `zone-file --records 400M --no-verify` took 116 s, on one node of each role and no standby. The image has 6.6 GB. The builder had `-Xmx1g` and peaked at 968 MiB of RSS, and the API node at 2,055 MiB.

## Comparison with BIND

On `cc7bbe0`: `steady --rate R --duration 8`, with `--target rfc2136` and `--target bind`. Both get the same signed updates and are timed on three replicas.
Times are p50 / p99 in ms.

| Cores | Changes/s | Sablewire | BIND 9.18 |
| --- | --- | --- | --- |
| 32 | 920 | 16 / 25, 15 / 24, 17 / 25 | 28 / 52, 33 / 61, 30 / 56 |
| 32 | 100 | 10 / 18, 12 / 18, 12 / 22 | 10 / 21, 13 / 24, 12 / 21 |
| 2 | 100 | 230 / 459, 196 / 358, 177 / 323 | **32 / 83, 31 / 87, 31 / 74** |

- **32 cores:** 10,000 zones, in alternating rounds. Both sides had 10 s of untimed load before each window, or 6 s at 100/s. BIND started afresh each time.
  Sablewire had also run 75 s of load for its JIT compilers, and stayed up, idle, during BIND's runs. Steal was 0.5 in BIND's second run at 920/s, and otherwise below 0.1.
- **2 cores:** `taskset`, generator included, and 1,000 zones. The systems ran one after the other, with 8 s of untimed load before each window and 30 s before
  Sablewire's first. **BIND is about six times as fast here**: the default cluster's 16 nodes saturate two cores.

## CPU at steady load

`steady --warmup 45 --timed-rate 20 --duration 10`: 920 changes/s over HTTP, on three fresh clusters, without steal. Figures are cores, and include the JIT compilers.

| Run | API | Builders | Edge | Brokers | Database | All, with etcd | p50 / p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1.03 | 1.19 | 1.62 | 1.53 | 1.40 | **6.87** | 15.6 / 25.7 |
| 2 | 0.94 | 1.07 | 1.29 | 1.42 | 1.28 | **6.08** | 14.3 / 22.8 |
| 3 | 0.91 | 1.06 | 1.24 | 1.39 | 1.23 | **5.92** | 14.3 / 23.0 |

## Fairness and backlog

On `cc9cf207`, one run each: 200 accounts send 920 changes/s beside one heavy account. The [journal](fairness.md) has the design.

| Heavy load | Other accounts' p50 / p99, ms |
| --- | --- |
| None | 20 / 31 |
| 2,000 edits/s at names of 240 KB | 45 / 93 |
| The same at 60 KB of random text | 70 / 149 |
| Edits of 500 names, 210,000 names/s | 130 / 219 |

Beside 14,000 small edits at a time, the steady load had 98 / 278 and 101 / 406 ms, and the flood saved 22,000 to 23,300/s without a 429. A third run, with 12 cores of steal, had 320 / 1,261 ms.
The p99 comes from the flood's first seconds; later seconds have about 160 ms.

A backlog of 60 s at 10,000 changes/s drained in about 9 s. In the first two periods of 5 s, new edits had a p50 of 180 to 430 ms and a p99 of **2.6 to 2.9 s**.
A later change addresses that tail, and was measured only with `backlog --small --up=--builders=2 --zones 5000 --duration 30`, once, on a busy machine: 213 / 632 ms, and 7.3 s for 267,000 changes.

## Edits beside imports

On `9b5ac332`: `mixed --zones 2000 --warmup 15 --duration 20`, on three fresh clusters. Steal was at most 0.5.

| Continuous imports | p50, ms | p99, ms | Imported records, millions |
| --- | --- | --- | --- |
| `--importers 32 --import-records 15000 --giants 0` | 43, 62, 46 | **252**, **636**, 226 | 5.4, 4.0, 4.9 |

Each of these imports is one atomic batch, which no edit passes on an edge node.

## Throughput

On `9b5ac332`, `throughput --rate 20k --duration 10` saved 20,000 changes/s in each of three runs, at a p50 / p99 of 83 / 161, 100 / 332 and 75 / 128 ms. Steal was at most 0.5.

On `cc7bbe0`, plot included: `throughput --rate R --duration 10` on one cluster, after 20 s of warm-up for the first rate and 6 s for the others; one run each.

| Offered changes/s | 10,000 | 20,000 | 40,000 |
| --- | --- | --- | --- |
| Saved/s | 10,002 | 20,010 | 30,947 |
| p50 / p99, ms | 40 / 63 | 64 / 105 | 2,726 / 4,324 |
| CPU time of all nodes for each change, µs | 1,389 | 673 | 535 |

![Latency against saved changes a second](latency-load.svg)

## Bursts and flips

All with `--zones 100`; one run each of `cc7bbe0`.

| Command | Result |
| --- | --- |
| `burst`, on a warm cluster | Last reply after 1.02 s, visible 12 ms later; 89 builds; none refused |
| `setting-flip --warmup 3 --duration 8` | 2 keys and 0 rows; p50 18.5 ms, on 1M records and on 5 |

## Separate machines

Measurements on separate machines, and what they imply for ten times the size. Figures for one
machine are in Performance, and the method in Benchmarks.

**Conditions.** Every node had its own virtual machine, with 4 GiB of memory per core, and TLS was on. Traffic went
through software tunnels that use those cores: **a round trip inside one site took 2 ms or more**. Processors differed by up to a factor
of 2, and their steal time was typically a quarter of their run time.
Each figure is one run.

## Changes per second

Each shard had three database nodes of 4 cores, an API node of 8 and a builder of 4. Three brokers had 4 cores each, and three roots 8.
Changes created names in a million Zipf-distributed zones, of which the most popular got 5%. Roots, brokers and primaries got the machines with the least steal. The commit was `d4e03ba`.

`bench throughput --zones 1M --rate R --duration 600 --timed-rate 8` on eight shards. Ranges are over the four or five generators, and no change was refused.

| Changes/s for ten minutes | p50, ms | p99, ms | Limit of 1 s |
| --- | --- | --- | --- |
| 60,500 | 132 to 141 | 372 to 418 | Holds |
| 80,000 | 155 to 162 | 4,774 to 4,784 | **Missed**, mostly in 40 s in which one root ran at half its speed. `verify` was clean |

The goal of 150,000 is missed. `bench saturation --zones 1M --duration 12` raises the rate by 25% at a time. The highest step with p99 under 1 s, on the first generator:

| Shards | Changes/s | p50 / p99, ms | CPU per change, µs | API | Database | Brokers | Builders | Roots |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 32,000 | 253 / 527 | 475 | 88 | 159 | 40 | 34 | 151 |
| 2 | 40,800 | 265 / 601 | 498 | 102 | 173 | 31 | 46 | 143 |
| 4 | 63,500 | 162 / 353 | 511 | 118 | 183 | 31 | 60 | 118 |
| 8 | 100,000 | 119 / 261 | 513 | 149 | 173 | 25 | 66 | 98 |

**Eight shards save 3.1 times as much as one; the target is 4.** Two limits do not grow with shards:

- **One zone's transactions are serial.** Its queue grows above about 6,000 to 11,000 changes/s to that zone, depending on the machines. Other zones keep their latency.
- **Every edge node applies every change**, so the slowest one sets the latency. One root lost up to 54% of its cores to steal for 5 s. See its capacity.

## 30 million zones, a giant and 300 sites

| Part | Machines or data |
| --- | --- |
| Origin | 8 shards of three nodes, 4 builders and 3 brokers, of 4 cores; 2 API nodes and 3 roots, of 8 |
| Sites | 297 relays of 2 cores in four regions, at round trips of 20, 80, 150 and 250 ms, with CUBIC. |
| Data | 30M zones with 389M records, and a giant of 60M: 12 GB and an image of 1 GB on each edge node |

```sh
sablewire bench headline --cluster generated --zones 30M --records 60M --probe-port 7000 \
  --subtract-network-delay --timed-rate 3 --warmup 15 --connections 1024 --query-rate 1000 --no-verify
```

One run of `4f8deaf1`, without `verify`; roles were not placed by steal time. The [journal](time-at-full-size.md) shows where the time goes. Latencies are beyond the network delay.

| Measure | Result | Target |
| --- | --- | --- |
| Edits beside the rewrite, slowest site, p50 / p99 | 273 / 1,274 ms; on the roots 91 / 309 | 300 ms: **missed** |
| The giant's own changes | 23% took over 60 s, on one relay without idle CPU that got the image 110 s after the switch | 300 ms: **missed** |
| The rewrite, first byte until half, 90% and all sites serve it | 128, 139 and 237 s | 240 s |
| A relay's CPU time for it, median and highest | 30 and 71 s | 60 s: **missed** on some relays |
| A relay's CPU time for an edit, median, at 920 and 10,000 a second | 161 and 45 µs | 50 µs: **missed** at 920 |
| 10,000 changes/s for 25 s, slowest site, p50 / p99 | 420 / 1,029 ms | 1 s: **missed** |
| Filling the empty store, beside the database's own load | 17.7 min | 15 min: **missed** |
| All 297 relays start empty, until half and all are ready | 5 and 7.6 min | |

The distribution has changed since. With [104 relays, one shard and 200,000 zones](time-on-104-relays.md), one run of `4e2c393a` pinned no site: the rewrite took 100 s, and the worst stream 96 / 333 ms.
With the origin cut off, 26 restarted relays answered after 7 to 10 s, and four empty ones after 13 to 15 s.

An origin on [three sites](three-sites.md) 20 ms apart took 148 / 276 ms at 920 changes/s. At 10,000 a second, the loss of the primary's site **slowed or refused writes for 21 s**, and for up to 55 s with earlier commits; another site cost 2 to 3.5 s.

`verify --hashes` of 539M keys on 325 nodes took 371 s with the earlier `885ccb9`.

Slow links, changes of parent and DNS under query load were measured only on [release 0.1.0 or before](capacity-of-first-release.md#slow-links).

## Roofline

What a change costs, beside the limits of the machine; Performance has the hardware.
**At 920 a second, a change takes 15.7 ms at the median and 10 ms of CPU time** (`712a6fd0`): about 10 and 20 times the limits below.
The primitives, the limits and the breakdowns of a change are from the earlier `cc7bbe0`, and were not remeasured. Its runs had another warm-up, so the totals are not comparable.
The journal explains the [time](roofline.md) and the [CPU](steady-cpu.md).

## Primitives

`bin/sablewire bench primitives`, the median of three runs.

| Operation | p50 / p99, ms |
| --- | --- |
| Round trip to a parked thread | 0.015 / 0.17 |
| Loopback TCP round trip: 1 ms apart; back to back | 0.033 / 0.28; 0.085 / 0.14 |
| Append 200 bytes and `fdatasync`; overwrite instead | 0.23 / 0.52; 0.18 / 0.33 |
| One thread, 16 MiB at a time: flushed append; loopback TCP; memory copy | 1.2 GB/s (0.3 in one run); 1.8 GB/s; 16 GB/s |

## Time of one change

Mean ms at 920 changes/s, with the stages and options of `cc7bbe0`. The limit counts 0.085 ms for a round trip and 0.23 ms for a flush.

| Stage | Necessary work | Limit | Measured |
| --- | --- | --- | --- |
| HTTP: authenticate, parse and queue | | near 0 | 0.09 |
| Write queue, with `--commit-interval` | | near 0 | 1.23 |
| Lock, read and validate | 1 round trip | 0.09 | 0.76 |
| Commit | 2 round trips, 2 flushes in series | 0.63 | 2.03 |
| Hint | 1 round trip | 0.09 | 0.61 |
| Builder queue, with `--group-interval-millis` | | near 0 | 1.48 |
| Snapshot and store reads, compile and diff | 1 round trip | 0.09 | 1.14 |
| Edge log, with `--append-interval-millis` | 2 round trips, 1 parallel flush | 0.40 | 4.86 |
| Apply | Memtable inserts | near 0 | 0.16 |
| Not timed: the generator's request and its polls | 2 round trips | 0.17 | about 1.3 |
| **Visible on three nodes (median)** | | **1.5** | **13.7** |
| Change log, which delays only the reply | 2 round trips | 0.17 | 2.02 |

The untimed row is the median total minus the sum of the means, so it is approximate.

## CPU, wake-ups and bytes for each change

The limits are estimates for this design, with three copies of everything:

- **Wake-ups.** A change needs 2 for its request and reply. A transaction needs about 30: 8 for its statements and two standbys, 8 for the change log, 4 for the builder's reads and 10 for the edge log.
- **CPU.** A wake-up over TCP costs half of a round trip, at least 0.017 ms. The changes' own work, such as index descents, parsing and memtable inserts, is about 0.1 ms in all nodes.
- **Bytes.** A change has 840 bytes of WAL, an event of 250 and a batch of 150, each stored three times; with requests and reads, about 4 KB cross sockets. Each of a transaction's six flushes writes at least a 4 KiB block.

| For each change | Limit at 1.4 changes in a transaction | Measured: 920/s, defaults | Limit at 7.2 | Measured: 920/s, `PT0.024S` | Limit in large batches | Measured: saturated |
| --- | --- | --- | --- | --- | --- | --- |
| CPU of all nodes, ms | 0.5 | 7.2 | 0.2 | 5.0 | 0.13 | 0.54 |
| Wake-ups; measured as context switches | 23 | 116 | 6 | 65 | 2 | Not measured |
| Loopback, KB | 4 | 12.8 | 4 | 9.3 | 4 | Not measured |
| Written to disk, KiB | 17 | 33 | 4 | 17 | 4 | Not measured |

Switches and bytes are the whole machine's over 10 s, from `/proc/stat`, `/proc/vmstat` and the loopback interface. They include the generator, and a wake-up on an idle CPU counts as two switches.
At 920 changes/s a woken thread runs for about 0.1 ms and profiles have no hot spot, so the cost follows the number of transactions, builds and appends.

## A giant zone, for each record

From the 60M-record runs. Their limits were not measured.

| Case | Elapsed, µs |
| --- | --- |
| An import in which everything differs, beside the headline's load (`712a6fd0`) | 0.66, 0.38 |
| An import in which nothing differs (`28dbca75`) | 0.27 |
| A rebuild in which nothing differs (`28dbca75`) | 0.22 |

## Recovery times

Seconds until every answering root served the slowest timed change of each fault, at 10,000 changes/s. Each figure is one fault. **Three miss their limit**, and most miss their goal.

| Node | Kill or power loss (limit 3, goal 1) | Pause (5, 2) | Full, one-way or partial partition (5, 2) | Disk at 20 IOPS (5, 2) | Full disk (5, 2) | Whole role (30, 10) |
| --- | --- | --- | --- | --- | --- | --- |
| Database primary | 1.6, **3.8** | **429 for 5 s** | 2.6, 3.8 | 3.4 | 1.5, 2.4 | 29, with the standbys |
| Standby | 0.4 | | 0.5 | | | |
| Broker | **3.1** | 3.1 | 1.2, 3.2 | 1.2, 2.4, 2.6, 3.8 | 3.1 | 20 |
| API node | 0.3 | 2.0 | 2.0, 2.0 | | | 24 |
| Builder | 1.3 | 1.7 | 1.5, 2.2 | | | 9 |
| Root | 0.3 | 0.8 | 0.6, from the brokers | 0.5 | 0.3 | 8 |

- The loss of a primary's site **misses its limit of 5 s** at this rate, because the next site's JVMs have not compiled its work. At 200 writes/s, on one machine with 20 ms between sites, the slowest edit took at most 4.6 s in 14 of 16 site faults, and 7.7 s in the worst.
- With slow disks on all brokers, emulated at 10 changes/s, changes took up to 3.8 s with flushes of 170 ms, and **12 s** with 450 ms.
- A whole role loses power, and counts from its restart until changes take less than 1 s again. Except for the brokers, some writes are refused meanwhile.
- When the disks of a primary and its successor filled one second apart, the shard saved nothing for 30 s, until one had a new copy.
- The killed root was ready 7.2 s after its start (limit 15, goal 5). Empty cells were not measured at this rate.

Commit d4e03ba ran with TLS and a class archive on 16 VMs of 4 cores, whose speeds vary by up to a factor of 2: two shards of three nodes, three brokers with etcd,
two API nodes, two builders and three roots. Stopped nodes were started after 3 to 5 s, other faults lasted 8 s, and `verify` found no difference.

```sh
sablewire bench throughput --cluster generated --rate 10k --request-timeout 1500 --probe-port 7000 --timed-rate 100 --duration 560 --json faults.json
```

## Runs of the checker

With images, 43 faults aimed at imports and 21 move commands caused no violation in three runs on one busy machine of 32 cores with TLS, with 166,639 saved writes.
Two of the histories passed only after a correction of the checker's model of rollbacks. Network faults and the faults that are not aimed have not been run with images.

```sh
bin/sablewire check --seed 204 --moves --rate 100 --read-rate 100 --burst 300 --giant-names 30000 \
  --faults import_pause,import_relay_pause,image_block,import_cancel -- --edges 5 --shards 2
```

The only run on separate machines precedes `f822414`. Commit d4e03ba had no violation under 202 faults in 41 minutes, `RECOVERY` and `ISOLATION` included, and `verify` found no difference.
The history has 1,196,390 saved writes, 1,619,329 reads and 47 partition moves. The p99 of `ISOLATION` was 1,879 ms over 3,470 edits.
`NO_FALSE_FAILOVER` applies only to runs without faults.

The cluster had 18 VMs of 2 cores, whose speeds vary by up to a factor of 2, with TLS: two shards of three nodes, three brokers with etcd, two API nodes,
two builders, three roots and two relays. Forwarding and standby reads were forced. Every role got every kind of fault, except that only brokers, a database node and a root got old disks.

```sh
sablewire check --dir generated --fault-log faults.txt --stop-file stop --moves --seed 1 --seconds 5000 \
  --rate 500 --domains 300 --read-rate 50 --burst 300 --giant-names 30000
```

A fault began about every 10 s. Stopped nodes were started after 3 s, and other faults lasted 8 s, except four pauses of 1 to 3 s that copied a disk.
Times count from a request's first attempt, and include its retries. Only the neighbors' edits are timed until they are served.

| Fault | Count | Slowest edit until saved, s | Slowest until served, s |
| --- | --- | --- | --- |
| Kill | 17 | 7.8 | 5.9 |
| Power loss | 25 | 34.3 | 15.3 |
| Emptied disk | 10 | 1.3 | 2.1 |
| Old disk | 3 | 1.0 | 1.0 |
| Pause | 27 | 9.6 | 7.3 |
| Partition | 25 | 24.8 | 11.9 |
| Partial partition | 25 | 11.1 | 10.5 |
| One-way partition | 25 | 4.9 | 9.0 |
| Disk at 20 IOPS | 19 | 4.9 | 4.9 |
| Full disk | 18 | 2.6 | 2.6 |
| Power loss of a whole role or shard | 8 | 34.4 | 31.6 |

An edge node that is cut off from all its sources serves old data until the partition heals. Apart from that, these faults
exceed their limits, and are not fixed:

| Fault | Delay, s | Cause |
| --- | --- | --- |
| An API node loses power | 34.3 | The other, of 2 cores, dropped TLS handshakes and answered 429. The slowest kill and partition, both of primaries, fell into the same stall. With today's limit on handshakes, four such faults on one machine cost at most 3.6 s |
| An API node is cut off from the brokers, or paused | 11.1, 9.6 | Probably the same overload: connections and requests timed out |
| Both API nodes lose power | 31.4 from their restart | They listened after 11 s, and were then overloaded in the same way |
| A primary is cut off from the API nodes | 5.2 | A standby was promoted after 3 s |
| A broker or a builder loses power | 3.8, 3.1 | Not analyzed |

The run had no clock steps or distant sites.
The [journal](checker-runs.md) has the evidence and the other runs.

## Database failover

Measured from the last commit on the old primary to the first on the new one, with `local up --small --standbys 2` and one SQL client on a
shared 32-core machine, 2 to 4 runs each:

| Fault | Gap, s |
| --- | --- |
| SIGKILL, or a clean shutdown | 0.2 to 0.4 |
| SIGSTOP | 1.5 to 1.6 |
| 450 ms added to each flush, counted from the fault | 1.9 to 2.5 |

With TLS and 10,000 changes/s (`bench fault --victims database,database,database --zones 5k --warmup 30`), the slowest timed change around three kills was visible after 1.3 s.

After a power loss each node replays the WAL since its last checkpoint. With 409 MB of WAL, the first commit came 13 s after `local up`.
On separate machines, 1.4 GB took 15 s to replay and 23 s in all. At 10,000 changes/s the primary had at most 1.1 GB to replay; a standby, which spreads its restartpoints further, has an estimated 1.3 GB.
A higher `--set database:max_wal_size` (1GB) saves full-page writes, and lengthens the replay in proportion.

## Staged failover sequences

The rules are numbered as in the Javadoc of `FailoverRules`.

| Sequence | Rules | Test |
| --- | --- | --- |
| A frozen primary resumes after it was replaced, while its successor is down | 9 | `demotesFrozenPrimaryThatResumesWhileItsSuccessorIsDown` |
| A new primary fails before a standby has replayed its timeline | 4, 6 | `keepsCommitsWhenPrimaryAndStandbyFailDuringTheFirstSegment` |
| The primary fails within a record at a segment boundary | 6 | `keepsStandbyRunningWhenTimelineForksWithinRecordAtSegmentBoundary` |
| A former primary returns with more WAL on an old timeline | 4 | `electsNewerTimelineOverFormerPrimaryWithHigherLsn` |
| After a skipped timeline id, a standby restarts and the primary loses its disk | 5 | `skipsReservedTimelineAndKeepsCommitsAfterTheGap` |
| A standby has a damaged record that it has not replayed | 1 | `keepsCommitsAfterDamagedRecordThatTheWitnessHasReplayed` |
| Both have; they restart, and the primary loses its disk | 1 | `savesNoEditAfterDamagedRecordThatNoStandbyHasReplayed` |
| A standby's replayed WAL is damaged or erased, it restarts, and the primary fails | 5, 7 | `promotesNoCrashedStandbyWhoseReplayedCommitsAreDamaged` |
| The primary has a damaged record, both streams restart, and all nodes crash | 11 | `keepsCommitsWhenAllNodesCrashAfterStreamsRestartFromADamagedSource` |
| The primary has a damaged record, and one backend crashes | 7 | `replacesPrimaryWhoseBackendCrashesAfterADamagedRecord` |
| A crashed primary's pages or `pg_xact` are ahead of its WAL | 7, 8 | `copiesFormerPrimaryWhosePagesAreAheadOfItsDamagedWal`, `copiesCrashedPrimaryThatShowsNoDamage` |
| Only a crashed primary has the last commits | 6, 7 | `promotesAnotherNodeWithTheWalOfACrashedPrimary`, `trustsCrashedPrimaryWhoseOnlyOtherMemberWasEmptied` |
| All nodes crash, and one's WAL ends before its minimum recovery point | 4, 8 | `electsPrimaryAfterRestartWhileOneNodeHasNoUsableData` |
| A copy is unusable, and its source returns with an old disk | 8 | `restoresReplacedDataWhenCopyIsUnusableAndItsSourceHasAnOldDisk` |

## Restart time

Seconds from SIGKILL and an immediate `deploy start` until new edits are served everywhere. Two runs each of `local up --tls --edges 5` with
little data and eight clients, on a shared 32-core machine. Most of the time is the start of the JVM, so machines with one core take longer.

| Killed | Without a class archive | With one |
| --- | --- | --- |
| One root | 4.5, 4.9 | 3.6, 3.7 |
| All roots | 5.4, 6.3 | 5.0, 5.0 |
| All API nodes | 5.8, 6.0 | 4.5, 4.5 |
| All builders | 4.6, 4.6 | 3.9, 3.9 |
| All brokers | 7.0, 7.4 | 6.7, 7.4 |

## Upgrade

In two runs from `b055e2c` to `f822414` on a shared 32-core machine, the longest write took 7.6 and 8.9 s at the database nodes, and at most 0.4 s in the other steps.

## Backup and restore

With `local up --tls --shards 2` on one 32-core machine at a load average near 100, one run each:

| 1M zones (`bench seed --zones 1M`) and a zone of 5M records | Time | Writes wait |
| --- | --- | --- |
| `backup`: 330 MB | 16 s | |
| `restore` into a new deployment, until it is served | 227 s | 45 s |
| `restore` over the same deployment, in which the large zone and a small one differ | 85 s | 4 s |

## Partition moves

`bin/sablewire bench reshard --up=--shards=2` moves a giant zone and a quarter of its shard's partitions. One run each, on one machine with 32 cores:

| Further flags | Machine | Move | Writers blocked | Slowest reply | Failed writes |
| --- | --- | --- | --- | --- | --- |
| `--up=--tls --rate 20k --records 1M` | otherwise idle | 15 s | 73 ms | 198 ms | 0 |
| `--up=--standbys=0 --up=--edges=1 --up=--brokers=1 --zones 5k --rate 2k --records 20M` | overloaded | 62 s | 122 ms | 366 ms | 0 |

An imported record of the benchmark is about 24 bytes to copy.

## Verify

2M zones and 36M keys in four shards, with TLS, on one busy machine; the client had 8 cores and the relay 2. One run each:

| Command | Time | CPU time of the relay |
| --- | --- | --- |
| `verify --nodes RELAY` | 130 s | 255 s |
| `verify --nodes RELAY --hashes` | 13.5 s | 24 s |
| The same at a round trip of 250 ms | 15.1 s | 23 s |
| `verify --hashes`: that relay and two roots | 19.8 s | 23 s |

## One relay

Every site applies every batch. `sablewire bench relay --dir D` times one relay with 2M zones below a root without an origin, from the append until a query sees the edit.
One run each, on a busy virtual machine and without TLS:

| Relay | Flags | p50 / p99, ms | Cores |
| --- | --- | --- | --- |
| 920 edits/s, store not in the page cache | `--evict --warmup 150 --timed-rate 2` | 4 / 23 | 0.12 |
| 10,000/s, the same | `--evict --rate 10000 --cache-megabytes 512 --timed-rate 5` | 4 / 27 | 0.64 |
| 60,000/s | `--rate 60000 --cache-megabytes 512 --timed-rate 5` | 8 / 66 | 1.31 |
| 920/s on a third of a core, with four times the queries that it can answer | `--evict --cpus 0 --competitors 2 --query-rate 2000 --timed-rate 5 --warmup 60` | 105 / 244 | 0.33 |

`bench apply` times the store alone, without verdicts, network or queries. With `--root --edits 3000000 --frame-edits 400 --poll-kilobytes 4096` and the threads of 8 cores, it applied 329,000 edits/s at 19 µs each.
In a running cluster, a root reaches about half of that.

An edit takes 83 bytes of the log, so 100,000 a second need 66 Mbit/s to each child. Compaction grows with the store: at 2M zones and 60,000 edits/s it takes
7 µs per edit; 30M were not measured. Allow a relay 2 cores up to 60,000 changes/s and 4 above that, plus its queries. A joining
node's download must end within `--frame-retention-megabytes`, which by default holds 4 minutes of 100,000 edits/s.

## The log on the roots

With three simulated sites 20 ms apart, an edit at 920 changes/s took 62 / 87 ms (p50 / p99), against 128 / 204 with Kafka: one run each of
`scripts/bench-delay.sh sites 20 --set edge:edge-log=roots` on a shared machine of 32 cores.

## Signed answers

Answers per CPU second, in three runs of `bin/sablewire bench dnssec --records 1M --duration 3` with one DNS thread on an AMD EPYC machine:

| Signed queries | Edge node | Knot 3.2 with `mod-onlinesign` |
| --- | --- | --- |
| 10,000 names | 50,000 to 76,000 | 12,700 to 15,800 |
| 1M names, uniformly | 26,000 to 32,000 | 14,500 to 15,700 |
| Random absent names | 17,000 to 19,500 | 7,200 to 8,400 |

## Cost of the history

Per edit of one RRset, in the write path and the database only, without HTTP, Kafka and builds. The method is `scripts/HistoryCost.java`, on a busy 32-core machine.

| Edits per zone and day; RDATA | WAL bytes without | In the write | With archiving | CPU time in the write | With archiving | Archived bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 100; 4 bytes | 963 | +5% | +8% | +2% | +13% | 23 |
| 10; 4 bytes | 1,102 | +4% | +11% | +2% to +5% | +13% | 50 |
| 1; 4 bytes | 1,644 | +2% | +18% | -2% | +13% | 107 |
| 10; 100 random bytes | 1,235 | +20% | +40% | +3% | +15% | 231 |

## Cloudflare lists

| `per_page=100`: first page / median of later ones | 10,000 records | 1M records |
| --- | --- | --- |
| No filter, assigning ids | 230 / 18 ms | 1,100 / 16 ms |
| `order=name` | 80 / 9 ms | 3,900 / 16 ms |
| No filter, later pages beside writes | 13 ms | 25 ms |

From `scripts/bench-cloudflare-list.py` with `local up --small` on a busy 32-core machine, so only rough.
