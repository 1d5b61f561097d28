# Figures of release 0.1.0 on separate machines

These runs led up to `b055e2c`; scale.md has their failures. whole-target.md and distributed-benchmark.md have the later ones.

**Conditions.** Every node had its own virtual machine, with 4 GiB of memory per core. Traffic went
through software tunnels that use those cores: **a round trip inside one site took 2 to 5 ms**, and
processors differed by up to a factor of 2. So a change needed about 50 ms with no distant node at
all. TLS was on and TCP used CUBIC. Each figure is one run. Figures marked † are from commit `f355b34`
or earlier, without TLS, and were not repeated.

**Method.** Clusters come from [`deploy generate`](../docs/deployment.md), and load from
[`bench --cluster`](../docs/benchmarks.md) with `--no-verify` unless stated. One generator cannot poll 300
nodes, so a *canary* measured them: a small zone is edited 20 times a second, and a program on each
edge node (not shipped) queries that node every 2 ms. A change's latency runs from its scheduled
time to the slowest answering node. *Beyond network delay* subtracts each node's direct one-way delay
from the origin. No node's canary value ever decreased in the 300-node runs.

## 300 edge nodes

| Machines | Data on each edge node |
| --- | --- |
| 3 database, 2 API and 2 builder nodes of 6 cores; 3 brokers of 4; 3 roots of 8; 297 relays of **2 cores** in four regions at round trips of 20, 80, 150 and 250 ms. Relays knew only the roots' addresses | 1M zones and a 6M-record giant: 19M records, 0.55 GB |

```sh
sablewire bench headline --cluster roots --zones 1M --records 6M    # roots lists only the 3 roots
```

![p99 beyond network delay against the number of edge nodes](edge-nodes-p99.svg)

The canary's latency beyond network delay, at 920 changes/s. The limit is p99 250 ms. **The goal of 50 ms
is missed**: the origin alone takes that long at the median.

