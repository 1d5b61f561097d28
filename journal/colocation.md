# A shard's writer and builders near its primary

## Problem

On three sites 20 ms apart, an edit took 22 round trips where 3.5 are needed. Partitions were divided evenly, so two thirds of the writes and builds ran in another site than the primary,
and each of their statements crossed to it. In one site, two API nodes wrote one shard with 1.4 changes in a transaction, and each transaction costs a build and an append in 13 nodes.

## Options

| Question | Chosen | Rejected, unbuilt |
| --- | --- | --- |
| Who is near | The lowest time of the database probes over 5 to 10 s, with a gap between the two thresholds | A site flag: the nodes would also need the site of each server, and it can be wrong. The lowest time of all nodes: noise would move shards within a site |
| How API nodes learn it | They poll each other's admin port | A refusal by a distant owner: if all nodes are distant, none would forward |
| How builders do | A bit set in the consumer group's join | |
| Writers of a shard | One | One for each share of its partitions, as before: half the changes in each transaction |
| Builders of a shard | All near ones, evenly | One: it would save about 160 of 410 builds a second with two builders, and limit a shard to one builder's cores |
| Forwarding | From 200 writes/s, or if only the owner is near; without a delay below 2,000/s | Always: at low rates it merges nothing, and a paused owner would delay every write by 1 s |
| The root for a build's read | A near one, by the same test | The one with the fewest calls, which the auditor's rotation also moved |

Hints and forwarding both remain. Forwarding is what brings a write to the primary's site, and a hint is what spares its build the change log and the barrier.

## Measurements

One machine, at a load average of 30 to 70. Its kernel has no netem, so the test network sent the packets between sites through a TUN device, whose reader held each for 10 ms.
Each site had one node of each role; the generator was near all of them. `bench steady --zones 5k --timed-rate 20 --warmup 30 --duration 20`, one run each; p50 in ms.

| | Write queue | Lock | Commit | Hint | Builder's queue | Build | Edge log | Visible, p50 / p99 | Reply |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `00a62f17` | 10 | 18 | 32 | 21 | 8 | 53 | 85 | 297 / 576 | 166 |
| With the hint stream, no barrier, and near writers and builders | 4 | 1.0 | 27 | 0.3 | 0.1 | 1.9 | 91 | 139 / 226 | 88 |

A near root then lowered the mean wait for the store from 4.9 ms to 0.2, and its p99 from 31 ms to 4, under the headline's load. The edge log is most of what remains.

## Costs

- **Failover.** The primary, its API node and its builder were killed together at 920 changes/s. The builder in the new primary's site had all partitions 1.2 s later, and the slowest change took 1.8 s (one run). A paused or cut-off site, and 10,000 changes/s, were not measured.
- **Idle builders.** Those in other sites have no work, so each site needs the capacity for its primaries. They build and discard live edits until their code is compiled; the gain of that was not measured.
- **Throughput.** One writer and two were not compared at saturation on an idle machine. On a busy one, `c5aa96b1` saved 20,000 of 35,000 changes/s at a load average of 96, and `e0d88134` 8,000 at 186, which shows nothing. Later, one writer [kept up](steady-cpu.md#with-one-writer-and-hinted-builds) with that rate.
- **Replies** in one site take 1.4 ms longer at 920/s, from the hop and the longer interval of a single writer.
- **A paused owner** now delays forwarded writes by 1 s from 200 writes/s on, instead of 1,000. The known issue of a forwarded write that its client abandons applies from that rate too, and at any rate on a distant node.
- Writes without an idempotency key are [not forwarded](bug-writes-7-forwarded-write-undoes-later-write.md), so on a distant node they still take two more round trips.
