# Where the time goes at full size, in 1.0

**Question.** With 30M zones, a 60M-record giant and 300 sites: does the distribution's tail, which made the [last full-size headline](time-at-full-size.md) infinite, stay away as it did on [104 relays](time-on-104-relays.md),
and what is the headline's p99 then? Do all sites follow 10,000 changes a second? And on the same data, what do a lost builder, a lost root, a thin link, joining relays, mixed types and signed zones cost?
Smaller runs cannot say: their stores fit the page cache, and the slowest of 300 sites sets the figure. The faults run on 30 relays, as the rehearsal, and the other relays are added last.

**Answer.** The rewrite takes **95 and 102 s** (237 before, target 240), and the commit waits for every site. The headline p99 is **621 and 851 ms, which misses the target of 300**.
The origin is no longer the tail: the roots' p99 is under 170 ms, and that of 90% of the sites under 180. The figure is set by whichever of 300 relays is stalled by its host or its disk at that moment.
**A first run had an infinite p99**, most probably because the generator's own network failed; see below. All sites follow 10,000 changes a second, with a p99 of 413 ms.

**Machines.** Those of time-at-full-size-9b5ac332.md, with TLS, CUBIC and Kafka as the edge log. Their speeds differ by up to a factor of 2. `fe3522f8`; the later commits of 1.0.0 were not run here.
**No run had `verify`.** Each read its values back, 120,000 to 413,000 of them, and found no loss; no answer was wrong or moved back. The 100 most popular zones were signed, and a second giant of 20M mixed records was present.

```sh
sablewire bench headline --cluster generated --zones 30M --records 60M --probe-port 7000 --subtract-network-delay \
  --timed-rate 2 --warmup 15 --connections 1024 --query-rate 1000 --no-verify
```

A stream has about 240 timed changes, so its p99 is its third slowest one. The runs followed each other on one cluster, and do not alternate with another version.

## Totals

| p50 / p99, ms | Run 2 | On the roots | Run 3 | On the roots | Limit, runs 2 and 3 |
| --- | --- | --- | --- | --- | --- |
| Neighbors' edits | 134 / 615 | 37 / 68 | 147 / 811 | 46 / 127 | 47 / 107; 48 / 120 |
| The giant's edits | 144 / 527 | 44 / 92 | 160 / **851** | 56 / 148 | The same |
| The giant's settings | 157 / **621** | 45 / 87 | 160 / 849 | 56 / 165 | The same |
| Other edits, not in the figure | 145 / 668 | 37 / 76 | 156 / 930 | 47 / 118 | The same |
| The rewrite, s | **94.5** | | **101.5** | | 20.4; 22.4 |

The p99 is 5.8 and 7.1 times its limit, and the rewrite 4.6 and 4.5 times. An edit's limit is 7 round trips of 2.7 ms in the origin, two flushes, and an echo to all sites of 28 / 88 ms.
The rewrite's is 7.6 s of sorting on 8 cores, then 1,030 MB at the median site's best rate of 80 MB/s (run 2).

## Phases

| Seconds from the first byte: run 2; run 3 | Half | 90% | The last |
| --- | --- | --- | --- |
| Upload and sort | | | 12; 16 |
| Load, and compilation beside it | | | 39; 51 |
| A site has the image's first byte | 40; 53 | 42; 55 | 43; 56 |
| Its last byte | 61; 74 | 69; 79 | 94; 101 |
| A site serves the rewrite | 94; 101 | 94; 101 | 95; 102 |
| Each site's p99 of all streams, ms | 116; 155 | 155; 180 | 442; 503 |

| An edit's stage, run 2 | Write queue | Lock and read | Commit | Build | Edge log | Apply | Change log, for the reply only |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p50 / p99, ms | 0.1 / 48 | 2.6 / 10 | 5.7 / 17 | 3.4 / 21 | 15 / 38 | 0.3 / 4.5 | 9.3 / 31 |

## What the machines did

| Percent of the median machine, run 2 | Computing | Probe | Sending, with tunnels | Waiting for disk | Waiting for the host | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| API nodes | 10 | 1 | 8 | 0 | 1 | 66 |
| Database nodes | 4 | 0 | 5 | 1 | 0 | 84 |
| Builders | 12 | 1 | 8 | 0 | 1 | 67 |
| Brokers | 19 | 0 | 13 | 1 | 2 | 62 |
| Roots | 22 | 2 | 9 | 0 | 6 | 60 |
| Relays | 26 | 6 | 7 | 1 | 4 | 55 |
| Relays, during the distribution | 34 | 5 | 11 | 1 | 5 | 42 |

