# Half-connected roots and primaries, and full disks

## Problem

After [partitions](partitions.md) and [slow brokers](slow-brokers.md), two cuts still stalled changes until they healed: a root without
brokers, and a primary without API nodes or builders. The checker on separate machines then found three more such faults.

The local figures are from a TLS cluster in the test network with three roots and two relays, at a load average of 65 to 90 on 32 cores.
Eight clients each write a name and wait until all five nodes serve it. The other figures are the checker's, at 500 writes a second. Each is the
longest wait around one fault, in seconds; most faults lasted 8 s.

| Fault | Before | After, local | After, separate machines |
| --- | --- | --- | --- |
| A root is cut off from all brokers | the whole fault | 0.5; 0.9 for the root that appends | 0.7 |
| A primary is cut off from all API nodes; from all builders | 9.3; 9.2 | 3.5; 3.3 | 3.9; 2.5 |
| An edge node's disk is full | 11.7 | | 0.5 |
| A leading broker's disk has 20 IOPS | 8.1, 5.3, 4.3 | | 3.6, 2.4 |
| An API node is cut off from one shard, beside partition moves | 6.9 | | 0.4 |

## A root without Kafka

| Option | Verdict |
| --- | --- |
| Stop answering | A stale answer is better than none, and the site would still lack the change. Not built |
| Become a relay of another root | Both roots would report its subtree, and any relay could become a root's source. Not built |
| **Poll another root for frames** | Chosen. One call, and the node stays a root in every other respect |

The root already knew the other roots' positions. It starts after three empty polls of Kafka while 300 ms behind, and the frame checksum
at its position must match. Its consumer meanwhile waits for the last applied record, so any record proves that Kafka is back.
Relays get their frames throughout. They still leave after 5 s, because this root cannot append a start-up barrier for them.

## A primary without clients

| Option | Verdict |
| --- | --- |
| The primary resigns when it has no client session | Stopped clients look the same, and each failover costs a copy. Not built |
| Clients write to etcd | They would need its credentials, with which they could rewrite the shard's record. Not built |
| A standby proxies connections | No failover, but a second data path with its own TLS identity. Not built |
| **Clients name the unreachable servers in their probe sessions on the standbys** | Chosen |

The result enters the rules as the existing `DEGRADED`, so the decision function and its simulation did not change: two voters must agree.
A client reports only a failed connection attempt, never a slow reply, so load replaces nothing. That takes it 2 s, which is why the goal of 2 s is missed.

## A full disk on an edge node

The replica has no write-ahead log, so only the frame cache needed the disk at once, and that may have gaps. The node now skips storing
frames, and skips the periodic flush, whose failure would stop all writes. It still stalls when a memtable is full.

## A broker's disk probe

The broker at 20 IOPS gave up its leadership after 7 s instead of 0.9 s. The probe overwrote one block and called `fdatasync`, which is one
or two operations and can end within the limit of 150 ms; an append also commits the file system's journal. The local experiment had delayed every
flush alike, and so hid this. The probe now calls `fsync`. The cause is inferred, and the two runs above are the only evidence for the fix.

## Forwarding to a node that is cut off

The node kept a stale partition map. It passed the channel's probe for one shard, but could not save the writes of partitions that had just moved there.
A node that is not ready now closes its forwarding connections. The later run may not have had a move at the same moment.
