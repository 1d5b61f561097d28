# Where the time goes on one machine

**Question.** With zone images, where does the rewrite of 60M records spend its time, and what does it do to the edits beside it?

**Answer.** The rewrite takes 86 to 116 s against a target of 75 s, and the headline p99 is 4.1 to 6.3 s against 40 ms. The CPUs are more than half idle.
The database's load is half of the rewrite, and writes stall for seconds during the load, during the compilation and once more afterward.

`bin/sablewire bench headline --zones 1M --records 60M --seed S --dir D`, on a fresh default cluster for each run: 32 virtual AMD EPYC cores, 128 GiB, one disk.
The nodes were those of `43151f91`, and the generator had the change [below](#runs-without-a-result). Each run read back 121,000 values, and `verify` was clean.
Phases come from the nodes' logs, and resources from `/proc`, sampled every 0.5 s.

## The rewrite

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

## The edits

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

## Runs without a result

Three runs of `930e04db`, with seeds 101 to 103, ended with 1,207, 2,101 and 3,423 regressions, and so skipped their read-back. The generator edited the giant during its warm-up.
The import replaced those edits, as it must, and the checks saw those names return to a file's value. Their rewrites took 106, 89 and 80 s, and the neighbors' p99 was 2.3, 3.2 and 1.2 s.

For the runs above, the checks were unchanged. The giant's edits were scheduled from the first byte, but sent only once the import's job was listed, after 0.65, 0.16 and 0.48 s. That wait counted as latency.
That change was not merged, because `85e31ccd` had meanwhile fixed the same fault.
