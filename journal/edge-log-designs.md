# The edge log at scale: partitions, Raft or group commit

## Problem

The edge log was one flushed Kafka partition, with one request in flight per builder ([edge-log.md](edge-log.md)). It was the largest
latency stage on one machine, and on separate machines it took 19 ms with only two builders. We assumed that it could not carry 150,000
changes/s, and that it needed several partitions or a log among the roots.

## Method

Commit `6a1900d` has the comparison (`benchmarks/edge-log-comparison`), and the next commit removes it. It runs the product's writer, with
its lanes and packing, on each log. It times batches of one edit from their scheduled append until three root processes have the committed
frame. **The roots apply nothing**, so the figures are the log's alone. Domains are uniform over 100,000. The sweep offers 500,000 keys/s, two batches at a time.

- One otherwise idle 32-core virtual machine (AMD EPYC) with one disk, on which a small synchronous write takes 0.2 ms.
- Three brokers and TLS everywhere, except in jraft. A TUN device delays all TCP packets for the "3 ms" round trip.
- **Each figure is one window of 3 s**, after 25 to 28 s of warm-up, with the designs in rotating order. Repeated windows differed by up to 25% at
  the median, and by a factor of two at p99. Smaller differences mean nothing.
- Cores are those of the writers, the roots and the brokers, without the JIT compilers, and with the generation and encoding of the batches.

The Kafka partitions and both Raft logs are prototypes in that program, not in the product. Each has its best case: with four partitions a builder writes to
only one, and nothing merges or tracks four positions; jraft's client learns of a new leader through shared memory.

## First round: Kafka's default socket buffers

p50 / p99 in ms; builders × changes/s in total. Round trip 3 ms.

| Log | 2 × 920 and a sweep | 8 × 920 | 8 × 60,000 | 16 × 150,000 |
| --- | --- | --- | --- | --- |
| Kafka, one request in flight (before) | 25 / 43 | 23 / 37 | 32 / 297 | 62 / 177 |
| Three connections per builder, unordered | 24 / 48 | 17 / 28 | 31 / 61 | 65 / 464 |
| `acks=1`, three requests in flight | 19 / 29 | 16 / 28 | 35 / 53 | 93 / 355 |
| Four partitions | 21 / 39 | 22 / 51 | 23 / 40 | 27 / 48 |
| Apache Ratis 3.3.1 | 15 / 42 | 13 / 27 | 24 / 44 | 26 / 70 |
| The same, logging each commit index (its default) | 18 / 46 | 19 / 50 | 28 / 53 | 27 / 70 |
| SOFAJRaft 1.4.1 | 11 / 21 | 9 / 13 | 11 / 19 | 12 / 21 |

So the first guess was wrong: the old log carried 150,000 changes/s. Its time had two causes.

1. **The leader's fsyncs are serial, one for each builder's request.** Kafka has no group commit. Without delay, 16 × 150,000 took 21 / 35 ms,
   and 4.4 / 10 ms on an unflushed topic. More requests in flight per builder made it worse.
2. **Kafka fixes its socket buffers** at 64 KiB to receive and 100 or 128 KiB to send, which turns off Linux's autotuning. That caps the bytes
   per round trip of each follower and consumer. Four partitions had looked good partly because they had three leaders, and so more connections.

## Second round: autotuned buffers, and group commit on a root

Builders stream their entries to one root, which packs them all into one Kafka request every 3 ms. p50 / p99 in ms, and cores.

| Round trip 3 ms | 2 × 920 and a sweep, two windows | 8 × 920 | 8 × 60,000 | 16 × 150,000 |
| --- | --- | --- | --- | --- |
| Buffers alone | 22 / 35; 17 / 24 | 22 / 35; 1.7 | 26 / 40; 2.2 | 34 / 67; 2.8 |
| Four partitions | 19 / 30; 16 / 24 | 19 / 33; 2.8 | 20 / 33; 3.4 | 23 / 37; 4.6 |
| Group commit, one connection | 23 / 38; 20 / 31 | 21 / 40; 1.5 | 24 / 44; 2.3 | 231 / 333; 3.6 |
| **Group commit, three connections** | 20 / 27; 17 / 22 | 20 / 31; 1.9 | 21 / 33; 3.7 | 27 / 55; 4.8 |
| SOFAJRaft | 11 / 23; 11 / 47 | 9 / 14; 2.2 | 10 / 16; 4.8 | 12 / 21; 6.3 |

