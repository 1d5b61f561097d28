# Edge-log latency

Later work is in [edge-log-designs.md](edge-log-designs.md) and [root-log.md](root-log.md).

## Problem

The edge log must be flushed on every append, because a lost tail that some nodes have applied would
fork the store. The research measured 26 ms or more for that, against 2 ms without, on a disk whose
fsync takes 0.3 ms, and did not find the reason.

## Two causes

1. **Queueing.** A broker handles the requests of one connection one after another. The producer's
   default of five requests in flight therefore waits for up to five replication rounds.
2. **Five flushes per append.** `strace` on a broker with `flush.messages=1` shows an fsync of the
   segment, then an msync and an fsync of each of its two index files. Each took 0.15 to 1.3 ms
   although the indexes had not changed. Followers start after the leader, so an append waits for ten.

## Options

A throwaway program: three brokers on one disk, otherwise idle 32-core machine, 200-byte entries at
Poisson times, measured from the scheduled time to a consumer. Three interleaved rounds of 2 s; the
brokers' JIT was still warming up in the first. p50 / p99 in ms.

| Option, 1,000 entries/s | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| One record per entry, five requests in flight | 30.4 / 137 | 25.6 / 47 | 14.8 / 26 |
| Packed, two requests in flight | 12.9 / 23 | 8.2 / 22 | 7.4 / 20 |
| **Packed, one request in flight** | 8.7 / 17 | 6.8 / 18 | 4.4 / 9.0 |
| The same at 100 entries/s | 5.5 / 14 | 3.5 / 11 | 4.4 / 14 |
| Two connections, one request each | 7.8 / 17 | 5.6 / 13 | 5.9 / 11 |
| `preallocate=true` | 7.4 / 112 | 4.9 / 12 | 5.1 / 11 |
| `index.interval.bytes=65536` | 8.6 / 124 | 5.4 / 17 | 5.3 / 13 |
| No `flush.messages`; segment file set to `chattr +S` | 5.3 / 125 | 3.1 / 8.7 | 3.4 / 8.6 |
| No flush at all (unsafe) | 5.8 / 23 | 4.5 / 15 | 2.0 / 10 |

On the busy development machine (load 37 to 47) the first three rows had the same order: p50 25 to
80, 12 to 34 and 8 to 23 ms.

## Decision

One packed request in flight, with `flush.messages=1`: three to four times faster than the default.

- Preallocation, a sparser index and a second connection stayed within the spread between rounds. We
  had expected the sparser index to help; the index files are flushed whether or not they changed.
- `chattr +S` flushes only the segment and saves about 2 ms. Durability would then rest on a file
  attribute that no client can check, and that a replica loses when its directory is created again,
  so it is not used.
- A Raft log was built as a prototype only, and recovery from a lost tail not at all: see below.

The real writer, in a JVM that had run for only 10 s, took 9.6 / 33 ms to the acknowledgement at
1,000 batches/s on the same machine. That is twice the table's figure. On the busy machine it was 1 ms
faster to 2.5 ms slower than a bare producer; the rest of the gap was not explained.

## The flush inside the cluster

`bench steady` on one warm cluster (`e58317a`, 32 cores), with the topic altered between windows of 12 s. p50 / p99 in ms.

| | `flush.messages=1` | `chattr +S` | No flush (unsafe) |
| --- | --- | --- | --- |
| 920 changes/s, quietest of three runs: total | 14.3 / 24 | 13.4 / 25 | 10.3 / 21 |
| The same: edge-log stage | 6.5 / 15 | 5.1 / 15 | 2.5 / 10 |
| The same: device flushes a second | 7,626 | 3,586 | 2,477 |
| The two runs on a contended host: total p50 | 23, 43 | 54, 41 | 15, 31 |
| 100 changes/s, two quieter runs: total p50 | 12.8, 11.9 | 11.3, 11.4 | Not run |
| 350 changes/s on 12 busy cores, two rounds: total p50 | 16.5, 18.2 | 13.8, 13.5 | 12.9, 11.4 |

`chattr +S` stays rejected: it gains 1 to 4 ms and needs a broker wrapper that manages an inherited attribute. No flush with
recovery was rejected on paper: a restarted node cannot know what it served, so it would have to wait until the store passes the
database, open sweeps included. `num.replica.fetchers=16` gave medians of 17.8, 17.5 and 16.5 ms against 19.2, 17.7 and 17.1 with
2, which is within the spread.

## One flush instead of five

Kafka rebuilds the indexes of every segment from the recovery point on after an unclean shutdown, so flushing those of the active
segment gains nothing. We run the broker from our own class path, and `KafkaBroker` changes one class at load time: an index is
flushed when it is trimmed, that is when its segment is rolled, recovered, compacted or closed, and not before. Unlike with `chattr +S`,
the records' durability does not rest on the change: an unchanged broker is only slower.

Flushing an index only when it has changed would need no argument about recovery. But bulk appends change it every time unless
`index.interval.bytes` is megabytes, and then each fetch scans thousands of batches. Not built.

`bench steady`, warm clusters, 24 cores of a contended host, windows of 10 or 12 s. The commit stage shows the host's state.

| | Edge log, mean ms | Commit, mean ms | Total p50, ms |
| --- | --- | --- | --- |
| Five flushes | 13.1, 11.7, 16.3 | 3.0, 2.9, 3.3 | 26.1, 24.0, 30.7 |
| **One flush** | 8.9, 6.8 | 2.7, 2.5 | 21.1, 16.7 |

