# Where the time goes at 9b5ac332

**Question.** With 30M zones, a 60M-record giant and 300 sites: where does an edit's time go, where does the rewrite's, and why are the last sites last?

**Machines.** As in [figures-before-1.0.md](figures-before-1.0.md#separate-machines): 8 shards of three nodes, 4 builders and 3 brokers of 4 cores; 2 API nodes and 3 roots of 8; 297 relays of 2, in four regions at 20, 80, 150 and 250 ms. TLS and CUBIC.
They are virtual, their speeds differ by up to a factor of 2, and a round trip inside a site takes 2 ms or more. Roles were not placed by steal time. **Each figure is one run.**

```sh
sablewire bench headline --cluster generated --zones 30M --records 60M --probe-port 7000 --subtract-network-delay --timed-rate 6 --warmup 5 --connections 8192 --no-verify
```

The relays were switched off 1,060 s after the first byte, with 36% rewritten, to save machine time. Edits are timed in the last 608 s before that. The origin finished the rewrite alone, at about the same rate.

## Totals

| | Measured | Limit | Ratio |
| --- | --- | --- | --- |
| Edits to the giant's neighbors, slowest site, p50 / p99 | 686 / **3,224 ms** | 35 / 73 ms | 20 / 44 |
| Edits and settings of the giant, slowest site | **54% not visible after 60 s** | The same | |
| The rewrite, first byte until the roots serve it | **2,759 s** | About 30 s | 92 |

- **An edit's limit** is 16 ms of work: 6.5 round trips in the origin (request, read, replicated commit, re-read, replicated append), two flushes, a relay hop and the probe. To that it adds the machines' own tail:
  a UDP echo to 297 idle relays took 19 / 57 ms beyond the network delay until the last reply, and 25 / 89 ms beside the running nodes.
- **The rewrite's limit** is an estimate: 12 s to receive and sort 1.7 GB on 8 cores, then 18 s to pass 1.1 GB through relays that forwarded 62 MB/s or more, beside the database's load.

## Phases

| An edit, all streams, ms | Roots | Half of the relays | 90% | The last six |
| --- | --- | --- | --- | --- |
| Each site's p50 | 87 | 112 | 121 | 133, 137, 138, 141, 202, 753 |
| Each site's p99 | 302 | 297 | 321 | 975, 1,267, 4,811, 11,885, 18,324, over 60,000 |

The roots' column covers the whole run. On the roots, neighbors took 68 / 178 ms and the giant's own edits 143 / 348.

| An edit's stage | Lock and read | Commit | Build, with its replicated barrier | Edge log | Apply |
| --- | --- | --- | --- | --- | --- |
| p50 / p99, ms | 3.5 / 28 | 7.8 / 46 | 15 / 86 | 18 / 107 | 0.4 / 6.8 |

| The rewrite's phase | Ended at, s | What it did |
| --- | --- | --- |
| Upload and sort | 49 | |
| Load into the database | About 260 | Its four threads used 0.4 cores, and so mostly waited, probably for their small replicated commits |
| Reply | 440 | After the commit it compared the whole file again for its counts (from the code) |
| Sweep | 2,759 | 24,000 records/s: two batches of 2,048 in flight, and pauses when a confirmation exceeds 25 ms |
| Relays, at 1,060 s | | 90% were within 2 s of the roots, and the last was 120 s behind |

## What the machines did during the sweep

Percent of the median machine's cores, from `/proc`. Sending is software interrupts and the network tunnel.

| | Computing | Sending | Waiting for disk | Waiting for the host | Idle |
| --- | --- | --- | --- | --- | --- |
| API nodes | 13 | 5 | 0 | 9 | 72 |
| Database nodes | 6 | 4 | 1 | 8 | 79 |
| Builders | 16 | 7 | 0 | 11 | 65 |
| Brokers | 19 | 8 | 1 | 14 | 54 |
| Roots | 26 | 7 | 1 | 11 | 52 |
| Relays | 46 | 5 | 1 | 7 | 39 |

**The origin waits, and the relays work.** A relay spent 20% on compaction, 8% on applying, and 13% on the probe and its queries. For each rewritten record it used 17 µs and wrote 450 bytes; an image has 18.
Without a sweep its replication thread took 100 to 140 µs for each edit, against 10 to 13 in `bench apply`. Half of the batches read a domain's state from the 13 GB store.

## Why the last were last

**A relay that falls behind gets more work, and stays behind.** It handles each small batch as a priority batch and again in its frame, and the probe polls it up to six times as often, at a higher priority.

- One relay was last for 70% of the changes. It had no idle time, with 7% steal, and fell 152 s behind. It was probably a slower machine.
- Another fell 162 s behind while it waited for its disk for up to 37% of the time, and for its host for up to 43%.
- **It happens without any rewrite.** In 90 s of `bench steady`, soon after their start, two relays fell 56 and 108 s behind, and the p50 on the slowest site was 18 s.
- Such a relay serves the swept zone only as fast as its frames, so the giant's edits wait longest.

## Correctness

No answer was wrong or moved back, and no change was refused. `verify --hashes` found 539M keys identical on the three roots; the relays were not verified.
The benchmark's read-back has no result: it reported 2,048 changes as lost after polling the switched-off relays in turn. The roots served the three names that it listed.

## An origin on three sites

One shard; each site has a database node, a broker, an API node, a builder and a root, on two machines of 8 cores. Sites are 20 ms apart; 20,000 zones. One machine lost over half of its time to steal.

| Load | Visible, p50 / p99, ms | Reply, p50 | Limit |
| --- | --- | --- | --- |
| 920/s | **436 / 873** | 209 | About 70: 3.5 round trips |
| 10,000/s | 630 / 1,263 | 290 | |

At 920/s the medians were: queue 18, lock 26, commit 50, hint 34, builder's queue 12, build 101, edge log 115. The change log, which delays only the reply, took 94.

The primary's site was then cut off and lost power, at 10,000/s. A standby was promoted after 2.2 s, the read-back found no loss, and `verify` was clean after the site's return. The slowest change took 7.6 s,
but changes took as long before the fault in that run, which had a shorter request timeout; so the fault's own cost is unknown. The site started only after its configuration was copied again, because nothing had flushed the first copy.

## Repeating it

| Step | Took | Note |
| --- | --- | --- |
| `bench seed --zones 30M` and the giant's first import, on the origin alone | 29 min | Use a `cluster.json` without the relays. No machine was above 55%, and the first builder finished over 10 minutes before the last |
| Copy a stopped root's `replica/` along 18 chains of 17 relays | 6 min | Five chains had finished after 209 s, and the last after 345. Add the delays afterward |
| Start the relays | 1 min | |