| No delay | 2 × 920, two windows | 2 × 920 and a sweep | 16 × 150,000 |
| --- | --- | --- | --- |
| Buffers alone | 3.3 / 7; 2.0 and 4.1 / 8; 2.5 | 5.7 / 18; 2.6 | 20 / 36; 3.3 |
| Group commit, one connection, no interval | 4.5 / 18; 2.0 and 5.6 / 22; 2.2 | 6.9 / 15; 2.5 | 31 / 58; 4.2 |
| One connection, 3 ms | 4.9 / 18; 1.6 and 4.9 / 13; 2.0 | 6.4 / 18; 2.5 | 27 / 64; 4.1 |
| **Three connections, 3 ms** | 4.8 / 9; 1.9 and 5.0 / 10; 2.2 | 5.5 / 14; 2.3 | 10 / 30; 5.7 |
| Three connections, 5 ms | 6.3 / 15; 1.5 and 6.5 / 14; 1.8 | 7.7 / 18; 2.0 | 9.4 / 18; 4.2 |
| SOFAJRaft | 1.9 / 6; 2.0 and 2.5 / 8; 2.5 | 2.3 / 6; 2.6 | 3.2 / 8; 7.1 |

Each change's own gain, at 16 × 150,000 with the delay: the buffers, 62 / 177 to 34 / 67; group commit, 34 / 67 to 27 / 55, and 20 / 36 to 10 / 30 without
delay. With one connection the root was near its limit, so group commit gains only with several. It costs two builders up to 1.5 ms, and 13 to 16 µs of CPU
per change at 150,000 a second. We had expected pipelining to save a round trip or two at low load. The extra hop took most of that.

## Failures

The longest delay of a change in ms, at 4 × 10,000 with the delay, one run each, in JVMs that had run for about 10 s. The brokers had the timeouts of one host.

| | Leader paused | Leader killed |
| --- | --- | --- |
| Kafka; the same with group commit | 3,891; 3,180 | 1,924; 1,922 |
| The root that appends | 1,542, the first time that its successor ran that code | 202 |
| Ratis, election after 0.5 to 1 s | 4,284 | 1,165 |
| SOFAJRaft, the same | 903 | 680 |

**Old disks.** We committed entries on jraft's leader and one follower, paused the leader, and restarted that follower on an earlier copy of its
disk. Plain Raft elected a new leader and **lost 1,488 committed entries**, which breaks promise 3. The prototype's rule is that a restarted voter starts
empty under a new id, and that the other two replace its previous id. It lost nothing, and waited for the paused leader. The rule makes every restart
a membership change, and leaves the log unavailable after two restarts at once. That needs a second rule, in which all three compare their logs. It was not built.

## Decision

**One Kafka partition, with group commit on a root.** Its request rate does not depend on the number of builders, and the log, its positions and
the stores keep their format, so nothing migrates. Promises 1 and 3 rest on what they did before: Kafka's acknowledgement and the guard.

**SOFAJRaft was the fastest in nearly every window, by a factor of two to three, and recovered soonest.** It lost on the rest:

- A change would need a majority of the roots. Today any one root suffices, and a cluster of one or two roots survives an emptied disk. Roots
  are also the nodes that compact, answer queries and take longest to restart.
- After a power loss of the roots, all three would have to return, under a rule of our own that no library checks.
- A broker's failure would still stop saves for as long, because the change log stays on Kafka.
- It needs older major versions of Protobuf and RocksDB, and an older Netty, than the product. The prototype ran it on a class path of its own, and without TLS.
- The existing log would have to be sealed, and every root moved across the seal.

That leaves about 3 ms on one machine, and 10 to 15 ms at a round trip of 3 ms, on the table. Ratis fits the class path, but was no faster at high
rates, took 11 to 30 ms at the median without delay when logging commit indexes, and used the most CPU.

**Four partitions** were 1 to 4 ms faster than group commit at the median. They would need a position for each partition in cursors, barriers, digests,
checkpoints, reads and the relay protocol, and a migration. They also only divide the serial fsyncs by four.

`acks=1` was not pursued: a deposed leader keeps acknowledging, and its offsets are not positions.