The first version changed nothing and gave two of the slow windows above: chaining two filtered `ClassTransform`s with `andThen` applied
neither. A wall-clock profile still showed the index flushes. The test now counts flushed files with Flight Recorder.
The independent review zeroed, scrambled, truncated and deleted the active indexes of killed brokers, and all recovered. No real power loss was tried.

## What gained nothing after that

| Option | Result | Decision |
| --- | --- | --- |
| `acks=1`, so that a request need not wait for the previous one's replication; the store read gives the outcome | 920 changes/s: p50 16.5, 16.0 and 15.7 ms against 17.5. Beside a rewrite: +5 ± 4% | A deposed leader's offsets would need their own handling. The followers' serial fetch and flush is the limit. Not kept |
| The edge log's leader leads no change-log partition | Edge log 3.9 to 5.1 times the build's time, against 4.0 and 4.5; the host moved p50 from 8.4 to 19 ms meanwhile | Not kept |

## One leader for each log

Kafka spread the change log's 16 partitions over all three brokers, so the edge log's leader and its followers' fetchers also served a third of the events, in requests
of about one event each. The earlier trial above kept two leaders for the change log, and was lost in the host's noise.

`bench steady` on 23 cores, with the leaders moved between windows of 10 s. From the write queue to the last root's apply, in ms:

| Round; steal | One leader: p50 / p99 | Three leaders: p50 / p99 | Brokers' cores: one; three |
| --- | --- | --- | --- |
| 1; none | 13.7 / 24.8 | 15.5 / 30.3 | 3.5; 3.8 |
| 2; none | 10.1 / 18.7 | 11.6 / 21.8 | 3.2; 3.5 |
| 3; 1.1 and 0.7 | 19.9 / 39.1 | 22.8 / 49.8 | 3.1; 3.7 |

One leader gained 12 to 13% at the median in each round, but it always ran first. It is now the assignment among three brokers. The cost: that broker's failure delays
every reply until the election, instead of a third of them. Larger clusters keep Kafka's assignment, which knows the racks.

**The full headline did not confirm the gain.** In one consecutive pair of runs, with other changes too, the edge log took 9.5 ms against 9.3 before, and publishing 4.9 against 3.9.
In the burst's second, other changes had a p99 of 110 ms against 59. We suspected that events queue for the one request in flight to one leader. That guess was wrong. With the leaders
moved between short headline runs, the p99 of other changes during the burst was 46 and 35 ms with one leader, and 45 and 62 with three, at a steal below 0.7. At a steal of 3 to 7 it was
91 and 105 against 223 and 78. Publishing took 0.2 ms longer with one leader, which stays.

## Flushing the leader and the followers together

The leader answers its followers' waiting fetches only after its flush. A fetch that arrives during the flush already gets the records, so answering all
of them early adds no new state. The prototype is commit `264fe1a`, which the next commit removes. Switched for each second, its effect on the median was
-3 ± 4% at 100 changes/s, +2 ± 6% at 920, and -4 ± 3% and -2 ± 3% beside two rewrites. A flush takes only 0.6 to 0.8 ms of the stage; the rest is waiting for
threads. About 3% does not pay for two more changes to Kafka's classes.

Sending batches straight to the roots, to be served before the log has them, would remove the whole stage. It was rejected on paper: a root that restarts with an old
disk could then serve an older value than before, against promise 3.

## A Raft log

Commit `3a64198` has the prototype (`benchmarks/raft-log-prototype`), and the next commit removes it. It times 200-byte entries
from Poisson arrival until three processes have applied them: jraft 1.4.1 voters with fsync, or Kafka consumers. Alternating
windows of 3 s on 32 cores without steal; p50 / p99 in ms.

| | 1,000 entries/s | 100 entries/s |
| --- | --- | --- |
| Kafka, flushed | 5.1 / 15, 5.1 / 121, 6.2 / 11 | 4.4 / 9.2, 3.9 / 8.4 |
| Kafka, not flushed (unsafe) | 2.4 / 5.4, 2.7 / 5.7, 2.7 / 6.5 | 2.5 / 6.6, 2.5 / 4.7 |
| jraft, flushed | 2.3 / 12, 2.4 / 15, 2.2 / 4.2 | 2.6 / 14, 2.7 / 5.2 |

Raft with a flush is as fast at the median as Kafka without one: it gains 3 to 4 ms at 1,000 entries/s, and no clear tail.
jraft tells followers of a commit only with the next message, so the prototype forces a heartbeat. Apache Ratis 3.2 stalled in our
trials on two cores; we did not find out why, and dropped it.

It was not adopted. **Open problem:** Raft assumes that a voter keeps its log and its vote. One that returns with an old disk can
help to elect a leader that lacks committed entries, and it cannot tell that its disk is old. It would have to rejoin as a learner
under a new identity after every restart, with a separate rule for the restart of all three.

## Bulk data

Bulk frames share the request with the small frame, behind it. A node applies a frame of 4,000 keys
in about 3 ms, and the next small frame waits for that. The first limit, 256 KiB of compressed bulk
per request, allowed 20,000 keys. It is now 48 bytes of payload per microsecond that the previous
request took, below the apply rate. That change was reasoned, not measured by itself. With it, beside
500,000 keys/s, small batches reached three roots in 26 / 77 ms; alone, in 12 / 37 ms.
