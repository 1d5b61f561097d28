# Figures of release 1.0.0 on one machine

**Question.** How does the release compare with `9b5ac332`, BIND and Knot over one window, and what are the figures of the targets that had none?

**Answer.** It rewrites 6M records ten times as fast as `9b5ac332`, with no clear gain in p99. BIND and Knot delay other zones' edits by over 20 s meanwhile.
**Two 60M headlines on the final code had a p99 of 625 and 25 ms**, where three earlier runs had 41 to 73 ms. A change costs 9 to 17% more CPU time than on `b32c5827`.

Each run had an otherwise idle virtual machine with 32 AMD EPYC cores, 128 GiB and one disk. There were three such machines: A ran `05ebd8f3` with the generator of `69564fc7`, B ran `d6337534`, and C ran `f454e565`.
A and B had `sysctl net.core.rmem_default=16777216 net.core.rmem_max=16777216` for all systems, since BIND probably dropped updates in a trial without it. *Steal* is in cores, and times are in ms unless stated.

## The headline against `9b5ac332`, BIND 9.18 and Knot 3.2

```sh
VERSION/bin/sablewire local up --dir D     # a fresh cluster of either version
bin/sablewire bench headline --zones 10k --records 6M --seed S --cluster D --no-verify
VERSION/bin/sablewire verify --dir D
bin/sablewire bench headline --zones 10k --records 6M --seed S --target bind    # or knot
```

Today's generator drove all four, so each window runs from the first byte until the last node serves the rewrite, and for at least 120 s. `verify` was clean in all six runs of Sablewire. The rows are in the order of the runs.

| Machine, seed | System | Headline p99 | Neighbors: p50 / p99 | Giant: edits' p99; settings' | p99 during the rewrite | Burst p99 | Rewrite, s | Nodes' cores | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A, 1 | Release | **56** | 16 / 33 | 45; 56 | 229 | 268 | **5.8** | 8.0 | 0.10 |
| A, 1 | `9b5ac332` | 51 | 18 / 38 | 51; 50 | 59 | 112 | 53 | 12.2 | 0.03 |
| A, 1 | BIND | No result | 6,564 / infinite | | | Infinite | 278 | | 3.91 |
| A, 1 | Knot | 33,532 | 1,107 / 33,532 | | 34,803 | 1,211 | 50 | | 0.64 |
| A, 2 | Release | **110** | 16 / 81 | 109; 110 | 84 | 162 | **5.2** | 8.3 | 2.74 |
| A, 2 | `9b5ac332` | 46 | 18 / 35 | 46; 45 | 52 | 92 | 50 | 11.9 | 0.01 |
| A, 2 | BIND | 20,720 | 28 / 20,720 | | 20,720 | 29,208 | 125 | | 0.02 |
| B, 2 | Knot | 31,976 | 1,036 / 31,976 | | 33,161 | 1,427 | 55 | | 0.02 |
| B, 3 | Release | **37** | 16 / 28 | 37; 35 | 77 | 201 | **5.3** | 8.1 | 0.03 |
| B, 3 | `9b5ac332` | 78 | 22 / 67 | 67; 78 | 120 | 361 | 63 | 13.9 | 0.44 |
| B, 3 | BIND | 21,697 | 26 / 21,697 | | 21,728 | 28,027 | 115 | | 0.01 |
| B, 3 | Knot | 25,837 | 1,031 / 25,837 | | 26,939 | 1,227 | 47 | | 0.00 |

- **The median p99 is 56 ms against 51 for `9b5ac332`.** In each pair the run with more steal was the slower one, so these runs do not separate the versions. The release's rewrite fills only 5 s of the window, and overlaps the burst.
- **BIND has two results, not three.** Its first run, under steal, had changes that timed out and a silent secondary, and reached our limit of 400 s. It was not repeated.
- **The loads differ in favor of the others.** An import of `9b5ac332` discards earlier edits, so its giant's edits start when the upload is saved, after 9 to 11 s. The peers get no edits or settings on the giant and no extra queries,
  and their window includes under 2 s for writing the file. They get signed UDP updates, whereas both versions got HTTP; the headline with `--target rfc2136` was not run. Against `9b5ac332`, the generator polled in vain for an import job during the upload.
- **The peers' tails were not traced.** BIND's is about as long as its burst, whose updates each need a flush. Knot's median is its [delay of a second](load-generator.md).

## The headline at 60M records and 1M zones

The same commands with `--zones 1M --records 60M --seed 501`, once, on machine C. `verify` was clean.

