# What the correctness fixes cost

Each bug's file has its own cost. This one has the sum, against `f822414`. The two commits alternated on one idle 32-core AMD EPYC guest:

```sh
bin/sablewire bench headline --zones 20k --records 6M
bin/sablewire bench throughput --rate 20k --duration 20
```

## At 023d02b

| Measure | `f822414` | `023d02b` |
| --- | --- | --- |
| Headline p99, ms | 805, 73, 259 | 149, 86, 90 |
| Steal during it, cores | 7.8, 1.3, 4.5 | 1.4, 1.9, 1.6 |
| Upload of 6M records, s | 12.4, 5.1, 5.1 | 9.8, 8.1, 8.5 |
| p50 during the upload, ms | 54, 18, 21 | 31, 25, 25 |
| Rewrite, s | 45, 24, 44 | 28, 35, 35 |
| p50 at 20,000 changes/s, ms | 141, 83, 5,500 | 72, 94, 112 |
| Steal during that, cores | 3.4, 2.2, 6.8 | 0.1, 1.8, 3.0 |

The host was busy, and two of the three runs of `f822414` met much more steal, so the lower medians are no gain. Only its second run is comparable:
against that, the headline p99 is 13 to 76 ms higher, and the upload takes 3 to 5 s longer. 20,000 changes/s held in every run of the fixed code, so the builders'
smaller Kafka polls do not limit that rate.

## At 0ffd0e5, with the undo log

Only the headline scenario ran. Steal was at most 1.4 cores in every run.

| Measure | `f822414` | `0ffd0e5` |
| --- | --- | --- |
| Headline p99, ms | 57, 56, 40 | 78, 58, 50 |
| Its maximum, ms | 143, 89, 76 | 112, 102, 66 |
| p50 of the giant's edits, ms | 24, 23, 21 | 37, 33, 30 |
| p50 of its neighbors' edits, ms | 19, 18, 17 | 26, 23, 21 |
| Upload of 6M records, s | 9.0, 6.3, 4.9 | 9.6, 10.4, 9.3 |
| Rewrite, s | 24, 25, 21 | 52, 46, 41 |

A rewrite of every record takes about twice as long, as expected of the [undo log](bug-late-4-unchanged-alias-fails.md), which writes each old value too.

## At f240b68, other scenarios

The commands are those of [Performance](../docs/performance.md). The first run of `f822414` had a steal of 1.8 to 5.7 cores, and every other run at most 0.5.

| Measure | `f822414` | `f240b68` |
| --- | --- | --- |
| 920 changes/s: p50, ms | 17.4, 14.3, 15.3 | 17.7, 17.5, 15.8 |
| Its p99, ms | 151, 20.2, 22.5 | 25.8, 25.1, 24.6 |
| Its cores | 8.5, 7.3, 7.8 | 8.6, 8.4, 7.6 |
| Of those, the database's | 2.3, 2.0, 2.2 | 2.8, 2.7, 2.4 |
| p99 beside 32 importers, ms | 703, 231, 168 | 252, 636, 226 |
| p50 at 20,000 changes/s, ms | 79, 73, 65 | 83, 100, 75 |
| Its p99, ms | 137, 125, 112 | 161, 332, 128 |
| Import of 10M records until visible, s | 27.8, 22.2, 22.0 | 24.7, 27.5, 26.0 |
| Rebuild in which nothing differs, s | 7.0, 5.0, 5.4 | 4.6, 5.6, 5.6 |
| Rewrite, s | 14.2, 11.9, 11.5 | 21.0, 23.4, 22.6 |

## At e4b2be2, the end of the fixes

The headline scenario again. Steal was at most 0.2 cores in every run.

| Measure | `f822414` | `e4b2be2` |
| --- | --- | --- |
| Headline p99, ms | 48, 37, 45 | 62, 60, 50 |
| p50 of the giant's edits, ms | 23, 21, 23 | 30, 31, 30 |
| p50 of its neighbors' edits, ms | 18, 17, 18 | 21, 22, 21 |
| p99 of the burst, ms | 97, 70, 91 | 177, 146, 109 |
| Upload of 6M records, s | 8.1, 4.8, 5.1 | 10.2, 9.6, 9.0 |
| Rewrite, s | 23, 22, 23 | 42, 43, 41 |
| Cores of all nodes | 12.6, 12.9, 13.5 | 14.9, 14.9, 14.6 |

The largest costs in availability are that a [controller](bug-K2-old-controller-disk.md) or a [database machine](bug-etcd-rollback-with-forgotten-record.md) that restarts while another is down waits for it,
and that a delayed zone answers [SERVFAIL](bug-core-3-sweep-denies-name.md) where it cannot prove an answer.