One run of `sablewire check` with group commit, 150 s with TLS and seven faults of roots and brokers, found no violation in 68,712 saved writes. It does not aim
at the root that appends; `AppendFailoverTest` does.

Appending directly stays, for builders without `--append-token-file`. It is slightly faster for one or two builders, and existing configurations keep working.

## Details of the group commit

- **Relays hold the cluster token.** The first version accepted appends with it, so that a compromised relay could have changed every zone. Appends now need a token of their own.
- **No timeout moves a builder by itself.** The first draft moved after 1 s without an acknowledgement. With brokers that take longer for each append, no acknowledgement would ever
  have arrived on an open stream. Now the builder sends a barrier through the other roots, and moves only if one of them is acknowledged first.
- A builder first sent all its small batches at once. By arithmetic, 2.3 s of a stalled log at 150,000 changes/s would then fill the root's queue. It now keeps a window of 2 MiB.
- Requests on different connections can overtake each other. A domain is therefore in at most one request, and its later entries wait while others pass.

## The patch of the broker's index flush

It stays. Kafka's own main class against the patched one, without delay, in consecutive runs on one machine; p50 / p99 in ms:

| | 2 × 920, two windows | 2 × 920 and a sweep | 16 × 150,000 |
| --- | --- | --- | --- |
| Direct appends, patched | 3.3 / 7; 4.1 / 8 | 5.7 / 18 | 20 / 36 |
| Unpatched | 6.1 / 18; 5.9 / 12 | 8.2 / 27 | 33 / 62 |
| Group commit, patched | 4.8 / 9; 5.0 / 10 | 5.5 / 14 | 10 / 30 |
| Unpatched | 5.3 / 16; 7.1 / 17 | 9.0 / 26 | 9.7 / 21 |

With group commit it no longer matters at scale. Beside a sweep, which is the headline's case, it still saves about 3 ms at the median and 12 ms at p99.
The unpatched rows also stand for a slower disk, where group commit gains more: 33 to 10 ms.

## In the whole cluster

`bench steady --timed-rate 30 --warmup 55 --duration 20` on a default local cluster at `ee52efb`, on the same kind of machine. One run each. Cores are without the database.

| | Steal | p50 / p99, ms | Edge log; change log, mean ms | Brokers' cores | All four roles |
| --- | --- | --- | --- | --- | --- |
| Direct appends | **2.0** | 20.7 / 41.1 | 8.0; 3.8 | 2.35 | 6.5 |
| **Group commit** | 0 | 13.7 / 20.9 | 5.0; 2.0 | 1.76 | 5.0 |
| And `num.replica.fetchers=1` | 0 | 13.7 / 21.4 | 5.0; 2.1 | 1.74 | 5.1 |
| And `linger.ms=4` on the API nodes | 0 | 13.6 / 21.0 | 5.0; 4.9 | 1.47 | 4.7 |

The host was contended during the first run, so **it is no baseline**, and the gain or cost of group commit in a small cluster remains unmeasured end to end.
By the log's own figures above, it adds 1 to 1.5 ms and saves up to 0.3 cores. It turned 510 groups of builds a second into 316 appends.

**The target of 4 cores for the cluster is missed.** The brokers' time follows their requests, with 24,000 context switches a second. A profile of one broker had no method above
9%, and about as much time in the kernel as in compiled code. So only fewer requests help:

- One fetcher instead of two changed nothing. We had expected it to halve the followers' fetches of the change log.
- A linger time on the change log saves 0.3 cores and costs no visibility, because hints start the builds. It delays every reply by about 3 ms, even an isolated one, so it is not
  the default. It can be set in the API nodes' `--kafka-config`.
- `--append-interval-millis 5` saved about 0.4 cores for 1.5 ms.

Idle timers were left alone: on `b055e2c`, the threads of the store client's monitor and failover, and the roots' heartbeats, took under 0.1 cores together.

## Site lists

Every root sent its whole list of sites to every API node and builder with each heartbeat, ten times a second. It now sends each client 100 entries a second, and the list at
least every 2 s and whenever the serving count changes. By arithmetic, a root that lists 100 sites sends a tenth of the entries, and one that lists 300 a twentieth. Builders that pace
a sweep still get every list. This was not measured at 300 sites.

Clients still probe every database server, 2.5 times a second. With 24 clients that is 60 trivial queries a second on each server, so it was left.
