# Measuring on many machines

## Problem

The curve on separate machines was flat at about 13,000 changes a second, and the instrument could not say why. One generator had at
most 4,096 requests in flight, CPU time was known only for local processes, and on 300 sites only one small zone was timed, by a program
that was not shipped and whose queries overlapped.

## Several generators

| Option | Verdict |
| --- | --- |
| A coordinator that sends work to agents | One result, but a protocol, a daemon on each machine and its failure cases |
| Independent processes with a share and a start time | Chosen. Two options, `--generator` and `--start-at`. All generators draw from one distribution, so each one's percentiles estimate the whole, and the API nodes' counters give the total rate |

Only `throughput` and `saturation` can be split: the regression check needs one writer for each name.

The generator kept a history for each name, and read each back: 22 million for one generator in ten minutes. Past 500,000 it now keeps only the
timed ones. `verify` still compares every key with the database, but a change that the database lost is then found only by the sample.

## Timing every stream on every site

| Option | Verdict |
| --- | --- |
| Poll from the generator | 300 nodes, three streams and a poll every 2 ms are millions of datagrams a second |
| A canary whose value is its time, logged on each site | Needs synchronized clocks, and one name cannot take 30 ordered writes a second when a reply takes 50 ms |
| Publish the schedule ahead, and collect the sites' logs | Needs clock offsets, and the generator would choose names before it knows which are busy |
| A probe that holds a query until the answer shows the change | Chosen. One datagram each way. The checks, the clock and the statistics stay in the generator |

Jitter on the return path counts as latency, so a figure can only be too high.

The first probe polled every 2 ms at any age. When a cluster fell 4 s behind, the polls doubled the roots' CPU time for each change, from 295 to 661 µs.
The interval now grows with the change's age, as it does in the generator.

## What it showed on `b055e2c`

TLS; round trips of 3 ms or more; 10,000 zones. Each shard had an API node of 8 cores, a builder of 4 and three database nodes of 4. Three brokers and three roots had 8 each.
`saturation --duration 12 --timed-rate 100`, one run each; the highest step with p99 under 1 s. CPU is in µs for each change, over all nodes of a role, and includes the polls.

| Shards | Changes/s | p50 / p99, ms | Changes per transaction | API | Database | Brokers | Builders | Roots | Total | Busiest database host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 12,300 | 183 / 508 | 72 | 134 | 244 | 119 | 67 | 295 | 870 | 69% |
| 4 | 15,400 | 160 / 632 | 5.4 | 382 | 756 | 182 | 279 | 409 | 2,023 | 87% |

So the guess in the scale-out design was right: four API nodes, each with four committers for each of four shards, commit two to five changes at a time, and the added machines
pay for the added transactions. One shard fails differently. At 15,600 a second no machine was busy, and the queue grew behind the row lock of the most popular zone.
That cause is inferred from the stage times, not isolated.

A first run on four shards, with 1,024 connections from each of two generators to each API node, failed at 10,000 a second with p99 2.8 s; the table's run had 256 and warm nodes.
We suspect TLS handshakes, and did not separate the two differences.

## The curve after the redesign

The same layout and method, with up to four generators of 8 cores. Each cell is p50 / p99 in ms of one step of 10 or 12 s, in one run.

| Offered changes/s | 4 shards, `a007d62` | 8 shards, `dd3f2f3` | 1 shard, `c8a9e15` | 2 shards | 4 shards | 8 shards |
| --- | --- | --- | --- | --- | --- | --- |
| 24,400 | | | 200 / 490 | | | |
| 38,100 or 40,000 | | | 331 / 593 | 147 / 333 | | |
| 47,700 or 50,000 | 169 / 313 | | **502 / 950** | **204 / 460** | | |
| 59,600 or 62,500 | 209 / 428 | 84 / 146 | 3,515 / 11,388 | 392 / 3,425 | 109 / 195 | |
| 78,100 | **260 / 865** | 99 / 169 | | | **147 / 324** | |
| 97,700 | Failed | 132 / 292 | | | 248 / 4,472 | |
| 122,100 | | 154 / 333 | | | | 210 / 1,589 |
| 152,600 | | **205 / 555** | | | | 180 / refusals |

