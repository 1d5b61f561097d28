# Recovery time

## A builder's return

At 10,000 changes/s, the worst second after a builder's restart had a p99 of 5.3 s, more than its
failure had cost. The log showed that the rebalance took 0.1 s. The rest was the cold JVM, which
got half of the partitions at once.

`bench fault --victims builder --rate 1000 --zones 1000 --warmup 30`, with one API node, broker,
database and edge node and two builders. The cluster and the generator shared four cores of a busy
machine, with data in memory. One run each, unless two are listed.

| Version | Worst one-second p99 after the restart | Seconds with a p99 above 2 s |
| --- | --- | --- |
| Before | 6.9 s | 6 |
| Slow start: 1, 2, 4, then 8 partitions, 2 s apart | 4.3 s; 6.5 s under a profiler | 4; 5 |
| Slow start and warm-up | 1.9 s; 2.7 s | 0; 1 |

The warm-up was not measured alone. It cannot replace the slow start, because it neither appends
batches nor confirms them.

The guess that one partition is light enough for a cold builder was wrong. The profile showed about
a second of CPU time in class loading, linking and database logins before the first batch, whatever
the load. `WarmUp` now spends that on live edits whose batches it discards.

The cost: under load, a builder is ready up to 8 s later for the warm-up and about 9 s later for the
steps, during which the others carry its share. Without load it is about 1 s. With no other builder,
both are skipped. When all builders start under load, the first one holds most partitions for some seconds.

## An API node's return

A new API node that got its load at once fell seconds behind, and then refused writes with 429.

| Way to warm up | Why not, or result |
| --- | --- |
| Real writes to a reserved zone | The zone would appear in listings, backups and `verify` |
| Dry runs on customers' zones | They take domain locks in a cold JVM, and skip the write statements |
| Edits of an absent zone | They end at the 404, before validation and the write statements |
| Edits through a private listener, each in a transaction that creates a random zone and is rolled back | Chosen |

A `--small` cluster and an open-loop client shared two cores, with data in memory; the API node had C2. It was killed and
restarted four times, alternating, and got 600 edits/s for 8 s from the moment it listened. Warm, that load had a p99 of 0.3 s.

| Warm-up | Until it listens | p99 | 429 of 4,800 |
| --- | --- | --- | --- |
| None | 4.0 s; 4.5 s | 7.9 s; 9.4 s | 829; 0 |
| 3 s, in which it finished 396 and 248 edits | 7.2 s; 7.9 s | 1.3 s; 4.9 s | 0; 567 |

The cost is up to 3 s more in which the other nodes carry the load, or none does. The Kafka producer, the write queue, store
calls and RFC 2136 are still cold, and two cores cut the warm-up short, so it reduces the refusals but does not exclude them.

## Class archives

CPU time of an edge node from its start until it is ready, with C1, on two cores:

| Option | CPU time | Creation |
| --- | --- | --- |
| None | 3.8 s, twice | |
| One CDS archive for all roles, 14,850 list entries | 2.1 and 2.3 s | 19 s and 120 MiB for each build |
| JDK 25's AOT cache, trained on the same start | 1.9 s | 16 s for each role and build |

Neither was adopted. Both need a training run against a running cluster for each build, and a class
path of jars only. They shorten the time in which a node serves nothing, which its peers cover.
The AOT cache's method profiles were not measured under load.

## A paused broker

`bench fault --pause --rate 100 --duration 6` on the same cores, pausing each of three brokers twice.
Worst one-second p99 of each pause, in seconds:

| Clients' `request.timeout.ms` | Pauses | Mean |
| --- | --- | --- |
| 2,000 | 2.7, 1.8, 4.2, 4.2, 1.6, 4.2 | 3.1 |
| 1,000 | 3.9, 4.2, 1.5, 3.3, 3.1, 2.5 | 3.1 |

Three times 4.2 s looked like two client timeouts in a row, but halving the timeout gained nothing,
so it stays. The slow cases may be those in which the broker is also the active controller, whose
election precedes a new session timeout of 1.5 s. That was not confirmed.

## Not solved

A paused database primary still costs about 4 s.
