# Edits beside many imports

## Problem

An independent driver saw a p99 of 1.2 to 1.6 s for other zones beside many imports. The target is 250 ms, and the goal 60 ms.

`bench mixed --zones 2000 --warmup 12 --duration 15 --no-verify` reproduces it. The stage histograms put the time in the
edge nodes' `fetch` stage (p99 2 s) and the builders' `confirm`, not in the database (commit p99 61 ms). There were two causes:

- A zone below the sweep threshold is one atomic batch, and nothing paced those. A root applies about 300,000 keys a second
  on this machine (51 ms for 15,000), and the importers offered as much.
- Each sweep had its own window, and a builder runs three.

## Trials

One otherwise idle machine with 32 virtual cores, of which the runs kept 21 to 24 busy. Each figure is a single run, and
the host took up to 2 cores, so only large differences mean something. p50 / p99 of all changes, in ms:

| Design | A: `--importers 32 --import-records 15000 --giants 0` | B: `--importers 8 --giants 2 --records 500k` | `--importers 32 --giants 0` |
| --- | --- | --- | --- |
| Before | 536 / 2,721 | 157 / 712 | 122 / 543 |
| 1. One window for all bulk batches; 1,000 rows per COPY; bulk commits wait for replay | 319 / 1,766 | 93 / 519 | 111 / 384 |
| A later base, with batched frames on the edge and 1,000 rows per COPY, but no window | 81 / 1,266 | 145 / 630 | |
| 2. That base, the window, a pause after slow confirmations, the sweep pacer for full builds, a lane for new zones | 101 / 396 | 79 / 518 | |

Design 2 was kept. **It missed the target in these runs.** Its parts were not measured one by one.

- It costs import throughput: A imported 3.4M records instead of 3.6M, and B 2.9M instead of 5.6M.
- `headline --records 3M` did not change: p99 196 and 199 ms, rewrite 8.9 and 8.4 s.
- The window alone was a wrong guess. It closes the loop over the root that confirms, and keeps that root busy all the time.
  Another root that falls behind then never catches up: `fetch` kept its p99 of 2 s while `confirm` fell from 3,430 to 457 ms.
- Making every bulk commit wait for replay (`remote_apply`) made imports fail while a standby's replay was paused. It remains
  only for a database user who cannot read `pg_stat_replication`.

## What remains

With at most one large batch of each builder in flight, `fetch` still has a p99 of 240 ms, so single roots stall for longer than
those keys explain. The cause is not established. One run of B on a busy machine logged no RocksDB write stall, no degenerated
collection and no pause above 18 ms on an edge node. That run also lost a finished upload to a 429 at its last write, which is now retried.
An atomic batch of 20,000 keys also blocks a root for about 60 ms, so the goal needs a lower
`--sweep-threshold` or an apply that lets small batches pass.

## A second attempt

A wall-clock profile of A showed a root's replication thread idle for only 40 to 60% of the time, without a RocksDB stall or allocation pacing. So our explanation is plain queueing
behind batches of about 50 ms. `--warmup 15 --duration 20` on otherwise idle machines of the same kind:

| Variant of A | p50 / p99, ms | Steal | Imported records |
| --- | --- | --- | --- |
| Design 2 | 57 / 430 | 1.09 | 4.9M |
| `--sweep-threshold 4096` | 37 / 155 | 0.07 | 6.3M |
| Design 2, with a commit interval of 12 ms | 38 / 136 | 0.03 | 6.6M |
| The same, and a pause factor of 3 for each 4,096 keys instead of 4 | 49 / 182 | 0.38 | 4.9M |
| `cc7bbe0`: that pause, and the default commit interval | 35 / 158; 33 / 173; 40 / 302 | 0.30; 0.06; 0.34 | 5.8M; 6.3M; 5.6M |

The tail follows the host's contention more than the variant, so **the longer pause's own gain is not established**. It was kept because it acts only after slow confirmations.
Three pairs on a machine with a load average of 150 to 230 were too noisy to use. The lower threshold stays a flag: zones of up to 20,000 RRsets are promised to change atomically.
Splitting one batch among threads on a root was not built, because recovery after a crash relies on a domain's keys being in one write.

Imports that are sweeps hold the target. Design 2 gave a p99 of 88 ms for `--importers 32 --giants 0` and 119 ms for the default `mixed` on 10,000 zones. On `cc7bbe0` the default imports
gave 226, 163 and 131 ms, on 2,000 zones and directly after A. The two commits were not compared alternately. The goal of 60 ms is missed.
