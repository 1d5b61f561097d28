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
within the spread, and G1 needs less memory, so it is the default.

Both collectors show a stall of about 200 ms in some runs, which decides p99 in a window of 20 s. It delays the API's
replies too, so it is not in the builder. The disk that all nodes share is the suspect; this was not confirmed.
