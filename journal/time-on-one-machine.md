# Where the time goes on one machine

**Question.** With zone images, where does the rewrite of 60M records spend its time, and what does it do to the edits beside it?

**Answer.** On `d47542b4` the headline p99 is 41 to 73 ms against a target of 40, where `b32c5827` has 224 to 484. The rewrite [yields to edits](import-beside-edits.md), and takes 41 to 48 s instead of 24 to 47, against 75.

## `b32c5827` against `d47542b4`

`bench headline --zones 1M --records 60M --seed S`, alternating, each on a fresh default cluster of one idle machine with 32 virtual AMD EPYC cores. A variant of `scripts/trace-stalls.py` and collector logs ran beside all six.
Every run read its values back. Only the last had time for `verify`, which was clean. The new commit also has other work, on the write path and the distribution.

| Seed | Old, 400 | New, 400 | Old, 401 | New, 401 | Old, 402 | New, 402 |
| --- | --- | --- | --- | --- | --- | --- |
| **Headline p99, ms** | **484** | **71** | **349** | **73** | **224** | **41** |
| Neighbors: p50 / p99 | 17 / 305 | 18 / 55 | 15 / 207 | 16 / 55 | 15 / 164 | 15 / 32 |
| The giant's edits | 20 / 339 | 20 / 66 | 17 / 235 | 18 / 67 | 17 / 169 | 17 / 40 |
| Its settings | 20 / 484 | 21 / 71 | 17 / 349 | 18 / 73 | 17 / 224 | 17 / 41 |
| The burst | 98 / 195 | 106 / 181 | 60 / 91 | 65 / 96 | 68 / 133 | 70 / 140 |
| Worst p99 during the rewrite alone | 724 | 100 | 1,177 | 112 | 407 | 64 |
| Slowest change | 985 | 274 | 1,490 | 185 | 799 | 193 |
| Sort; load; the rest, s | 17; 23; 7 | 10; 29; 8 | 8; 11; 5 | 9; 29; 11 | 8; 18; 3 | 8; 26; 7 |
| **First byte to visible, s** | **47** | **46** | **24** | **48** | **29** | **41** |
| Disk writes meanwhile, with the edits', GB | 14.6 | 13.2 | 13.2 | 12.3 | 14.1 | 13.0 |
| Steal | 0.13 | 0.20 | 0.01 | 0.01 | 0.01 | 0.01 |

The phases of the new commit's worst run, seed 401. Cores and disk are the whole machine's. With three edge nodes there is no 90% mark; the last served the rewrite 0.3 s after its commit.

| Phase | Seconds | Cores | Disk, MB/s | WAL, MiB/s | Longest flush, ms | Worst stream's p50 / p99, ms | Changes over 40 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Upload, sort and the burst | 0 to 9 | 18.7 | 126 | 3 | 6 | 22 / 43 | 17 |
| Load and compilation | 9 to 38 | 13.9 | 291 | 29 | 96 | 23 / 122 | 536 |
| Distribution and switch | 38 to 48 | 12.7 | 268 | 6 | 49 | 26 / 112 | 300 |
| Edits alone | 48 to 120 | 8.7 | 39 | 2 | 7 | 16 / 26 | 0 |

**The limit is about 12 s, so the rewrite takes four times that.** It adds 280 core-seconds, for the 23 cores that the edits leave, and writes 12.3 GB, or 10 s at the 1.27 GB/s of a test on a like machine.
That takes the CPU time and bytes as given, and assumes that the phases overlap. The machine mostly waits, on purpose: the load runs at its rate limit, and the image's flushes yield.

**What stands in the way of 40 ms.** In the two worse runs, episodes of 0.2 to 0.5 s remain in which a flush takes up to 111 ms at a low write rate; some samples show a standby's checkpointer in the write-back throttle.
We attribute them to checkpoints' scattered pages. The best run had no flush over 19 ms. Its slow changes were those of the burst, and of the giant's switch, which takes 0.19 s.

One `full-build --records 60M --no-verify` of the new commit, without edits, took 24.5 s when all records differ, 34.3 s when 1% do, and 16.0 s when none does. Why 1% took longer than all was not traced; it adds the patch's computation.

## Runs of `712a6fd0`

