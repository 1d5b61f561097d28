# Slow and half-connected brokers

## Problem

On 16 machines, one broker's disk at 20 IOPS stalled changes for the whole fault, and a killed broker or builder cost
2.4 to 3.7 s. The [test network](partitions.md) then showed three more faults that stalled for as long as they lasted.

## Method

A default local cluster with TLS in the test network. Twelve clients each write a name, wait until all three roots answer it,
and repeat; they time out after 2 s and then try the other API node. Each fault lasts 8 s, and the figure is the longest
time from a write's first attempt until it was visible. A slow disk is a preloaded library that makes each `fsync` of one node take 450 ms,
one at a time. That omits the throttled writeback of a real disk. The machine had a load average of 50 to 145 on 32 cores, and
each figure is one run, so only differences of a second or more mean anything.

| Fault, seconds | Before | Timeouts and disk monitor | And `controller.socket.timeout.ms`, link and quorum monitors |
| --- | --- | --- | --- |
| Follower's disk slow | 3.7 | 1.3 | |
| Leader's disk slow | 5.9 | 2.1 (3 s flushes) | 3.5, 2.9 |
| Disk of a leader that is also the active controller slow | | 4.5, 7.1 | 4.3, 3.5 |
| Active controller killed | 3.1 | 2.9 | |
| Active controller silent | 5.5 | 2.2, 3.3 | |
| Builder killed | 2.1 | 1.3 | |
| Leader cut off from the other brokers | | 9.2 | 2.3, 2.0, 2.4 |
| Leader cut off from the API nodes | | 8.4 | 2.1 |
| Leader cut off from the roots | | 9.1 | 2.0 |

## A slow disk

Kafka drops a follower that lags, so `replica.lag.time.max.ms` of 700 instead of 2,000 bounds that case. It keeps a slow leader,
whose heartbeats need no disk.

| Option | Verdict |
| --- | --- |
| The broker stops or pauses itself until its disk recovers | Not built. Disks that are slow from the same load would all do so. Preventing that needs a lock, whose holder is on the slow disks |
| Remove the replica by a reassignment | Not built. Its return is a full copy, and a false alarm costs redundancy |
| The broker hands over its leaderships and stays a follower | Chosen at first, because a false alarm costs one leader change. [Replaced](#the-handover-failed-on-real-disks) |

The first version still took 4.5 and 7.1 s when the slow broker was the active controller. The quorum elected another after 2 s,
but the forwarded reassignment waited at the old one: brokers wait 30 s for a controller's reply by default, one request at a time.
The same queue holds their requests to shrink the in-sync set. The timeout is now 0.8 s.

## The handover failed on real disks

On separate machines at 20 IOPS, saves still waited 5.4 and 8.4 s. That run's logs have 17 alarms and one handover.
**Wrong guess:** that a slow disk delays only `fsync`. The change log is not flushed, and its appends stalled too.
Once the preloaded library also blocked each `write` to a file behind the pending flushes, the stall appeared locally. The handover had three weaknesses:

1. It logged to the slow disk before it acted.
2. Kafka's admin client sends an election to a random broker, which may be the slow one. It refuses to send one to a controller.
3. A leader that cannot serve fetches drops its healthy followers after 0.7 s. Nobody can then be elected on request, but only when the leader is fenced.

The leader now shuts down all its sockets every millisecond, for 3 s or until a flush is fast. The controller fences it as if it were dead, and its clients leave without a timeout.
That needs no disk, no request and no in-sync follower.

| Seconds until visible; 10 s faults, 24 clients without retries on a timeout, load average 30 to 100 | Handover | Ending the connections | And the two timeouts of the last section |
| --- | --- | --- | --- |
| The change log's leader | 10.2, 10.1, 2.0, 10.1 | 2.3, 2.1, 2.5, 2.3, 2.7 | 2.0, 2.0, 2.3 |
| The edge log's leader | 9.7, 10.1 | 3.0, 2.2 | 2.1, 2.0 |
| A broker that leads nothing | 2.1, 1.6 | 1.6 | 1.8, 1.7 |

A fault in the probe added about 0.3 s to the middle column, so the last one shows no further gain.

The first version waited 21 s before it would act again, and a second fault 6 s after the first stalled for its whole length. Ten fast flushes now end that wait.
The cost: a false alarm stalls writes like a crash, and if all disks are slow, the brokers refuse work for 3 s of every 20. With all three disks slow for 25 s, neither design finished a new edit.

## A leader that only some can reach

If the controllers reach it, Kafka sees no fault. Each node therefore opens a TCP connection to each broker twice a second,
and moves the leaderships of one that stays silent while another answers. The cost is six connections a second for each node.

If only its clients reach it, Kafka elects another, but the old leader never hears of that. Its producers time out and leave.
Its consumers get empty fetches, and refresh their metadata over the only connection that they have, which names the old leader.

| Option | Verdict |
| --- | --- |
| Give each consumer a second connection | The public API opens one only to the leader of another partition, and covers no product's consumer |
| A principal builder that throws | Kafka caches the principal of a SASL connection |
| An authorizer that blocks | Clients would still wait for their 2 s timeout |
| Restart the broker | An unclean restart of the last broker standing delays the recovery from a loss of two |
| Shut down the accepted sockets while the metadata offset stands still | Chosen. It uses one JMX metric and four system calls |

The cost: while the controllers have no quorum, all brokers refuse clients. With three brokers no write could succeed then anyway.

## Timeouts

With several hosts, the broker session went from 1.5 to 1 s, the controller's fetch timeout from 1 to 0.8 s, and the builder's session from
2 to 1.2 s. Clients refresh their metadata every 0.5 s instead of 5 s, because one that is connecting to a silent leader learned of
its successor only after 1, 2 and then 3 s. These were measured together. On one host the old values stay: a stall there hits all nodes.

A wrong guess: `socket.connection.setup.timeout.ms` seemed to cover only the TCP handshake, so that 500 ms would be safe. Kafka's source
shows that it includes TLS and SASL, so it stays.

## Two more timeouts

Each fault cut the active controller off for 7 s.

| Setting, with several hosts | Problem | Before | After |
| --- | --- | --- | --- |
| `offsets.commit.timeout.ms`, 5 to 0.7 s | A builder's heartbeats share a connection with its offset commit, which waits until the follower is dropped. Its session ended first | Builders lost their partitions 9 times in 8 faults | Never in 8 faults. No gain in latency at this load |
| Clients' `request.timeout.ms`, 2 to 1.2 s | An idle producer waited for metadata from the silent leader, and then sent it an append | When it also led the edge log: 2.9, 2.5, 2.7, 4.1 s | 2.6, 2.2, 1.9 s |

## Not solved

The goals of 1 s for a dead node and 2 s for a slow one are missed. Locally a killed broker costs 1.1 to 1.3 s, and a killed builder 1.2 to 1.4 s: their session timeouts.
A killed leader that is also the active controller costs an election and then a whole new session: 1.7 to 1.9 s, and once 3.5 s on separate machines.
Shorter sessions were not tried, because load alone must not cause a failover. A slow follower rejoins the in-sync set whenever it has caught up, and each time delays writes by up to 2 s.