The four `c8a9e15` columns ran on other machines, with brokers of 4 cores. Their steal time was 4 to 66% of the time that they ran, about 25% at the median.
It was not recorded for the first two columns, so we cannot say whether the hosts or the code explain the difference on eight shards.

- We expected one shard to reach a quarter of four. It reaches 60%: its transactions grow with the load, from 124 changes at 10,000/s to 527, and it forwards nothing.
  The ratio of eight shards to one therefore fell as the work on a single shard succeeded.
- On two shards the busiest database host was at 87%. On four and eight the median stays low while the write queue's p99 is 2 s, which is one zone's queue. The
  most popular zone gets 7.5% of the changes, and its transactions are serial (group-commit.md).
- When the owner of that zone falls behind, senders fill their window of 16,384 writes and repeat them locally, which adds lock conflicts. Past the limit the saved rate falls.
- A generator stalled for 1 to 2 s when it first touched its memory. `-Xms4g -XX:+AlwaysPreTouch` ended that.

## Ten minutes

A step of 12 s hides a slow drift and a rare stall. `verify` found no difference after the first two runs; after the third it was stopped early.

| Commit | Shards | Offered | Saved | p50 / p99, ms | Cause |
| --- | --- | --- | --- | --- | --- |
| `d11d15e` | 8 | 150,000 | 148,300 | 212 / infinite | 1.1% refused. The hottest zone's transactions were full; they now hold 8,192 names |
| `c8a9e15` | 8 | 100,000 | 99,900 | 140 / 6,213 | One root fell behind twice (edge-throughput.md). The replies' p99 was 394 ms. 0.03% were refused in one stall, whose cause was not found |
| `cc7bbe0` | 4 | 62,000 | 62,000 | 230 / 1,453 | None refused. The replies' p99 was 748 ms, with the busiest database host at 77%. One root's steal time was 1.75 times its run time; the roots' fetch p99 was 281 ms, against 5,277 before the larger commits |

We used four shards for the third run to save machine time, and that left too little margin.

## A million zones, and placement by steal

On new machines, `fa76542` with 10,000 zones missed 1 s in four of five steps from 50,000 to 119,000 a second. Nearly all of the delay was on the hottest zone's shard, whose primary's steal time was half
of its run time. Steal differed by a factor of 20 between machines, and mostly stayed with a machine. Later runs therefore gave the best ones to roots, brokers and primaries, and the worst to second standbys.

They also used the headline's million zones. That lowers the hottest zone's share from 7.5 to 5%, and costs more for each change: one shard saves 32,000 a second instead of 46,000. So the ratio of eight shards to one
is not comparable with the earlier one. It exposed the roots as a limit (edge-throughput.md).

All ten-minute runs with that data, on eight shards, in order:

| Commit | Offered | p50 / p99, ms | Replies' p99 | Cause |
| --- | --- | --- | --- | --- |
| `fa76542` | 70,000 | 138 / 2,450 | 244 | Roots fell behind for 30 and 15 s. Their flushes then took up to twice their CPU time |
| `d4e03ba` | 80,000 | 156 / 4,774 | 287 | The same on the root that appends, from the ninth minute on. Until then no sample of the first generator exceeded 1.2 s |
| `d4e03ba` | 60,500 | 132 / 397 | 219 | Directly after the previous run, on its data, without `verify`. That root's steal reached 40 to 54% of its cores in several samples of 5 s |

The write path was never the limit. A root applies 280,000 edits a second by itself, about half of that beside its other work, and half again when its host is contended.

Short steps scatter widely. Eight shards passed 125,000 on four of five generators at `9e1d951`, and saved 152,000 at p99 1.8 s; on other machines at `d4e03ba`, 125,000 took 3.8 s with one database host at 92%.
We did not separate the machines from the more frequent checkpoints of `5ab042b`. Four shards saved 80,000 and 99,000 at p99 1.05 s, and 123,500 at 1.7 s; two saved 50,500 at 1.1 s.

Pipelining one zone's transactions was considered and not built. It needs optimistic versions in the path on which promise 1 rests, and the roots' limit is as low.

## Faults at 10,000 changes a second

[Another entry](figures-before-1.0.md#recovery-times) has later figures. In the first run, the script that should have selected the primary matched all three database nodes, so a single primary's failure was not measured.
After all three had been paused for 8 s, the shard elected a primary 1.5 s after they resumed, and the queued writes needed 8 s more.