| Edge nodes | Other load | Slowest node, p50 / p99 | All nodes pooled, p99 |
| --- | --- | --- | --- |
| 3 (the roots in the next row's run) | Rewrite and burst | 55 / 98 ms | |
| 30, without the one that was [capped](#a-slow-site) | Rewrite and burst | 63 / 116 ms | 99 ms |
| 300 | Rewrite of 8M keys in 76 s; no burst | 90 / **231 ms** | 116 ms |
| 300 | None, for 9 minutes | 73 / 128 ms | 93 ms |
| 255, growing to 300 | Rewrite and burst; first 43 s | 105 / **452 ms** | 201 ms |
| 30 with relays of **1 core**, beside 27 other relays | Rewrite and burst | 93 / **339 ms** | 177 ms |

- **No run had the burst on 300 settled nodes**, so the limit is shown there only without it.
- In the 300-node runs one relay got only [priority batches](../docs/edge-store.md#slow-sites) and no frames,
  because of a defect that commit `ec2171d` fixed. Only the 30-node run was repeated with that commit.
- The 300-node runs predate the changes in [Thirty nodes joining](#thirty-nodes-joining) and
  [Changing parents](#changing-parents), and were not repeated.
- Give a relay 2 cores. The slowest one sets a sweep's rate, which was 90,000 to 130,000 keys/s.
- The canary is a small zone. For edits to the giant, to its settings and to its neighbors, `bench` measured
  the roots only: the worst p99 was 279 ms in the 30-node run, for the giant's settings.
- In the region that was inspected, all 74 relays were within three hops of a root, and none had a
  detour through another region.

| Event on 300 nodes, at 920 changes/s | Result |
| --- | --- |
| A relay with 16 children is killed | Slowest change 345 ms |
| A relay with 16 children freezes | Slowest change on the other nodes 1.49 s (limit 2 s) |
| A region of 74 nodes is cut off for 25 s | It is current 6 s (median) to 10 s after the heal starts, which itself takes 3 s. Other regions: p99 173 ms |
| 30 nodes are killed and lose their disks at once | They serve again after 14 to 35 s. **The slowest node's p99 is 1,030 ms** over that minute, and 406 ms without its first 7 s; pooled p99 66 ms; roots 60 ms |

## Thirty nodes joining

| Machines | Data on each edge node |
| --- | --- |
| Database, broker and API on one machine of 8 cores; builder and root on one of 6; **no standbys**. Six settled relays of 2 cores, at round trips of 80 and 250 ms. Thirty empty relays in the same two regions, **five on each machine of 8 cores** | 200,000 zones and a 5M-record giant: 0.18 GB |

```sh
sablewire bench headline --cluster roots --zones 200k --records 5M --warmup 5 --connections 256 --timed-rate 50
```

The canary's latency beyond network delay, at commit `297285a`:

| Edge nodes | Load | Slowest node, p50 / p99 / max | Root, p99 |
| --- | --- | --- | --- |
| 7 | Rewrite and burst, 50 s | 51 / 95 / 166 ms | 87 ms |
| 7, while 30 join at once | `bench`'s warm-up and upload, with a burst but no rewrite, 48 s | 36 / **215** / 337 ms | 67 ms |
| 37, directly after the join | Rewrite and burst, first 17 s | 73 / **270** / 301 ms | 116 ms |

- **Joining still raised the tail**, for 3 s, on the six checkpoint sources when their uploads began. The nodes that joined had
  p99 92 ms from their first answer, which came 19 to 48 s after their start.
- Commits `19855c8` and `3d128c8` address that cause. On one machine they cut a source's slowest change from about 330 ms to under 50 ms.
  They were not run on separate machines.
- **No run had the join during the rewrite.**
- In the last row the settled relays had p99 136 ms. The slowest samples came from a shared machine at 100% CPU.
- In the first row, `bench`'s headline p99 on the root was 110 ms.
- On ten nodes the canary saw a value after a newer one. Its queries overlap, and several threads answer them. On one
  machine, during joins, such readers saw the same, while sequential readers saw no decrease in 307,000 replies.

## Bootstrap

Target: 70% of the link or disk bandwidth. Times run from process start to the first answer. A source
uploads at most 24 MiB/s for each of its cores, which limited the last row.

| Node | Checkpoint | Time | Share of the link |
| --- | --- | --- | --- |
| 4 cores, capped at 100 Mbit/s † | 1.38 GB | 118 s | 94% |
| 4 cores, capped at 500 Mbit/s † | 1.38 GB | 27 s | 82% |
| 8 cores, 30M zones † | 12.2 GB | 187 s | no cap; download 69 MB/s |
| 2 cores, 30 at once, from 2-core relays | about 0.6 GB | 14-35 s | no cap |

## A slow site

One of 27 relays was capped. The limit for its small zones is p99 10 s, and the goal 1 s.

| Cap and command | Capped site, p50 / p99 | Other nodes, p99 | Sweep |
| --- | --- | --- | --- |
| 10 Mbit/s, `bench headline --records 6M` | 346 / 730 ms | 116 ms | 65 s on the capped site |
| 10 Mbit/s, `bench zone-file --records 4M` | 336 / 639 ms | 101 ms | 30.5 s on a root, 39 s on the capped site |
| None, the same import on newly started nodes | 45 / 69 ms | 303 ms | 33.7 s on a root, 37 s on all |
| 100 Mbit/s, `bench headline --records 60M`, 5 nodes † | p99 121 ms | 120 ms | 1,127 s |

The slow link does not slow the sweep elsewhere. It does delay **change status**: in the first run a change
took 6 s (p50) to 16 s (p99) to become `in_sync`. `verify` then found all 29.9M keys identical on the capped
relay, which had applied 52,000 batches ahead of their frames, on a distant relay and on a root.

## 30 million zones

| Machines | Data |
| --- | --- |
| 8 shards of one 4-core node each (**no standbys**); 4 builders of 6 cores; 3 brokers of 2; 1 API node of 4; 3 edge nodes of 8 cores and 32 GiB | 30M zones with 389M A records; no giant |

```sh
sablewire bench steady --cluster C --zones 30M    # after the builders' own backfill of the copied zones
```

| Measure | Measured | Goal |
| --- | --- | --- |
| Backfill | **18.9 min**: 26,500 zones/s | 15 min |
| Edge replica | 12.0 GB: 31 bytes per record | |
| Database, with indexes † | 72 GB: 180 bytes per record | |
| 920 changes/s, by `bench`'s queries | p50 56, p99 116 ms (the API's histogram: 56 and 122 ms) | p99 within 1.5x of 1M zones, where it was 121 ms † |
| One edit at a time to a uniformly chosen zone † | p50 53, p99 89 ms | |

The edge nodes' apply thread was busy for half of the backfill. Builders waited for the edge log, which has
one request in flight, and for the pacer. The newly started API node refused 4,714 writes with 429 before the
timed window, and none in it.

That run predates two changes, whose effect at this size was not measured: an edge-log request now carries up to three frames of
small batches, and a domain's first build does not scan the store. On one machine the latter cut a root's CPU time from 143 to 112 µs for each zone.

**`verify` did not finish**: after 15 minutes, in about the sixth of eight shards, a database machine was lost. The
three replicas agreed in all 223 digest rounds. `verify` then read one shard at a time; it now reads all at once, which was not
run at this size.

## Builders and shards †

Each shard had three 4-core nodes. Builders had 2 cores; 4 API nodes, 3 brokers and 3 edge nodes had
4. The data was 10,000 zones. `verify` passed after every run.

```sh
sablewire bench throughput --cluster C --rate 10k --warmup 8 --duration 15    # after a run at 5k
```

| Shards | Builders | p50 / p99 at 10,000 changes/s | Saved per second when offered 20,000 |
| --- | --- | --- | --- |
| 4 | 1 | 345 / 795 ms | 12,000 |
| 4 | 2 | 201 / 525 ms | 14,300 |
| 4 | 4 | 159 / 388 ms | 13,000 |
| 4 | 8 | 145 / 421 ms | 13,000 |
| 2 | 8 | 147 / 437 ms | 11,800 |
| 1 | 8 | 3,870 / 6,939 ms | not run |

No layout sustained 20,000 changes/s. Builders are not the limit: the replies were late, the primaries
used about 75% of their cores, and the generator has at most 4,096 requests in flight. A tenth of the
changes go to one zone, and so to one shard.

## DNS rates

dnsperf's highest rates without a sweep are from one run on `f017ee7`, with a 2M-record giant:

| Zipf zones | Uniform zones | Giant | NXDOMAIN | Wildcard | NXDOMAIN after deleting the giant's names |
| --- | --- | --- | --- | --- | --- |
| 148,000/s | 162,000/s | 181,000/s | 145,000/s | 170,000/s | 67,000/s |

Other query shapes are in dns-query-cache.md.

## Slow links

Measured on release 0.1.0 or before, with less data.

| Case | Result | Target |
| --- | --- | --- |
| One of 27 relays has 10 Mbit/s during a rewrite: p99 of small zones | 730 ms there, 116 ms elsewhere. `in_sync` takes 6 to 16 s | 10 s; goal 1 s |
| An empty node downloads 1.38 GB at 100 or 500 Mbit/s, without TLS | 94% or 82% of the link | 70% |

## Changing parents

One machine, commit `3d128c8`: three relays on their own cores, with emulated delay, replaying 920 changes/s. The limit for
the switch is 2 s. A change's delay runs from the root's answer and includes the path.

| The parent | Round trip to the root | The child subscribes elsewhere after | Slowest change |
| --- | --- | --- | --- |
| Runs 6% of the time | 80 ms | 1.2 s | 1.03 s |
| Receives at 200 kbit/s | 80 ms | 0.8 s | 0.78 s |
| Sends at 200 kbit/s | 80 ms | 0.8 s | 0.81 s |
| Freezes | 80 ms | 0.6 s | 0.84 s |
| Is killed; its region has another child of the root | 250 ms | 0.1 s | 0.36 s |
| Is killed; two children compete for its slot on the root | 250 ms | 0.4 and 1.5 s | 1.29 and 1.73 s |

## DNS on four cores

A root with the default cache and Shenandoah was pinned to 4 cores of a busy 32-core virtual machine, and the rest of a `--small` cluster
to 4 others. It held 200,000 zones and a 5M-record giant in memory-backed files, and ran as root, so it had its
[priorities and receive buffer](../docs/edge-store.md#answering-queries). An open-loop generator (not shipped) on a ninth core sent 100,000 queries/s for uniformly random
names of the giant while every record of it was rewritten. Latency runs from the scheduled send time; response codes were checked, records were not.
Commit `9a497c6`:

| Run | p50 / p99 / p99.9 | Worst p99 of 4 s | Lost | Sweep, keys/s | Steal, cores |
| --- | --- | --- | --- | --- | --- |
| Sweep, 28 s | 0.38 / **1.6** / 4.5 ms | 2.6 ms | 0 | 48,000 | 0.09 |
| Sweep, 29 s | 0.36 / **1.3** / 4.6 ms | 2.6 ms | 0 | 78,000 | 0.08 |
| Sweep, 29 s | 0.32 / **1.1** / 3.4 ms | 2.2 ms | 0 | 76,000 | 0.02 |
| Sweep, 20 s, from about 15 s after the node's start | 0.37 / **209** / 238 ms | 235 ms | 0 | 34,000 | 0.05 |
| No sweep, 13 s | 0.25 / 0.5 / 0.9 ms | 0.6 ms | 0 | | 0.02 |

The goal of p99 2 ms is met once the JIT compiler has warmed up. The queries take 2.6 to 2.8 cores, and RSS is 1.5 GiB. The limits, from
that commit or its working copy:

- **Sweeps yield.** With little query load the same node applies about 300,000 keys/s. One node this busy sets the rate for all.
- **With 100 changes/s and `bench steady`'s polling on top, the goal is missed**: p99 was 5 and 12 ms, with no loss. Those changes had a p99
  of 76 and 334 ms, against 44 ms in a sweep without the query load.
- **NXDOMAIN in the zone that is being swept reaches only 44,000 to 50,000/s**, against 99,000/s after the sweep.
- Under a flood the node answered 168,000 queries/s and applied 25,000 keys/s.
