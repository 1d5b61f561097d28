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
restarted, alternately with and without the warm-up, and got 600 edits/s for 8 s from the moment it listened. Warm, that load had a p99 of 0.3 to 0.45 s.

| Warm-up | Until it listens | p99 | 429 of 4,800 |
| --- | --- | --- | --- |
| None, in three series | 3.3 to 6.4 s | 7.9 to 13.4 s in 8 runs | 0 to 829; some in 4 runs |
| 3 s, a quieter machine: 396 and 248 edits | 7.2 s; 7.9 s | 1.3 s; 4.9 s | 0; 567 |
| 3 s, a busier machine: 100 to 284 edits | 8.0 to 8.5 s | 10.4 s; 7.9 s; 10.1 s | 1; 750; 0 |
| 8 s: 872 to 1,000 edits | 11.7 to 12.8 s | 2.3 s; 3.0 s; 1.0 s | 1,136; 1,143; 0 |

A short limit ends the warm-up soonest where it is needed most, so it is 8 s. The cost is that time, in which the other
nodes carry the load, or none does. The delay fell to a fifth, but **the refusals did not fall**: on these cores the load is near the
node's capacity, and one that takes over 1 s to reply sheds load. The Kafka producer, the write queue, store calls and RFC 2136
are still cold. A cluster without zones skipped the warm-up at first. Then `BenchmarkTest` failed on two cores, where a cold event loop
refused 74 requests, so such a cluster now makes 300 edits.

## Class archives

CPU time of an edge node from its start until it is ready, with C1, on two cores:

| Option | CPU time | Creation |
| --- | --- | --- |
| None | 3.8 s, twice | |
| One CDS archive for all roles, 14,850 list entries | 2.1 and 2.3 s | 19 s and 120 MiB for each build |
| JDK 25's AOT cache, trained on the same start | 1.9 s | 16 s for each role and build |

Neither was adopted at first. Both need a training run against a running cluster for each build, and a class
path of jars only. They shorten the time in which a node serves nothing, which its peers cover.
The AOT cache's method profiles were not measured under load.

## A whole role's restart

When all nodes of a role lose power, no peer covers: on separate machines that cost 16 to 26 s. With `-Xlog:class+load`, a node
loaded classes from its first second to its last, and C2 used about as much CPU time as the main thread. Three items stood out:
the API's warm-up of up to 8 s, 700 classes of Bouncy Castle with which Netty read an edge node's key, and a broker's wait of 1 s for its old session to expire.

Seconds from SIGKILL until edits were served again, in a TLS cluster of the test network with eight clients. The versions alternated, at a load average of 52 to 84 on 32 cores.

| Killed | Before | Short warm-up; no Bouncy Castle | And a class archive |
| --- | --- | --- | --- |
| One root | 5.1, 5.0 | 4.9, 4.5 | 3.7, 3.6 |
| All roots | 8.0, 6.2 | 6.3, 5.4 | 5.0, 5.0 |
| All API nodes | 8.6, 11.2 | 5.8, 6.0 | 4.5, 4.5 |
| All builders | 4.5, 4.5 | 4.6, 4.6 | 3.9, 3.9 |
| All brokers | 6.7, 7.8 | 7.0, 7.4 | 6.7, 7.4 |

The warm-up affects only API nodes, and Bouncy Castle only edge nodes. Pinned to one core, the archive cut the CPU time until a node was ready from 6.2 to 3.1 s
for a root and from 13.9 to 10.8 s for a broker, once each. It was not measured on separate machines.

**The short warm-up has a cost.** On separate machines at 500 writes a second, the API nodes listened after 15 s instead of 21, but then timed
requests out, and the slowest write took 33 s instead of 27. That is one run each. We kept it, because the gap in saved writes is shorter and a lightly loaded cluster only gains.

The logs of a later run, whose slowest write took 29 s, showed that only the first node had cut its warm-up short. The second found it ready, and so refused
connections for 8 s more, while the cold first node shed the whole backlog with 429. The refusals ended as the second began to listen. A node now makes the long
warm-up only if a peer has served since its own process started, which still holds in a rolling restart. The gain under load was not measured locally.
The test for this, which freezes a starting node, could have frozen it within Flyway's lock. A node now takes that lock only if a migration is pending.

| Not built | Why |
| --- | --- |
| Each node writes its own archive after its first start | 15 s of CPU time and a flush of 140 MB, beside a serving broker. It is a step of packaging instead |
| C1 only | It halved the CPU time of a start, but stays in effect under load |

### The databases' replay

We first rejected more frequent checkpoints, for their full-page writes. Then a power loss of all databases at 10,000 changes/s took 32.5 s against a limit of 30:
one standby replayed 1.95 GB in 26.6 s, and the election waits for every node. `max_wal_size` does not bound a standby. It can begin a restartpoint only
when the primary's checkpoint has ended, and then spreads it over as long again.

`bench throughput --zones 200k --rate 10k --warmup 30 --duration 200`, one run each, sampled every 6 s:

| `max_wal_size`; `checkpoint_completion_target`; standbys' `checkpoint_timeout` | Most WAL to replay: primary; standby, GB | WAL of the load, GB | Database CPU per change, µs |
| --- | --- | --- | --- |
| 2GB; 0.9; 15 min | 2.13; 2.87, still rising | 2.30 | 274 |
| **1GB; 0.5; 30 s** | 1.06; 1.18 | 2.53 | 287 |

The settings were measured together, but the columns separate them: the size halves the primary's replay, and the other two cut the standbys' excess from 0.74 to 0.12 GB.
The latencies are not comparable, because other work loaded the machine twice as much in the first run. The cost on a larger shard, or beside a giant import, was not measured.
`CHECKPOINT` on the standbys was not tried: it flushes everything at once, and [commits wait behind that](disk-stalls.md).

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
