# Where the time goes at full size, with images

**Question.** With 30M zones, a 60M-record giant and 300 sites: do images, the shorter edit path and the relays' verdicts hold the headline's p99 and the rewrite's time, what is now the bottleneck of each, and why are the last sites last?
How long do the fill and the join of empty relays take? The [rehearsal](rehearsal-on-30-relays.md) cannot say: its tree had one level, its store fitted the page cache, and it had one shard.

**Answer.** The rewrite takes 237 s instead of 2,759, and 90% of the sites serve it after 139 s. Neighbors' p99 is 1,274 ms instead of 3,224, against a target of 300.
**The headline figure is still infinite:** one starved relay got the image 110 s after the switch, and so served 23% of the giant's timed changes more than 60 s late. Both bottlenecks are now tails.

**Machines.** Those of time-at-full-size-9b5ac332.md, with TLS and CUBIC, and Kafka as the edge log. Regions were as far from each other as the farther one from the origin. Roles were not placed by steal.
The median relay lost 10% of its time to steal, and some 60 to 79% for many seconds. An echo to all sites took 49 / 201 ms beyond the network delay, against 25 / 89 in that run, so **the machines were noisier**.
The store was filled by `5689e151`; API nodes, builders and edge nodes then ran `4f8deaf1`. **Each figure is one run, without `verify`.** The read-backs found no loss, and no answer was wrong or moved back.

```sh
sablewire bench headline --cluster generated --zones 30M --records 60M --probe-port 7000 --subtract-network-delay \
  --timed-rate 3 --warmup 15 --connections 1024 --query-rate 1000 --no-verify --markdown headline.md
```

A first run, with `--timed-rate 6 --connections 8192`, has no result. When the upload and the burst began, the generator lost contact with most sites and with the roots, which were idle, and its upload never ended. Its machine had 38% of steal,
and its network tunnel used a whole core. It was stopped, and the second run had another machine. In the first run's warm-up, on JVMs that had taken no load, changes took up to 23 s.

## Totals

| | Measured | On the roots | Limit | Ratio |
| --- | --- | --- | --- | --- |
| Neighbors' edits, slowest site, p50 / p99, ms | 273 / **1,274** | 91 / 309 | 88 / 241 | 3.1 / 5.3 |
| The giant's edits; 159 of 698 not visible after 60 s | 630 / **never** | 111 / 381 | The same | |
| The giant's settings; 162 of 714 | 674 / **never** | 114 / 369 | The same | |
| The rewrite, first byte to last site, s | **237** | | 28 | 8.4 |

An edit's limit is 7 round trips of 5.6 ms in the origin, two flushes and the echo. The rewrite's is 10 s for the sort's CPU time on 8 cores, then 1,030 MB at the median site's best rate of 57 MB/s.
Before the switch, the giant's streams had a p99 of 511 to 1,980 ms in each 15 s, like its neighbors'. One relay gave no answer for 2 s once, and missed no timed change.

## Phases

| Seconds from the first byte | Half | 90% | The last |
| --- | --- | --- | --- |
| Upload and sort; load; compilation, beside the load | | | 30.5; 54.3; 54.6 |
| A site has the image's first byte | 57 | 59 | 61 |
| Its last byte, sampled each second | 91 | 140 | 239 |
| The commit | | | 127 |
| A site serves the rewrite | 128 | 139 | 237 |

| All streams, ms | Slowest root | Half of the sites | 90% | The last |
| --- | --- | --- | --- | --- |
| Each site's p50 | 98 | 94 | 112 | 154 |
| Each site's p99 | 351 | 366 | 6,001 | Never |

| An edit's stage | Write queue | Lock and read | Commit | Build | Edge log | Apply | Change log, for the reply only |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p50 / p99, ms | 0.2 / 49 | 3.9 / 36 | 8.8 / 60 | 4.5 / 50 | **28 / 220** | 0.5 / 5.4 | 22 / 207 |

## What the machines did

Percent of the median machine's cores over the whole window. Sending is interrupts and other processes, which are mostly the network tunnel.

| | Computing | Probe | Sending | Waiting for disk | Waiting for the host | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| API nodes | 12 | 1 | 7 | 0 | 13 | 57 |
| Database nodes | 4 | 1 | 5 | 1 | 7 | 75 |
| Builders | 9 | 1 | 5 | 0 | 6 | 67 |
| Brokers | 12 | 1 | 8 | 1 | 20 | 54 |
| Roots | 17 | 2 | 6 | 0 | 9 | 66 |
| Relays | 22 | 6 | 4 | 1 | 10 | 54 |
| Relays, during the distribution | 34 | 6 | 9 | 1 | 9 | 41 |

The median relay sent one copy of the image, and the busiest root about ten. A relay's CPU time was 30 s for the rewrite at the median, 48 s at 90% and 71 s at most. For one edit it was 161 µs at 920 a second and 45 µs at 10,000, without its DNS and compiler threads.
Both include compaction, which took 0.06 cores, and the former also the node's idle cost.

## Why the last were last

1. **About 55 relays lacked the image at the commit.** The job waits as long again as half of the sites took. They served the giant from their pins for about 12 s, which is the 6 s at the 90% mark.
   Those that the report names are all in the region at 80 ms, and some had idle CPU. Why that region was slow is **not known**. A guess: a near peer's offer keeps a node from asking a far one as long as that peer sends 1 MiB/s.
2. **One relay had no idle time**, with 12% of steal: its probe took twice the CPU time of others'. Downloads run at nice 15, below its queries, its JIT compiler and its digests, so it received about 6 MB/s, even while it was pinned. It had also been last to join.
3. **Neighbors' tail is each moment's most stolen relay.** The median site's p99 is that of the roots. The sites that lagged by a second or more outside the switch had 73 to 79% of steal, waited for their disk, or were that one relay.
4. **The roots' own p99 of 309 ms is mostly the edge log**, whose brokers lost 20 to 30% to steal.

Next, in this order: wait for sites that still make progress, and download at a normal priority while pinned; find the slow region's cause; measure the log among the roots (root-log.md) on separate machines;
start the distribution during the load, which would gain up to 24 s; and pause compaction and digests on a relay that downloads.

## 10,000 changes a second

`bench throughput --rate 10k --duration 25 --timed-rate 8` directly afterward: 420 / **1,029 ms** on the slowest site, of only 200 timed changes, and 121 / 308 on the roots. No change was refused, and no site stayed behind. 90% of the sites had a p99 under 357 ms.
The six last waited for their disk or their host, five of them beside a compaction.

## Filling and joining

| Step | Took | Note |
| --- | --- | --- |
| 30M zones into the database and the store | **17.7 min** (29 before, with the giant) | The database had them after 6 min. The roots were the limit, with compaction on 2 of their 4.8 cores. For 3 min the builders were held to 2,400 zones/s, while a root's compaction debt was near the pacer's 16 GiB. The builders finished within 30 s of each other |
| The giant's first import, on the roots alone | 67 s | |
| 297 empty relays at once, from the three roots, with the delays: a checkpoint of 12 GB and the image | Half were ready after about 5 min, 291 after 5.7, the last after 7.6 | Sampled every 30 s. The median rate was 54 MB/s. No script copied a disk |

The fill's goal of 5 min needs sorted files: a root's replica peaked at 16.6 GB for 11.5 GB of data. Not measured: 30 relays that join a serving fleet, lost nodes, thin links, mixed types and signed zones.
