# One UDP socket for all DNS threads

## Problem

With the query cache, 100,000 queries/s needed under three of four cores, yet p99 was 12 to 15 ms with no sweep. Each
Netty thread had its own `SO_REUSEPORT` socket. Shenandoah ran two threads for 80 ms in every 1.5 s, and a DNS thread that
shared its core with one stalled a quarter of all clients while other DNS threads slept. The hash was uneven too: the
four threads were 48 to 75% busy.

The conditions and the load generator are those of dns-query-cache.md.

## Options

To see whether a rewrite would pay, we first modelled it in C: an echo server with 14 µs of work for each datagram, and
two threads that spin for 80 ms in every 1.5 s. Four cores, 80,000 datagrams/s, two runs each.

| Model | p99, ms | CPU, µs |
| --- | --- | --- |
| A socket for each thread | 7.9, 58 | 25 to 26 |
| The same at nice -10 | 2.6, 0.9 | 26 |
| **One socket, blocking `recvmmsg`** | 0.42, 0.21 | 29 to 30 |
| The same at nice -10 | 0.44, 0.22 | 30 |

One queue costs 4 µs at this load, because more datagrams wake a thread; at saturation that cost disappears. In the
real node a 0.3 ms scheduler slice (`sched_setattr`) gained nothing. Netty cannot share a socket without waking every
thread, and the JDK's channel has one lock for readers and one for writers. So the server calls `recvmmsg` and `sendmmsg` through the
foreign function API. `IP_PKTINFO` came almost free with it, and replaced the sockets for each interface address.

| Node, uniform names of the giant, no sweep | Highest rate | p99 at 100,000/s |
| --- | --- | --- |
| Netty, four sockets | 126,000/s | 12 to 15 ms |
| One socket | 159,000/s | 0.6, 0.7 ms |

The cost: replies to overlapping queries of one client can swap. The benchmark's regression check already allowed that.

## During a sweep

The priority of the DNS threads that this section chose was later replaced; see dns-scheduling.md.

A root that applies 130,000 to 200,000 keys/s also serves the builder's reads, compacts and collects garbage. With
100,000 queries/s its four cores were about 90% busy, so each burst of other work builds a queue. Windows of 4 s, from
several builds and with the host's load changing, so only large differences count:

| Change | p99 at 100,000/s, ms | Decision |
| --- | --- | --- |
| Nice 0 | 9 to 229; lost queries in 4 of 6 windows | |
| **Nice -5** | 1 to 141; lost queries in 3 of 11 | Kept |
| Nice -10 | 3 to 52; none lost in 11 | Not kept; see below |
| Generational Shenandoah | No clear change; the collector used 0.10 cores, not 0.19 | Not kept |
| One concurrent collector thread | No gain | Not kept |
| Soft heap limit of 896 MiB, not 512 | 3 to 27; 0.10 cores | Not kept: RSS 1.9 GB, not 1.2 |
| Also compaction as `SCHED_IDLE`, not nice 19 | 3 to 46 | Not kept |

Under a flood that saturated the node, p90 of an edit was 122 and 89 ms at nice 0, 103 and 83 ms at -5, and 165 and
162 ms at -10; it was 92 ms without the flood, on a cluster with one core.

That test missed a cost. In a headline run on 14 saturated cores, the replication thread waited for a core 3 s in 10.
The builder's p99 for confirming a batch was 92 ms, against 42 ms with the DNS threads at nice 0, and the headline p99 187
against 145 ms (one run each). So the replication thread now has nice -5 too, which its frame workers and RocksDB's flush thread
inherit. With that, five windows had a p99 of 7, 11, 33, 66 and 89 ms, and the last lost 0.6%: within the spread above. The store held
only the giant in those runs.

We had not suspected `TrimNativeHeapInterval=2000`. During a sweep each trim took 14 to 69 ms, and glibc holds an arena's lock
while it trims. At 60,000 queries/s, p99 was 0.5 to 14 ms with it and 0.7 to 2.1 ms without it (and with huge pages for
`malloc`). Edge nodes now trim every 2 minutes.
