# The headline's tail after the scale-out work

## Problem

One run of `headline --records 3M` had shown a p99 of 197 ms, where `b055e2c` had 43 ms at 20M records. We suspected the intervals that now space transactions, builds and appends.

That guess was wrong. On one otherwise idle machine with 32 AMD EPYC cores, alternating, `headline --zones 20k --records 6M` gave 59.7 and 56.4 ms on `b055e2c`, and 45.9 and 51.4 ms
on `c8a9e15`. The 197 ms were not reproduced or explained. The goal of 25 ms was still far.

## Method

Whole runs differ by more than the options do. Five options were therefore drawn anew for each second of one rewrite of 40M records, from a hash of the monotonic clock
that all nodes share. The first 250 ms of each second were discarded. The run had 114 such seconds and a steal of 0.03.

A first run matched samples to the wrong seconds by mistake, which made it a control: rows that should be equal differed by up to 0.8 ms at p50, 1.3 ms at p90 and 5 ms at p99.
So p50 and p90 decide.

| Option | Value | Sweep, keys/s | The giant's changes, p50 / p90 / p99 in ms | Its neighbors |
| --- | --- | --- | --- | --- |
| Keys in a sweep's batch | 4,096 | 552,000 | 26.9 / 35.4 / 46.6 | 22.1 / 28.7 / 38.7 |
| | **2,048** | 334,000 | 23.7 / 31.8 / 42.4 | 18.7 / 25.1 / 32.4 |
| | 1,024 | 190,000 | 21.7 / 28.8 / 39.8 | 17.1 / 22.8 / 29.2 |
| Its batches in flight | **2** | 268,000 | 22.7 / 30.6 / 40.5 | 18.4 / 24.7 / 32.4 |
| | 3 | 394,000 | 24.3 / 33.7 / 44.5 | 19.3 / 26.7 / 34.6 |
| `--commit-interval`, ms | **4** | 321,000 | 22.2 / 30.4 / 40.1 | 17.4 / 23.5 / 30.7 |
| | 12 | 360,000 | 25.3 / 34.2 / 44.9 | 20.9 / 27.7 / 36.3 |
| `--append-interval-millis` | **3** | 324,000 | 23.9 / 32.4 / 44.2 | 19.3 / 26.1 / 34.0 |
| | 1 | 353,000 | 23.5 / 32.5 / 42.5 | 18.6 / 25.5 / 33.6 |
| `--group-interval-millis` | **3** | 332,000 | 23.6 / 32.7 / 44.5 | 19.3 / 26.4 / 34.3 |
| | 1 | 347,000 | 23.7 / 32.1 / 41.7 | 18.6 / 25.3 / 33.0 |

Each row averages over the other options. Bold values are the defaults.

## Decision

While events arrive, a sweep's batches have half of `--sweep-range`. That gains 3 to 4 ms, and costs such a sweep 40% of its rate. A sweep without edits beside it is unchanged.
A quarter would gain 2 to 3 ms more, but a rewrite of 60M records would take six minutes. Shorter intervals between groups and appends gain nothing measurable, and cost CPU time.

**The goal is missed.** On this machine the steady load alone has a p99 of 22 to 25 ms. The giant's changes take 5 ms longer than their neighbors' at the median, and 10 ms at p99. From
the design, not from a measurement: two API nodes share its row lock, and a domain is in one append at a time, so an edit waits for the append of the sweep's previous batch.

## At full size

On `cc7bbe0`, 60M records and 1M zones gave a p99 of 49 ms, and the rewrite took 240 s, where [earlier runs](release-figures.md) had 58 to 79 ms and 101 to 123 s. During the upload the p99 was
450 ms, against 65 to 86 ms before. The run had a steal of 0.8, and we did not establish whether the host or the product caused that. The burst's own p99 was 409 and 436 ms in the two runs that
switched options, which is also unexplained; on `cc7bbe0` it was 68 to 191 ms. On `d4e03ba`, at a steal of 0.03, the p99 during the upload was [78 ms](baseline.md#after-the-last-fixes).
