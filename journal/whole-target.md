# 30 million zones, a giant and 300 sites in one run

## Problem

The three sizes had never run together, and on 300 sites only a small canary zone had been timed. `docs/capacity.md` has the layout and the result: the
run was correct, and missed both latency limits. It is one attempt. The measured build was `ce2fbc4` before a rebase, with the generator of `c8a6b36`.
So it predates the halved sweep batches of `cc7bbe0`, which make such a rewrite slower.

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
five serving nodes then. Of 27 later ones, four were at half of the rate. A source that refuses a second large download would fix that. It is not built.

## `verify`

It reads every key of every listed node, so 300 nodes are out of reach; the digests compare those. We started it on a root and a relay 20 ms away, and stopped it after five minutes, at an estimated
sixth of the keys. The verifier was 79% idle, so it probably waited for the distant node's pages. It should read ahead, or compare hashes of ranges.
