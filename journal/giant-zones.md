# Giant zones at real size

These runs looked for what
breaks at 60M and 100M. Each is one run on an otherwise idle 32-core AMD EPYC machine with 125 GiB,
on a fresh default cluster, so the JVMs were cold. Names are in random order.

## Time and memory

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

## The bottleneck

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

## The headline at full size has no result

`bench headline --zones 1M --records 60M` was tried twice. The first attempt reused a cluster directory with another base
port and did not start. The second, on f355b34, was stopped after 830 s and its output was lost. The phases measured
separately add up to about 790 s, and the host was busy, so the limit was probably too short; a stall is not ruled out.
