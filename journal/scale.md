# Running on separate machines

The current results are in [capacity-of-first-release.md](capacity-of-first-release.md); the last section covers their runs. In the first series, four deployments ran side by side, about 380 machines in all,
each figure once. Round trips of 2 to 5 ms inside a site exposed what loopback had hidden.
The builds were `dfdd100` and two later ones with the fixes below, so later speed work is not in the
figures. The canary and the host scripts were throwaway and are not in the repository.

## Backfill made a round trip per domain

The first backfill of 30M zones ran at 3,300 zones/s (one machine: 14,500). I guessed random disk
reads, then TCP retransmissions; the databases were idle and the sockets clean. In thread dumps, 29 of
32 busy workers were in `ChangeHistory`: a domain whose changes are pruned gets an empty first page,
and the iterator asked again, one domain at a time. `DomainRow.hasAllChanges` now says that the page is
complete. With that and 2 bulk workers per shard instead of 1: 20,400 zones/s. The two changes were
not measured apart. The first 1.6M zones were built before the fix and are not in that rate.

Roots then lagged by up to 16 s, because the pacer's minimum of 10,000 keys/s counted domains, on each
of four builders. The backfill now charges 16 keys per domain. That change was not measured.

## Pacing by a lag threshold keeps a standing queue

The pacer stopped when a site lagged by 700 ms, but it learns that late. 4M records, one relay capped
at 10 Mbit/s:

| Pacer | Capped site, p50 / p99 | Other nodes, p99 | Sweep |
| --- | --- | --- | --- |
| Threshold only | 831 / 1,843 ms | 138 ms | 38 s |
| Plus `RateController` | 85 / 503 ms | 73 ms | 43 s |

The controller uses the delay that a relay measures itself, because the parent's figure includes the
round trip. It follows the 90th percentile, so that one noisy relay of 300 does not set the rate.

I expected 100 Mbit/s to be the hard case. It is not: a sweep needs about 21 Mbit/s at its fastest
here. A bulk lane would let fast sites finish a giant earlier, but would end the single log order on
which positions and digests rest. It was not built, so the two designs were not compared.

## Sweeps are four times slower while the zone is edited

230,000 keys/s idle, 53,000 under the headline load, with idle processors. That equals one 4,096-key
range for each cycle of build, append and confirm (about 70 ms). The cause is inferred; it is not fixed.

## The tail at 30 and 300 nodes

At 30 nodes the median beyond network delay was the same in every region, but p99 grew with the round
trip: 102, 105, 148 and 184-248 ms. The machines used BBR, whose periodic round-trip probe shrinks the
window to four packets; that is my explanation, and I did not trace it. At 300 nodes, one-core relays
with 16 children ran at 100% CPU. The default fan-out is now 4 per core.

A second run changed both, to CUBIC and 4 children, so their gains are not separate. The pooled p99
fell from 743 to 236 ms, but the slowest node's rose from 1.6 to 9.5 s: two nodes stayed at 100% CPU
for 20 s or more (compaction is my guess), and the deeper tree put some nodes below a parent in another
region. Neither is fixed. The next step would be to carry the path's delay in probe replies and to
choose, and later change, the parent by it.

## Checkpoints over long links

Downloads took time in proportion to the round trip: 0.6 GB in 12, 20, 34 and 57 s at 20, 80, 150 and
250 ms, or 2.6 MB per round trip. Four files shared one connection. With a connection each: 13, 16, 23
and 43 s. I expected a factor of 4 and got 1.3 to 1.5 at the long distances; the rest is unexplained.

## Failures of the measurement

- The 30M latency run reported p50 820 ms, while the product's own histogram showed p99 under 91 ms.
  I blamed the generator's 38,000 polls a second and reran with `--poll-interval 10000`; it still
  polled as much, and reported 634 ms. The cause is open, and the docs of the time gave both figures.
- On the roots, the benchmark's headline p99 was 359, 206 and 516 ms at 3, 30 and 300 nodes, against
  124, 100 and 76 ms for the canary. The differences are spikes of a few seconds that the canary and
  the API replies did not show. They may be the same polling overload, or one builder; I do not know.
  The first of these runs also overlapped the join of 27 relays; the canary's window ends before it.
- The benchmark died on a 404 from a builder that served metrics before its backfill route, and
  listing zone ids through the API took 65 s per million. It now waits for readiness, and reads the ids
  from the database.
- `saved_per_s` counts late replies too, so it shows the offered rate under overload. The table of
  builders and shards uses the API nodes' count of writes during the 15 s window instead.
- All nodes stalled for 2.5 s once during the 60M rewrite. The cause was not found.

## Second series, with TLS

What changed is in `relay-tree.md`, `priority-batches.md` and `edge-apply.md`. The 300-node p99 fell from 1,551 to
231 ms, but relays had 2 cores instead of 1, and that run had no burst, so the code's own share is unknown.

- **TLS failed at first:** Patroni needs `idna` for HTTPS, and the failover tools relied on the build machine's copy.
- **Pacing now follows the slowest relay's apply lag**, with a minimum of 100,000 keys/s. With 27 or more small
  relays one always lags, so sweeps run near that minimum. A target above 40 ms was not tried.
- **The 806 to 1,181 ms at 30M zones did not recur:** 116 ms by queries, 122 ms in the histogram. `bench` polls from
  one UDP port, so `SO_REUSEPORT` gives all its queries to one of the eight DNS threads. That thread was 46% busy at
  9,000 queries/s, and the earlier run sent 13,000/s to each node. Saturation of that thread is the likely cause;
  I did not reproduce it. `bench` now times fewer changes, and the server is unchanged.
- **DNS on 4 cores reaches 70,000 queries/s**, with or without a sweep. The cache of domain keys and metadata that
  `edge-apply.md` proposes is still the next step.
- **30 joining nodes still hurt the tail** (406 ms). The worst samples were on nodes that had not been killed;
  uploading a checkpoint is my guess.
- **I lost the clean 300-node headline run.** The benchmark waited for `in_sync` behind the stuck relay, and I
  waited for the benchmark without a timeout, for 10 minutes of 780 cores. What was left paid for a rewrite without the
  burst and for the fault runs.
- The canary first blamed each joining node for changes scheduled before it answered (400 to 550 ms). Those samples
  are excluded from all published figures.
