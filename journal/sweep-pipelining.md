# Sweeps beside edits of the same zone

## Problem

A domain's batches form one chain, so a sweep's ranges and the zone's edits share it. Larger or more ranges in flight
make the sweep faster and the edits slower.

## What was tried

`bench headline --records 6M`, 32 cores. `rewrite` is the time of the sweep.

| Version | Rewrite, s | Edits to the giant, p50 / p99, ms | Runs |
| --- | --- | --- | --- |
| Baseline: 4 batches in flight, a range joins every second edit batch, no pipelining after 2 merged events | 20.5 | 32.4 / 85 | 1 |
| 8 in flight, a range joins every fifth, no pipelining after 8 merged events | 18.1 to 20.3 | 28.8 to 30.8 / 63 to 192 | 4 |
| The same with `--sweep-range 8192` | 13.5 | 35.9 / 120 | 1 |

The second row also has other changes, so its 2 to 3 ms at the median is not this change's alone. The range stays at
4,096, because the headline is a latency; an operator who wants faster sweeps can raise it.

With two ranges in flight the sweep is bound by round trips, not by CPU: each takes about 16 ms in the edge log and
4 ms to apply.

## The window

Idle 32-core machine, cold JVMs, one run each. The first three rows are `bench headline --records 6M --warmup 12`.

| Ranges in flight | Keys/s | Neighbors, p50 / p99, ms | Edits to the giant, ms | Rejected batches |
| --- | --- | --- | --- | --- |
| 2, appends not ordered | 318,000 | 24 / 61 | 29 / 65 | 8 |
| 4, a range joins any edit batch | 518,000 | 28 / 55 | 36 / 70 | 0 |
| The same, at most 550,000 keys/s, heaps touched in advance | 463,000 | 28 / 65 | 37 / 89 | 0 |
| 8, no edits (`full-build --records 10M`) | 676,000 | | | 0 |

Four ranges cost 4 to 7 ms at the median, and with eight an append takes 20 ms or more. Pacing below the window's rate
gained nothing. So the window is 8 while a shard's queue has had no event for 250 ms, and otherwise 2. At 60M records
that gives 816,000 keys a second alone and 340,000 to 365,000 beside 920 changes a second. **A deployment that always has
edits gets the lower rate**, unless it raises `--sweep-range`. With eight in flight, a range completes every 5 ms, of which
a root's single apply thread needs 3.

## A batch overtook its parent

The next build of a domain may start while another worker still encodes its parent. A small batch then reached the log
before a range's, was rejected and was built again. `AppendOrder` makes it wait. Rejections went from 8 in one run to 0 in
four later ones with edits; the effect on latency was below the spread.

## A wrong guess

Skipping ranges for four edit builds assumed that a range-only build gets a turn between edits. On separate machines a
build takes longer than the gap between edits, so none does: the sweep fell from 230,000 to about 55,000 keys a second
while the zone took edits.

To reproduce that, 2M records were rewritten on six saturated cores, in tmpfs, with one builder and one edge node, while
the zone took 400 edits a second. Builds took 15 to 19 ms on average. One run each.

| Edit builds that skip a range | Keys/s | Edits to the giant, p50 / p99, ms |
| --- | --- | --- |
| Four | 30,000 | 102 / 345 |
| One if no range is in flight, otherwise four (the first fix) | 35,000 | 118 / 324 |
| **One** | 42,000 | 110 / 490 |
| One, and none in a burst (commit d51eb6b, removed) | 55,000 | 154 / 1,419 |

A hot zone's batches are not pipelined, so its sweep moves one range in one or two round trips, and every gain is taken from
its edits. One skip is the simplest rule that stayed under a second. It was not measured on separate machines.

## Where an edit to the giant waits

Without disk stalls, edits to the giant still had a p99 11 to 27 ms above its neighbors'. Temporary timers, on 14 saturated cores
at 400 changes/s, one run each; p50 / p99 in ms:

| Stage | Other zones | The giant | The giant, after the changes below |
| --- | --- | --- | --- |
| Until the commit | 5.0 / 20 | 7.6 / 48 | 7.4 / 35 |
| Waiting for the domain's previous build | | 1.1 / 29 | 0.7 / 28 |
| Build of an edit | | 3.5 / 27 | 3.3 / 41 |
| Build of a range | | 3.3 / 25 | 2.7 / 21 |
| Edge log, median beyond other zones' | | 0.9 | -0.5 |