| Neighbors: p50 / p99 | Giant's edits | Its settings | Burst | p99 during the rewrite; slowest change | Rewrite | Nodes' cores; steal |
| --- | --- | --- | --- | --- | --- | --- |
| 19 / 564 | 22 / 530 | 22 / **625** | 78 / 170 | 837; 1,336 | 63 s | 11.1; 0.80 |

**This is over eight times the worst of the [three runs of `d47542b4`](time-on-one-machine.md), and it is not explained.** All three streams have the tail, the burst during the sort does not, and the rewrite was slower too.
That fits the [disk stalls](disk-stalls.md) of the load, but no wait events were recorded. The generator's own delay had a p99 of 2 ms. The run followed the deletion of another 60M-record cluster on that disk, and had more steal than the earlier ones.

A second run, of `275a84fe` with the same product code, seed 1 and on another idle machine, had a p99 of **25 ms**. `verify` was clean.

| Neighbors: p50 / p99 | Giant's edits | Its settings | Burst | p99 during the rewrite; slowest change | Rewrite | Nodes' cores; steal |
| --- | --- | --- | --- | --- | --- | --- |
| 11 / 20 | 11 / **25** | 11 / 24 | 40 / 67 | 30; 70 | 36 s | 7.7; 0.00 |

The same code thus gives both, and the target holds only on a quiet host. The seed differed too. `scripts/trace-stalls.py` during a slow run would show the cause.

## Steady load against BIND and Knot

`bench steady --rate R --seed S --warmup 4 --duration 10 --no-verify`, with `--target rfc2136 --cluster D` and `--target bind` in turn, for seeds 1 to 3. The cluster was warmed up first, stayed up during the peers' runs, and passed `verify` at the end.
Figures are p50 / p99, with any steal above 0.1 in parentheses.

| Machine | Changes/s | Sablewire | BIND | Knot, once | Ratio of the median p99 |
| --- | --- | --- | --- | --- | --- |
| B, 10,000 zones | 920 | 29 / 67 (5.2), 20 / 76 (1.7), 18 / 35 (0.1) | 28 / 59, 34 / 115 (0.6), 41 / 123 (1.6) | 1,027 / 1,915 | **1.7** |
| B, 10,000 zones | 100 | 14 / 21, 15 / 23, 13 / 22 | 11 / 22, 13 / 24, 11 / 26 | 1,021 / 1,718 | **1.1** |
| C, two cores, `--small`, 1,000 zones | 100 | 48 / 133, 22 / 85, 23 / 81 | 39 / 1,025, 36 / 103, 34 / 92 | | 1.2 |

The target of 2 is missed at both rates. At 920/s steal disturbed both sides; the calmest runs have 35 and 59 ms. At 100/s the median alone, 13 to 15 ms, exceeds half of BIND's p99; the [roofline](roofline.md) has its stages.
For two cores, `taskset` gave each system its own pair, shared with the generator. `--small` has one edge node and no replicas, whereas BIND still has three secondaries.

## CPU time for each change

`bench throughput --zones 10k --rate 20k --duration 12 --seed S --cluster D` on machine C, alternating between two running clusters. The first pair had 30 s of warm-up, and the others 6 s. Steal was at most 0.05. Only the release ran `verify`, which was clean.

| | `b32c5827` | Release |
| --- | --- | --- |
| µs for each change | 796, 625, 648 | **866, 731, 732** |
| p50 / p99 | 87 / 172, 78 / 143, 79 / 156 | 66 / 158, 59 / 93, 59 / 93 |

**The release uses 9 to 17% more in every pair**, at a median latency that is a quarter lower. The [smaller transactions](fairness.md) could cause both, but that was not isolated.
Offered 40,000/s with `--connections 4096`, it saved 28,500/s at **649 µs** each, once, with a steal of 1.95: database 199, API 175, edge 144, builders 86 and brokers 42. The database and API alone exceed the target of 300.

## Transfers and flips of 60M records

`scripts/bench-transfers.py D 60000000` on a fresh default cluster of machine C, once. `verify` was clean.

| Measure | Result |
| --- | --- |
| An unsigned AXFR into a new secondary zone, from its creation until three edge nodes answer | 52 s |
| Three outgoing AXFRs: first message | 221, 42, 41 ms |
| Their rate, to a client that only counts records | 2.26M, 2.32M, 2.40M records/s |
| `dnssec=true` | 2 keys, no rows; in sync after 192 ms |
| Then `min_ttl`; `soa_minimum` | 1 key; 2 keys; no rows; 34 and 37 ms |

## Not measured again

The largest zone, the backlog, the relay on a third of a core, and two cores at 920 changes/s, for lack of time.
