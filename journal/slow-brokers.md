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
| The broker hands over its leaderships and stays a follower | Chosen. A false alarm costs one leader change, so it needs no coordination |

The first version still took 4.5 and 7.1 s when the slow broker was the active controller. The quorum elected another after 2 s,
but the forwarded reassignment waited at the old one: brokers wait 30 s for a controller's reply by default, one request at a time.
The same queue holds their requests to shrink the in-sync set. The timeout is now 0.8 s.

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

## Not solved

The goals of 1 s for a dead node and 2 s for a slow one are missed. A dead active controller costs an election and then a whole
new broker session, and a producer waits for its 2 s request timeout before it leaves a silent or slow leader.