`bin/sablewire bench headline --zones 1M --records 60M --seed S`, on a fresh default cluster for each run: 32 virtual AMD EPYC cores, 128 GiB, nothing else running.
Each run read back over 120,000 values, and `verify` was clean. A third run was planned, and skipped for lack of time.
The last column repeats [the earlier runs](#runs-of-43151f91), on another machine of this kind, so it is no alternating comparison.

| | Seed 301 | Seed 302 | `43151f91` |
| --- | --- | --- | --- |
| Upload and sort, s | 12.8 | 7.1 | 15.7 to 25.6 |
| Compare and load, which the compilation now overlaps, s | 21.3 | 11.6 | 41.5 to 66.1 |
| Remaining compilation, distribution and commit, s | 5.4 | 4.2 | 23.4 to 30.5 |
| Commit until all three edge nodes serve it, s | 0.3 | 0.2 | 0.5 to 0.8 |
| **First byte to visible, s** | **39.8** | **23.1** | **85.8 to 116.0** |
| Edits to the giant's neighbors: p50 / p99 / maximum, ms | 16 / 641 / 1,514 | 15 / **239** / 575 | p99 1,233 to 2,350 |
| Edits to the giant | 18 / **777** / 1,539 | 17 / 186 / 574 | p99 1,808 to 2,939 |
| Setting changes on the giant | 18 / 745 / 1,600 | 17 / 147 / 981 | p99 4,116 to 6,255 |
| The burst | 84 / 177 / 208 | 63 / 132 / 153 | p99 230 to 460 |
| All replies alone | 11 / 510 / 1,541 | 11 / 106 / 946 | |
| Worst p99 during the rewrite alone, ms | 1,389 | 517 | |
| Worst p99 of seconds 0 to 15; 15 to 30; 30 to 45; any later 15 s | 63; 1,487; 173; 40 | 79; 561; 35; 29 | |
| Stages' p99: write queue; commit; build; edge log | 109; 24; 6; 20 | 21; 22; 5; 22 | |
| Cores of all nodes; steal | 10.1; 0.01 | 9.6; 0.01 | 13.5 to 13.9; 0.06 to 3.56 |
| Copying 1M zones and filling the store, s | 85 | 69 | |

- **The shorter rewrite dilutes the p99.** It now covers a third or a fifth of the 120 s window, so the row for the rewrite alone is the harder figure.
- **The tail lies in seconds 15 to 30 in both runs**, and the replies have it too. With seed 301 that is within the load. The stall after the rewrite did not recur.
- **Not recorded:** wait events, disk writes, each phase's resources and the rewrite's limit. So neither the stall nor the factor of 1.7 between the runs is explained.

`steady --rate 920 --zones 10k --warmup 20 --duration 20`, alternating on that machine, with a fresh cluster for each run and the same seed in each pair:

| | `00a62f17` | `712a6fd0` |
| --- | --- | --- |
| p50, ms | 21.9, 19.3, 18.2 | 16.2, 14.3, 15.7 |
| p99, ms | 52.0, 31.3, 27.6 | 26.0, 26.2, 26.0 |
| Cores of all nodes | 13.63, 12.75, 11.80 | 10.03, 8.44, 9.41 |
| Of these, the database | 3.25, 3.17, 3.02 | 1.41, 1.24, 1.36 |
| Steal | 1.17, 0.01, 0.01 | 0.01, 0.00, 0.01 |

The medians fall by 18% for p50 and 26% for cores, half of that in the database. The p99's gain is smaller than the range of `00a62f17`. The targets of 10 / 20 ms and 4 cores are missed.
These cores cannot be compared with the 7.6 to 8.6 of `9b5ac332`, at 17 / 25 ms: those runs had `--warmup 60 --timed-rate 20`, which was not repeated. With `--warmup 20`, that commit used 12.2 and 12.4.

## Runs of `43151f91`

The rewrite took 86 to 116 s, and the headline p99 was 4.1 to 6.3 s. The CPUs were more than half idle.
The database's load is half of the rewrite, and writes stall for seconds during the load, during the compilation and once more afterward.

`bin/sablewire bench headline --zones 1M --records 60M --seed S --dir D`, on a fresh default cluster for each run: 32 virtual AMD EPYC cores, 128 GiB, one disk.
The nodes were those of `43151f91`, and the generator had the change [below](#runs-without-a-result). Each run read back 121,000 values, and `verify` was clean.
Phases come from the nodes' logs, and resources from `/proc`, sampled every 0.5 s.

### The rewrite

| Seconds | Seed 201 | Seed 202 | Seed 203 |
| --- | --- | --- | --- |
| Upload and sort, into 912 MB | 25.6 | 15.7 | 16.6 |
| Compare and load into the database | 66.1 | 41.5 | 41.6 |
| Compile the image of 1,027 MB | 17.1 | 25.7 | 28.0 |
| Distribute, merge the edits and commit | 6.3 | 2.4 | 2.5 |
| Commit until all three edge nodes serve it | 0.8 | 0.5 | 0.5 |
| **First byte to visible** | **116.0** | **85.8** | **89.4** |
| The zone's first import: no edits, nothing to compare | 135.3 | 53.5 | 58.9 |
| Steal in the timed window, cores | 3.56 | 0.06 | 0.36 |

Resources of the median run, seed 203. They include the 920 changes/s, whose cost the last row approximates. "All" includes the generator.

| Phase | Cores: API | Database | Builders | Edge | Brokers | All | I/O wait | Disk writes, MB/s | Disk busy | Loopback, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Upload and sort | 10.1 | 3.3 | 1.7 | 3.1 | 1.8 | 21.1 | 0.6 | 96 | 70% | 130 |
| Compare and load | 5.6 | 4.1 | 1.1 | 2.9 | 1.5 | 15.8 | 1.5 | 465 | 90% | 183 |
| Compile | 1.1 | 2.5 | 2.6 | 3.0 | 0.9 | 11.0 | 2.6 | 441 | 90% | 188 |
| Distribute and commit | 1.3 | 2.6 | 1.1 | 11.6 | 1.3 | 18.4 | 2.0 | 928 | 90% | 823 |
| The 31 s after the rewrite | 1.3 | 3.2 | 1.1 | 2.7 | 1.7 | 10.9 | 0.7 | 172 | 70% | 46 |

Nothing was read from disk.

| Limit | How it is counted | Seconds |
| --- | --- | --- |
| CPU | 1,370 core-seconds, less 10.9 cores throughout for the edits, leave 400 for the other 21 cores | 19 |
| Disk | 36 GB written, at the 1.5 GB/s of one flushed sequential write of 1 GiB after the run | **24** |
| Measured | | 89: **3.7 times the limit** |

These limits take the product's CPU time and bytes as given, and assume that the phases overlap, which they do not. The disk's sustained rate may be below that of 1 GiB.
Most of the bytes are not the sorted file or the image: 19 GB are written during the load, and 12 GB during the compilation of a 1 GB image.

Without any edits, one run of `full-build --records 60M` on `16dcdd65` also took 89 s for the rewrite, and 79 s when 1% differed, against 33 s for an identical file.
So the edits are probably not what slows the rewrite.

### The edits

p50 / p99 / maximum in ms, over the 120 s from the first byte. No timed change was refused or timed out.

| Changes | Seed 201 | Seed 202 | Seed 203 |
| --- | --- | --- | --- |
| Edits to the giant's neighbors | 56 / 2,218 / 3,514 | 30 / 2,350 / 3,509 | 30 / 1,233 / 2,054 |
| Their replies alone | 25 / 1,958 / 3,319 | 13 / 1,975 / 3,243 | 13 / 1,023 / 1,746 |
| Edits to the giant | 84 / 2,378 / 3,833 | 40 / 2,939 / 3,755 | 41 / 1,808 / 2,981 |
| Setting changes on the giant | 86 / **4,116** / 4,420 | 38 / **5,626** / 6,479 | 40 / **6,255** / 7,467 |
| The burst | 267 / 460 / 514 | 114 / 230 / 256 | 140 / 265 / 285 |
| Stages' p99: write queue; commit; build; edge log | 907; 102; 125; 93 | 1,223; 90; 109; 63 | 642; 91; 116; 59 |

An edit's limit was not remeasured. It was [2 ms](release-figures.md#one-change) of round trips and flushes on another machine.

- **The tail is in the write path.** Most of it precedes the reply, and the write queue is its largest stage.
- **It does not follow CPU use.** During the sort, when the machine is busiest, no neighbor's edit took over 165 ms. Stalls of 1 to 3.5 s occur in the phases that write 300 MB/s or more.
- **One more stall follows the rewrite**, by 16 to 25 s: 3.5 s with seed 202 and 1.9 s with seed 203. The first run's window ended before that time.
- **The generator amplifies the settings' tail.** Only four settings can be timed, and each waits for its previous write. The generator's own delay reached 4.3 to 7.2 s.

[disk-stalls.md](disk-stalls.md#image-flushes-beside-checkpoints) has the later measurement. Our guess at the time: commits wait for flushes behind the write-back, checkpoints and vacuum of three PostgreSQL servers on one disk, and the late stall is the deletion or vacuum of a generation.
`d4e03ba` had a p99 of 78 ms during its upload of the same file, on another machine of this kind, so the shared disk alone does not explain it.

**Another machine did not show these stalls.** One run of the same headline at `85e31ccd`, with `--no-verify`, beside other tests and at a steal of 2.3, had a p99 of 181 ms and no stall above 0.6 s.
Its flushes stayed under 60 ms. Its rewrite took 115 s: 42.9 to sort, 49.2 to load, 16.4 to compile and 6.3 to distribute. With 30M records and 20,000 zones, the figures were 177 ms and 46 s.
The giant's edits paused for about 0.4 s at the switch. This suggests that the stalls of seconds depend on the disk.

**Not measured in the three runs:** PostgreSQL's wait events, flush latency, collector pauses, which process wrote the bytes, and when each edge node finished. With three edge nodes there is no 90% mark.

### Runs without a result

Three runs of `930e04db`, with seeds 101 to 103, ended with 1,207, 2,101 and 3,423 regressions, and so skipped their read-back. The generator edited the giant during its warm-up.
The import replaced those edits, as it must, and the checks saw those names return to a file's value. Their rewrites took 106, 89 and 80 s, and the neighbors' p99 was 2.3, 3.2 and 1.2 s.

For the runs above, the checks were unchanged. The giant's edits were scheduled from the first byte, but sent only once the import's job was listed, after 0.65, 0.16 and 0.48 s. That wait counted as latency.
That change was not merged, because `85e31ccd` had meanwhile fixed the same fault.
