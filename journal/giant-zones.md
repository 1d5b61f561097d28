# Giant zones at real size

These runs looked for what
breaks at 60M and 100M. Each is one run on an otherwise idle 32-core AMD EPYC machine with 125 GiB,
on a fresh default cluster, so the JVMs were cold. Names are in random order.

## The first runs

| Records | Commit | Upload | Until visible | Records/s | Nothing differs | Everything differs | Builder peak RSS |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6M | 7e9488f | 15.5 s | 39.9 s | 150,000 | 3.6 s | 18.8 s | 1,339 MiB |
| 60M | 7e9488f | 76 s | 218 s | 275,000 | 30.1 s | over 103 s, not finished | 1,519 MiB |
| 100M | f53cc72 | 160 s | 415 s | 241,000 | not run | not run | 1,479 MiB |

Commands: `bench full-build --records N`, and `bench zone-file --records 100M --victims builder`.

- The 60M rewrite was cut off by the 440 s limit that we put on the whole run, which was a bad
  estimate. The first sweep of that zone, which also writes every key, took 142 s.
- From 6M to 60M, the unchanged build took 8.4 times as long and the first sweep 6.1 times. Builder
  memory grew by 13%, and not further at 100M. It is within the 2 GiB limit and misses the 1 GiB goal.
- In the 100M run the sweeping builder was killed 6 s into the sweep. The sweep finished with
  100,000,002 keys written. The kill came too early to show much about resuming.
- `verify` was clean at 6M. It was not run at 60M or 100M; at 100M, 300 sampled names were right.
- The unchanged 6M build wrote 2 keys.
- API nodes peaked at 2.6 GiB and edge nodes at 2.2 GiB. The cluster's directory held 23 GB after two
  imports of 60M, and after one of 100M.

### Their bottleneck

The sweep, not the upload, keeps imports below the goal of 450,000 records a second: it wrote about
420,000 keys a second at 60M and 390,000 at 100M. In the 100M run, averaged over upload and sweep,
both builders together used 0.6 cores and the three edge nodes 2.5. A batch of about 4,200 keys took at most
4 ms to apply and 16 ms in the edge log at the median, and a batch completed every 11 ms. That points
to the edge log's latency or the pacer and not to CPU; we did not separate the two.

## Other scenarios

| Scenario | Commit | Result |
| --- | --- | --- |
| Setting flips on 60M records, with the cut-off rewrite possibly still running | 7e9488f | At most 2 keys and 0 rows for a build; p50 32.2 ms against 31.8 ms on 5 records |
| One burst of 10,000 | 7e9488f | None refused; last reply after 1,037 ms and visible 34 ms later; 32 builds |
| Twenty bursts at once | 7e9488f | None refused; last reply after 8.8 s and visible at most 247 ms after a zone's last reply; at most 161 builds for a zone. The generator's 2,048 connections bound the requests in flight, so the rest queued in the client and no 429 was provoked |
| 1,000 rebuilds of 50,000 records | f53cc72 | 24.7 s; 920 changes a second beside them had p50 28.5 ms and p99 113 ms; 37 GB on disk |

The bursts and the rebuilds were read back through DNS, without `verify`.

## After widening the sweep window

Commit 31ba3ca with added timing logs. `verify` was clean after every run, and each unchanged build wrote 2 keys.

| Records | Upload | Until visible | Records/s | Nothing differs | Everything differs | Builder peak RSS | `verify` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6M | 9.9 s | 22.5 s | 266,000 | 3.4 s | 9.3 s | 887 MiB | 5 s |
| 20M | 12.9 s | 41.9 s | 477,000 | 9.4 s | 26.8 s | 895 MiB | 17 s |
| 60M | 37.7 s | 117.4 s | 511,000 | 27.3 s | 73.5 s | 888 MiB | 27 s |
| 100M | 60.7 s | 193.3 s | 517,000 | not run | not run | 882 MiB | 39 s |

Ten times the records took 8.0 times as long unchanged and 7.9 times rewritten; the small runs include JIT warm-up. In the
100M run (`zone-file --victims builder --duration 60`) the builder was killed after 45.9M rows. The other one finished 72 s
later, and the committed ranges hold 100,000,000 rows in all, so none was committed twice.

