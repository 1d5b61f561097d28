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