A relay's CPU time for the rewrite was 14 s at the median, and 36 and 42 s at most. For an edit it was **205 and 190 µs** without its DNS and compiler threads, against 161 in the last run, and **66 µs** at 10,000 a second, against 45.
That includes its idle cost and compaction. The rise is unexplained; the machines differ between the runs.

## Why the last were last

1. **Relays whose host takes half of their two cores.** Five of the six slowest sites of run 2, and three of run 3, had 45 to 62% of steal and under 7% of idle time. The same machines finished their downloads last, up to 25 s after the 90% mark.
   Their echo was late too, but by at most 140 ms, so the product multiplies the host's stall by about five: queries, the download, GC and replication share what is left.
2. **Relays that wait for their disk.** The slowest and third slowest sites of run 3 were half idle, without steal, and waited for disk 24 and 14% of the time. One change took 1.4 s. The store is larger than a relay's memory, and polls read it.
   Whether replication or the poll's own read waited was not measured.
3. **No single site explains the figure.** The worst site's p99 is 442 and 503 ms; the slowest of 300 for each change is worse than any one of them.

What stands in the way is therefore on the relays: let the download yield while replication lags on that node, which trades the rewrite's tail for the edits'; and keep disk reads off the threads that answer and apply. Neither was built.

## The run with an infinite p99

Run 1 had `--timed-rate 3` and another generator machine. Its rewrite took 143 s, and its p99 was infinite: 8 timed changes were not seen within 60 s, and the other streams' p99 was 37 to 46 s.

| | Run 1 | Run 2 |
| --- | --- | --- |
| A round trip from the generator into the origin | 15 ms | 2.7 ms |
| The upload and the sort | 47 s | 12 s |
| The echo to all sites, p99 | 3,575 ms | 88 ms |
| An API node's wait for a request's bytes, p99 | 5,027 ms | 0.6 ms |
| Commit; edge log, p99 | 51; 128 ms | 17; 38 ms |

From the start of the distribution, the generator lost contact with up to 123 sites and with the roots, while the origin's machines were 63 to 89% idle and its stages took about three times as long as in run 2.
So the stall was between the generator and everything else. Either its network tunnel saturated, or it shared a host's link with relays that sent the image. The machine and the sampling rate were changed together, so the runs do not say which, and **the cause is inferred**.
The first run of the [last full-size test](time-at-full-size.md) failed similarly. In runs 2 and 3 the tunnel still took 0.6 of a core: a generator should not also be the collector for 300 sites.

## 10,000 changes a second

`bench throughput --rate 10k --duration 30 --timed-rate 8`, after run 3: 211 / **413 ms** on the slowest site, of 240 timed changes, and 68 / 201 on the roots. 9,986 changes a second were saved, and none was refused. No higher rate was tried.

## Faults, mixed types and signed zones, on 30 relays

The headline on the same 30M zones, with a signed giant of 20M records of eight types, and `--timed-rate 6`. One relay's link had 100 Mbit/s. One of four builders was killed after about 12 s, and a root after about 35 s, during the distribution; each was restarted about 55 s later.
It was not recorded whether that builder owned the giant.

| | Result |
| --- | --- |
| p50 / p99: neighbors; the giant's edits; its settings | 85 / 302; 102 / 406; 104 / 401 ms. The dead root is not counted while it gave no answer |
| The slowest change | 1.7 s |
| 578 MB have reached half; 90%; all running sites | 43; 48; 80 s. The commit waited for the last |
| The thin link's site | p99 of 248 ms, beside 170 on the median site |
| 50 queries a second to each relay, for random absent names in signed zones | All but 72 of about 290,000 got a denial with its signatures; those 72, on one relay, got no answer. The signatures were not validated |

## Filling, joining and a flip

| Step | Took |
| --- | --- |
| 30M zones into the database and the store | **15.3 min** (target 15). The database had them after 5.7 min. The roots computed on 66% of their cores and wrote 98 MB/s |
| The giant's first import, on the roots alone | 68 s |
| 30 empty relays at once, from the roots: half; 90%; the last | 4.0; 4.6; 5.9 min |
| 267 more at once, beside those 30 | 4.2; 4.7; 5.7 min, counted from when all had been started |
| `dnssec=true` on the 60M-record giant, until a site signs: half; 90%; the last | 0.58; 0.79; 1.5 s, with the network delay. It was the first signature of most of those JVMs |

Not measured: the origin alone at 80,000 changes a second, eight shards against one, and faults with all 300 sites.