| Change | Gain |
| --- | --- |
| Eight ranges in flight ([sweep-pipelining.md](sweep-pipelining.md)) | First sweep of 60M: 142 s to 80 s, with the other changes of this table |
| Eight parser threads, not four, and the change of collector | Upload of 60M: 76 s to 38 s; not separated |
| Eight scan threads, not six | Unchanged 60M: 30.1 s to 27.3 s, within the spread |
| A builder heap limit of 640 MiB (not kept) | Peak RSS 1,282 to 1,159 MiB. Native memory tracking accounted for 890 of 1,070 MiB; we took the rest for memory that malloc retained |
| G1 that grows the heap only for live data, and `TrimNativeHeapInterval` | 753 MiB in the full-size headline |
| Shenandoah with a soft limit, which replaced that for its pauses | 882 to 895 MiB; 968 in the full-size headline |

## The headline at full size

The first attempt, on f355b34, was stopped after 830 s without output. No later run hung: set-up alone was that slow.
Seeding 1M zones through the API took 166 s on 32 cores and 697 s on six. By copy and backfill it takes 44 to 77 s on 32.

| Commit | Rewrite | All changes, p50 | Headline p99 | Maximum | `verify` |
| --- | --- | --- | --- | --- | --- |
| f4e784e | 164 s | 25 ms | 596 ms | 967 ms | clean |
| 31ba3ca, `--timed-rate 1000` | 176 s | 25 ms | 684 ms | 2,198 ms | not run |

We suspected write-back, RocksDB and garbage collection. Both runs had a process that timed `fdatasync` every 20 ms, and
safepoint logs. During the rewrite the slowest flush took 200 ms and the longest pause 26 ms, and neither fell in the worst
seconds. The first run's RocksDB logs had no write stall, and the second's slowest apply took 50 ms. There were two other causes.

**The generator measured its own queue.** It sent 30,000 polls a second without waiting for answers, from one socket, so to
one DNS thread of each node. When that thread fell behind, its 4 MiB socket buffer filled, and latency stayed near 600 ms for
seconds. In the second run the old polling was used during the upload, where a query's round trip reached 802 ms. With one poll
of a change in flight, during the rewrite, it reached 53 ms.

**Commits stalled for 1 to 2 s,** in both runs about 28 s into the upload and 8 s into the rewrite. In the first run, which logged
checkpoints, each stall came a few seconds after one began. With checksums, vacuum logs a full image of every page that it
marks after a checkpoint, and unlike imports it is not paced by the standbys. Vacuuming 100,000 segments wrote 132 MB of WAL:
at 98 MB/s with our `autovacuum_vacuum_cost_limit` of 2,000, on busy cores, and at 19 MB/s with 200, which is now used.

With the old limit, an import of 40M records in tmpfs showed the sequence: a checkpoint began, autovacuum wrote 394 MB in 3.5 s, the
WAL rate doubled to 155 MB/s, and those seconds had the run's slowest commits. Without real flushes these took only 23 ms, so that
run does not prove the cause of the stalls.

### With both fixed

Commit b5f2080, `verify` clean in both. A test suite ran on two cores beside the second. Times are p50 / p99 in ms.

| Run | Rewrite | Neighbours | Edits to the giant | Flips on the giant | Maximum | During the upload, outside the window |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 206 s | 29 / 70 | 36 / **89** | 34 / 89 | 236 ms | 25 / 436, maximum 831 |
| 2 | 216 s | 31 / 80 | 37 / **107** | 36 / 102 | 324 ms | 27 / 511, maximum 1,738 |

No stall above 330 ms remained in a rewrite. Several commits lie between these runs and the earlier ones, and the machine was
another of the same type, so the gain is not vacuum's alone with certainty.

What remains of the gap to 45 ms is mostly the edge log: 13.5 / 42 ms in run 1, while the cluster wrote 100 to 400 MB/s to
its one disk. Each edge node's compaction wrote 9.8 GB during that run, for a data directory of 3.1 GB. An edit to the giant also
waits behind the two sweep batches that precede it in its domain's chain.

The upload still stalls commits. In run 1 its slow seconds began when the disk's write rate jumped from 450 to 1,300 MB/s.
We take that for the kernel writing back the spill files and three databases' new pages at once, but did not confirm it. Not tried:
a low `vm.dirty_background_bytes`, flushing the spill files in steps, and a slower load.