The giant's 130 writes a second queue for one row lock, which each holds 2 ms longer than others to unpack its name, and then for
one build at a time. Three changes shorten the rest; **their gains are within this run's noise, and were not separated**.

- A build hashed all 8,192 keys in flight to overlay its few. It now searches them, and a range's build overlaps its two reads.
- An edit behind two ranges could miss a request of the edge log. It now lifts that request's limit on bulk data.
- An edge node wrote a range on up to four threads (commit `20c07ff`). On saturated cores the p99 of an apply was 19 ms before and 20 ms after.
  It was removed after the runs below.

## Alternating within one rewrite

The host moves a run's median by a factor of two, which hides any gain of 10% between runs. So a throwaway build switched each option on or off
for every slot of 1 or 2 s, independently and in all processes at once, during `bench headline --zones 50k` on 26 cores. A regression over the
slots gives each option's effect on the median, with its standard error. Run 1 had 60M records and 90 slots. Run 2 had 40M and 191, with steal
as a further variable.

| Option | Small zones, run 1; run 2 | The giant | Sweep rate | Decision |
| --- | --- | --- | --- | --- |
| A range is applied on one thread | -2 ± 4%; -3 ± 2% | -4 ± 5%; -3 ± 3% | +5%; +4% | Threads removed |
| Confirmations are not combined | +11 ± 4% | +12 ± 5% | -8% | Combining kept |
| Ranges of 2,048 keys | -17 ± 4%; -9 ± 2% | -18 ± 5%; -10 ± 3% | -30%; -36% | Stays 4,096; `--sweep-range` |
| Three ranges in flight | +11 ± 4% | +12 ± 5% | +23% | Stays two |
| The old generation's removal is paused | -8 ± 2% | -8 ± 3% | +7% | [Slowed](disk-stalls.md#removing-the-old-generation) |
| An unpacked name is read again under the lock | -7 ± 4%; -1 ± 2% | -8 ± 5%; +2 ± 3% | +10%; +1% | No gain shown; the prefetch is one condition, and kept |
| Frames are stored before they are applied | +5 ± 4%; +2 ± 2% | +5 ± 5%; +2 ± 3% | -5%; -2% | Stays so. Storing afterward (`20cd039`) showed no gain, and leaked memory if only the cache failed |

Range size and window move along one line: latency follows the sweep's rate, however that rate is reached. In run 2, one core of steal
added 28% to the median, more than any option. An edit to the giant still waits for the ranges ahead of it in its domain's chain. A separate
chain for ranges would need a new state format and a guard on keys, and was not built.

## Half-size ranges beside edits

Commit `1f0090c` halves the ranges while a shard receives events, and `98aff84` removes that. `bench headline --zones 1M --records 60M`, one run each:

| Ranges beside edits | Headline p99, ms | Neighbors, p50 / p99 | Rewrite, s | Builder peak RSS, MiB | Steal |
| --- | --- | --- | --- | --- | --- |
| **4,096** | 74 | 22 / 55 | 153 | 965 | 0.03 |
| 2,048 | 68 | 20 / 54 | 255 | 1,025 | 0.07 |
| 2,048 | 162 | 36 / 104 | 441 | 1,023 | 4.1 |

We had expected 9 to 18% for a third of the rate, and hoped for the goal of 45 ms. It gained 8% for 40% of the rate, and part of that may be only the burst's
smaller weight in a longer window. The range stays 4,096.

A per-change trace of a rewrite on 32 cores, with tests on 8 of them, shows what the giant still pays. Mean ms, for all changes and for the slowest 2%:

| Stage | Other zones | The giant | Other zones' slowest | The giant's slowest |
| --- | --- | --- | --- | --- |
| Write queue, lock and read | 1.4 | 5.7 | 4.3 | 16.8 |
| Commit | 3.9 | 3.8 | 8.3 | 6.9 |
| Hint, builder queue, build and encoding | 4.2 | 5.2 | 8.2 | 11.3 |
| Edge log | 14.0 | 13.6 | 30.5 | 24.8 |
| Queue and apply on the last root | 1.4 | 3.8 | 3.9 | 8.9 |

The row lock is the larger part, not the chain: a slow commit is paid up to four times by writes that queue for it on two API nodes. Releasing the lock before the standby's
acknowledgement would let builders read a commit that a failover can lose. A separate chain for ranges would gain only the third and last rows' differences.
