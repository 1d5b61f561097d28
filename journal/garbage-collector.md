# Garbage collector

Nodes began on ZGC, for its short pauses. Builders then held 1.3 to 1.5 GiB with a 1 GiB heap, and ZGC's heap is shared
memory, which gets no transparent huge pages under the default kernel settings.

G1 ran with `MaxGCPauseMillis=5`, four threads and huge pages. All figures are from 32 cores.

| Run | ZGC | G1 |
| --- | --- | --- |
| `bench steady`, busy machine, one run each: p50 / p99, ms | 28.2 / 50.9 | 14.9 / 50.7 |
| The same: cores used by API, builder, edge and brokers | 10.8 | 8.2 |
| The same: builder peak RSS, MiB | 1,378 | 917 |
| `bench headline --records 6M`, commit `a5463e1`, two runs each: p50 of all changes, ms | 24.3, 24.6 | 24.9, 26.3 |
| The same: headline p99, ms | 69, 191 | 78, 145 |
| The same: peak RSS of API, builder and edge, MiB (first run) | 2,635, 1,508, 1,619 | 1,966, 1,339, 1,018 |

The halved median of the first row did not repeat; other work had ended between those two runs. Latency is the same
within the spread, and G1 needs less memory, so it became the default.

Both collectors show a stall of about 200 ms in some runs, which decides p99 in a window of 20 s. It delays the API's
replies too, so it is not in the builder. The disk that all nodes share is the suspect; this was not confirmed.

## Counting the pauses

End-to-end latency was too noisy to choose a collector, so we summed the safepoint logs of all ten JVMs instead. Eight of
them are on every change's path. The cluster had 12 cores of a busy machine; one run each.

| Total pause time (longest), ms | `steady --rate 600`, about 26 s | `headline --records 6M --rate 460`, about 65 s |
| --- | --- | --- |
| G1, `MaxGCPauseMillis=5` | 1,051 (41) | Not run |
| G1 with a fixed young generation of 384 MiB, 192 on builders | 400 (57) | 2,656 (103) |
| Shenandoah, generational | 51 (14) | Not run |
| **Shenandoah**, soft limit at half of the heap | Not run | 622 (23) |

- G1 missed its 5 ms goal, so it shrank the young generation to about 20 MiB. Each broker then paused once a second for 8
  to 12 ms, and some JVM was stopped for 4% of the time. That is inside every p99.
- We expected a large young generation to give equally short pauses, less often. They became rarer and much longer.
- Almost half of Shenandoah's remaining time is spent reaching the safepoint, on cores that were saturated. It had no
  degenerated or full collection. A builder's peak RSS was 827 MiB.
- It costs CPU: the JVMs used 8.4 cores against 7.8 in the two headline runs, and the rewrite took 31 s against 27.
  The headline p99 was 159 against 219 ms, which one run each does not establish.

Shenandoah is the default. Its heap is ordinary memory, so it gets huge pages, and it keeps compressed pointers. The live
data is 30 to 60 MiB, so generations would gain little.

The 200 ms episodes of these two runs were the second of the burst, when the cores were saturated, and not the disk.

On 32 cores without steal (`bench steady`, `46d829b`, three alternating rounds of 9 s), p50 / p99 / p99.9 were 19.2 / 30 / 35,
17.7 / 28 / 32 and 17.1 / 34 / 56 ms with Shenandoah, and 19.8 / 41 / 53, 20.0 / 30 / 43 and 18.0 / 28 / 39 ms with G1 at
`MaxGCPauseMillis=5`. Shenandoah won the median in each round and the tail in two; the ranges overlap.

## Huge pages and native trims

The claim above that Shenandoah's heap gets huge pages was only half true. It requests them for the initial heap and then allocated in
the other half: 30 to 126 MiB of each node were huge pages. With `-Xms` equal to `-Xmx` it is 546 to 994 MiB, and a builder's RSS
rose from 801 to 860 MiB. A native trim every 2 s took 2 to 24 ms, and up to 69 ms on an edge node during a sweep, so only builders keep that
interval. [Partition counts](partition-counts.md) has the comparison.

## Polling and pacing

Each JVM's control thread woke 700 to 1,000 times a second to check the heap: 7,600 of the cluster's 110,000 context switches a second, and 0.2 cores.
`ShenandoahControlIntervalMin=10` removes most of them. Its effect on latency was not measured by itself.

Allocation pacing stays on. In a run of 2 minutes with a rewrite it delayed the sweeping builder's threads by 239 ms in total, and no edge node or broker.
That builder's safepoints took 441 ms, and the edge nodes' 146 to 312 ms.
