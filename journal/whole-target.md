# 30 million zones, a giant and 300 sites in one run

## Problem

The three sizes had never run together, and on 300 sites only a small canary zone had been timed. Two attempts were correct, and missed both latency limits.
[capacity-of-first-release.md](capacity-of-first-release.md) has the [second](#second-attempt); the sections before that one describe the first.

The first ran `ce2fbc4` before a rebase, with the generator of `c8a6b36`, so it predates the halved sweep batches of `cc7bbe0`. Only the timed shard had standbys, and the API nodes had 4 cores.
The upload took 228 s and the rewrite 575 s. Halfway, 30 relays were killed, emptied and started again. p50 / p99 in ms on the last site:

| | Neighbors | The giant's edits | Its settings |
| --- | --- | --- | --- |
| 290 sites answer, 10 join | 109 / 440 | 152 / 591 | 156 / 2,400 |
| About 262 answer, 38 join | 124 / 946 | 171 / 1,590 | 176 / 1,544 |

The empty store was filled in 14.5 minutes, and a killed relay answered again after 4 to 8 s without load.

## Filling 300 stores

| Option | Verdict |
| --- | --- |
| Relays follow the backfill | 540M keys at the 100,000 a second of two cores: 90 minutes of 700 cores |
| Checkpoints, in waves | Five waves of five minutes |
| Copy a paused relay's files along chains of ten machines | Chosen: under four minutes. To the node it is an old disk |

One chain's source had no data, so its ten relays bootstrapped during the run, and at most 292 sites answered.

## The rehearsal on 30 sites

With a giant of 3M records, the warm-up burst left one relay 27 s behind, and it did not recover. The generator repeated its request for each of 300 pending changes five times a second.
The probe, the tunnel and the query threads, which have the highest priority, then filled both cores. Requests now become rarer with a change's age, and a burst is sampled like any stream.
A real query flood on a small relay would starve its replication in the same way.

The repeat had p99 205, 241 and 400 ms for neighbors, settings and the giant's edits, from 300 samples each. Each site's own p99 was about 160 ms, except on one that had just joined.

## Where the time goes

| Stage | Mean | p99, ms |
| --- | --- | --- |
| Write, until the reply | 30 | 116 |
| Hint | 18 | 63 |
| Build | 7 | 31 |
| Edge log | 27 | 101 |
| Apply, over all sites | 1 | 8 |

- **The origin alone misses the limit.** Over all streams the roots had p99 320 to 331 ms, and the median site 338. The edge log took 16 / 41 ms in the rehearsal on the same machines.
  We did not find why it grew; the 270 added machines may have shared their hosts.
- **The settings' p99 of 2.4 s** comes from 45 s in which only that stream was slow, on the roots too. The longest reply, 3.95 s, matches it. A zone has four settings that a query can show, and the generator
  has one write to each in flight, so at 30 a second its own queue grows once a reply takes 130 ms. That is inferred. Without that stream the first half's figure is 591 ms, still a miss.
- **The second half's tail** comes from 30 s, three minutes after the joins began, in which all streams had 1.2 to 2.8 s. A relay's machine was lost at some time in that half; we could not confirm that it was then.
  In the other windows of 15 s the neighbors' slowest sample was 200 to 575 ms, as in the first half. So we cannot show that joins cost anything.
- **The slowest of 290** adds about 30 ms to the median and doubles the neighbors' p99 of the rehearsal. The tree was stable: 28 voluntary moves in ten minutes.

## Joins collide

A joining node takes a random near source, whose upload rate is shared. Of ten simultaneous nodes in one region, two needed 9 minutes and eight 16 or more, against 4.7 alone; that region had only
five serving nodes then. Of 27 later ones, four were at half of the rate. joining-nodes.md has the remedy.

## `verify`

It reads every key of every listed node, so 300 nodes are out of reach; the digests compare those. We started it on a root and a relay 20 ms away, and stopped it after five minutes, at an estimated
sixth of the keys. The verifier was 79% idle, and we blamed the round trip. That was wrong: on one machine, a 2-core relay's CPU gave the same rate. `verify --hashes` followed.

## Second attempt

It changed six things at once, so no gain below belongs to one of them: the machines with the least steal served the brokers and the timed shard; API nodes had 8 cores; sweep batches were halved;
reads went to the least busy root; the generator's settings no longer queued behind each other; and joiners avoided busy sources. All eight shards had standbys, and the 30 joiners were additional machines.

| Mean / p99, ms | First | Second |
| --- | --- | --- |
| Write, until the reply | 30 / 116 | 27 / 93 |
| Hint, which depends on two clocks | 18 / 63 | 2 / 18 |
| Edge log | 27 / 101 | 19 / 57 |
| All streams on the median site, p50 / p99 | 81 / 338 | 62 / 183 |
| Upload; rewrite, s | 228; 575 | 93; 818 |

The origin now meets the limit, with 215 ms for its worst stream, and so does nearly every site by itself. The maximum over all sites does not, and its p99 is no better than before.

- **One stalled machine decides it.** 1% of a half of this run is 4 s. Of the 291 slowest changes, 150 waited for one relay and 96 for another. Each had one episode, in which a memtable flush
  took 3.3 and 1.4 s for 1.1 and 0.4 s of CPU time, against 0.3 s for both otherwise. RocksDB logged no stall, and neither changed its parent. We infer that their hosts withheld CPU time; steal was not sampled by the second.
- **Without those 45 s, and the 30 s of the burst and the lost builder, it still misses**: 608 ms before the joins and 825 ms during them. Shorter episodes on other sites remain.
  During the upload, with no sweep and no edits to the giant, the p99 of all streams on the last site was 184 ms. So the sweep probably turns a host's contention into lag.
- **Pacing never acted.** The sweep's window allowed 73,000 keys/s, below the 100,000 to which a lagging relay may slow it. One sampled relay used 1.4 of its 2 cores, half of that for compaction.
  A lower minimum is the next thing to try. We did not change it unmeasured: among 300 sites one nearly always lags by 40 ms, so the minimum would become the rate, and 25,000 keys/s is 40 minutes.
- The giant's own changes take 25 ms longer than its neighbors' at the median and 95 ms at p99, most of it before the reply: two API nodes take turns on its row lock.

The stores were copied from the three roots along 18 chains of 17 machines, in three minutes. The delay to the origin was added after the relays had chosen their parents; early in the rewrite,
we checked that each had a root or a node of its own region.

`verify --hashes` took 371 s, of which the last 90 waited for a few slow relays. Its exit code was 2, because five joiners were not serving yet (joining-nodes.md).
