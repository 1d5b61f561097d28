# Baseline

The tag `baseline` is commit `8c13c8a4ceea`, the first on which `bench` ran on the default cluster. Later versions are
measured against it with the same command.

Hardware: one otherwise idle virtual machine, 32 AMD EPYC cores, 128 GiB, one disk, shared by all nodes and the load
generator. `verify` was clean after every run.

| Command | Runs | p50, ms | p99, ms | p99.9, ms |
| --- | --- | --- | --- | --- |
| `bench steady --duration 20` (920 changes/s) | 3 | 24.0, 22.8, 21.6 | 42.2, 45.1, 50.3 | 166.9, 59.6, 60.7 |
| `bench steady --rate 100 --duration 10` | 1 | 21.1 | 38.4 | 47.9 |
| `bench throughput --duration 15` (10,000 changes/s) | 1 | 121 | 345 | 502 |
| `bench headline --records 6M --zones 100k` | 1 | 32.4 (edits to the giant) | 99.2 | 174 |

The first attempt ran beside other work, at a load average of 57, and gave p50 60 ms and p99 305 ms. Figures from a
busy machine are not used for decisions.

Stage medians at 920 changes/s, as histogram upper bounds: lock and read 1.1 ms, commit 2.8, change log 2.8 to 4, build
2.8 (of which the store read is 1.0 to 1.4), edge log 11.3, apply 0.3. Latency at 100 changes/s is the same as at 920,
so the time is fixed cost and not queueing.

On commit `6f306cf`, one run of the first command gave p50 19.3 ms, p99 31.4 ms and p99.9 37.3 ms. It was made on another
machine of the same kind, not in alternation with the baseline.

## Comparison points

| Commit | What it is |
| --- | --- |
| `8c13c8a` | The baseline |
| `b055e2c` | Release 0.1.0 |
| `c195475` | The second comparison point: the last of the fixes for lost changes, wrong values and stalls |

`bench headline --zones 20k --records 6M`, in three alternating rounds on one such machine, each commit with its own generator. `verify` was clean in all nine runs.

| Commit | Headline p99, ms | p99.9, ms | Edits to the giant, p50, ms | Rewrite, s | Steal |
| --- | --- | --- | --- | --- | --- |
| `8c13c8a` | 295, 166, 94 | 407, 256, 156 | 61, 32, 32 | 26, 21, 21 | Not reported |
| `b055e2c` | 82, 57, 49 | 115, 78, 68 | 32, 24, 24 | 17, 13, 13 | 1.9, 0.3, 0.2 |
| `cc7bbe0` | 58, 38, 58 | 85, 64, 82 | 26, 22, 23 | 26, 22, 23 | 1.0, 0.0, 0.2 |

With `--up=--tls`, one run each and no steal, the p99 was 69 ms on `c195475` and 40 ms on `cc7bbe0`. `verify` was clean in both. It was also clean
for `c195475` with 3M records on a machine that other work shared, where the p99 was 7.6 s.

## After the last fixes

`d4e03ba` alternated with each earlier version under the same command, on a fresh machine for each series. `verify` was clean in all twelve runs.
In each series, two versions alternated on one machine:

| Series | Version | Headline p99, ms | p99 during the upload, ms | Rewrite, s | Steal |
| --- | --- | --- | --- | --- | --- |
| 1 | `d4e03ba` | 40, 42, 46 | 33, 45, 38 | 23, 24, 23 | 0.0, 0.2, 0.0 |
| 1 | Release 0.1.0, `b055e2c` | 82, 61, 50 | 51, 41, 41 | 15, 12, 13 | 1.1, 0.0, 0.1 |
| 2 | `d4e03ba` | 44, 43, 74 | 39, 33, 55 | 24, 23, 30 | 0.1, 0.0, 2.5 |
| 2 | The baseline, `8c13c8a` | 122, 500, 372 | 217, 60, 57 | 34, 19, 21 | Not reported |

The other figures:

| Series | Commit | p99.9, ms | Edits to the giant, p50, ms | The burst's p99, ms | Upload, s |
| --- | --- | --- | --- | --- | --- |
| 1 | `b055e2c` | 100, 82, 100 | 27, 21, 23 | 169, 156, 126 | 8.2, 3.8, 4.6 |
| 1 | `d4e03ba` | 70, 70, 82 | 23, 24, 23 | 71, 84, 90 | 4.9, 5.6, 5.3 |
| 2 | `8c13c8a` | 285, 539, 397 | 52, 36, 35 | 175, 83, 99 | 16.5, 8.2, 8.5 |
| 2 | `d4e03ba` | 63, 72, 112 | 24, 22, 31 | 120, 85, 167 | 5.1, 4.7, 6.5 |

The baseline's generator does not report steal. By the host's count, the CPUs waited 350 s in its first run and under 7 s in the others,
so contention does not explain its p99 of 500 and 372 ms.

We suspected that the p99 of 450 ms during the 60M upload on `cc7bbe0` was a regression, and that halving `max_wal_size` (`5ab042b`) would slow that upload.
Neither showed. At 6M, the p99 during the upload overlaps that of `b055e2c`. At 60M it was 78 ms, where runs before that release had 65 to 86 ms, and the upload was no slower.
That is one run, and the cause of the 450 ms remains unknown.

### Figures of `cc7bbe0` that were replaced

The two commits ran on different machines of one kind and did not alternate. So the higher CPU use and the worse tail beside 32 importers may be due to either the code or the host.

| Measure | `cc7bbe0` | `d4e03ba` |
| --- | --- | --- |
| `headline --zones 1M --records 60M`: steal | 0.8 | 0.03 |
| Edits to neighbors: p50 / p99 / p99.9 / maximum, ms | 19 / 35 / 58 / 113 | 18 / 30 / 45 / 94 |
| Edits to the giant | 24 / 49 / 102 / 176 | 22 / 40 / 62 / 183 |
| Setting changes on the giant | 23 / 49 / 125 / 166 | 21 / 40 / 166 / 232 |
| The burst | 99 / 191 / 201 / 214 | 63 / 107 / 119 / 121 |
| All changes during the upload | 26 / 450 / 821 / 1,000 | 22 / 78 / 127 / 158 |
| Upload; rewrite, s | 66; 240 | 60; 228 |
| Peak RSS of an API node; a builder; an edge node, MiB | 2,037; 984; 1,900 | 2,019; 1,017; 2,022 |
| `steady`: p50 / p99, ms | 13.7 / 19.9 | 14.3 / 21.2 |
| Cores of API nodes; builders; edge nodes; brokers; database | 0.96; 1.00; 1.15; 1.56; 1.92 | 1.05; 1.10; 1.25; 1.73; 2.05 |
| Cores in all | 6.65 | 7.24 |
| `mixed`: highest steal | 0.34 | 0.47 |
| 32 importers: p50 / p99, ms | 35 / 158, 33 / 173, 40 / 302 | 43 / 408, 36 / 153, 39 / 300 |
| Imported records, millions | 5.8, 6.3, 5.6 | 4.9, 6.0, 5.3 |
| Default imports: p50 / p99, ms | 43 / 226, 56 / 163, 36 / 131 | 39 / 106, 41 / 97, 40 / 97 |
| Imported records, millions | 13.0, 10.7, 14.6 | 14.3, 14.8, 14.6 |
| `full-build --records 10M`: visible; nothing differs; everything differs, s | 22.2; 5.5; 11.2 | 22.6; 5.3; 12.3 |
