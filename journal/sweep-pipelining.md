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

The sweep is bound by round trips, not by CPU: two ranges are in flight, and each takes about 16 ms in the edge log and
4 ms to apply.

## A wrong guess

Skipping ranges for four edit builds assumed that a range-only build gets a turn between edits. On separate machines a
build takes longer than the gap between edits, so none does: the sweep fell from 230,000 to about 55,000 keys a second
while the zone took edits. A range now waits for only one edit build when no other range is in flight. That change has
not been measured.
