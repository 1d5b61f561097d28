# Partitions and TLS on one machine

## Problem

On 16 machines a partition of the database primary for 15 s stopped writes for 27 s, although its successor was ready after 3 s.
No local test had shown it: they used no TLS, and a killed or paused process is not a silent network.

## Closing a TLS connection

`Connection.abort` closes the JDK's TLS socket. That waits for the lock of a blocked writer, and then reads until the socket timeout:
5,006 ms for one connection, against 0 without TLS. The driver does the same after each read timeout, which doubled every timeout.

| Option | Verdict |
| --- | --- |
| Abort each connection on its own thread | Publishes the new primary in time, but a blocked writer never fails, and timeouts stay doubled |
| Set a short socket timeout before the abort | The same for the writer |
| Close the TCP socket below TLS, through the driver's `socketFactory` | Chosen. It also ends logins in progress |

A cut-off primary also left its connections in TCP's retransmission backoff after the network had healed. Dropping them after any
failed probe would fail long statements on a merely slow server. A connect timeout tells the two apart, because a slow server's kernel still accepts.

With both changes, an isolated primary stopped writes for 3.1 s, in one run with the [method](slow-brokers.md#method) of the broker faults.

The other close paths were read. gRPC, Vert.x and Kafka use TLS engines on non-blocking sockets, whose close does not wait for the peer.
Topic setup closed its Kafka client with an unlimited wait, and now does not wait. A Kafka producer's close can still wait for one request
timeout while it asks for a producer id, which happens only at shutdown.

## Dropping packets

| Option | Verdict |
| --- | --- |
| A proxy for each pair of nodes | Kafka, etcd and Patroni advertise their addresses, and a proxy's kernel still accepts and acknowledges |
| A firewall on loopback | All clients have the same source address. Matching by user or cgroup needs root |
| A network namespace for each node, behind a router | Chosen. A user namespace suffices, and routing rules need only `iproute2` |

The hosts have addresses in 127.1.0.0/16, so no packet could leave the machine. The first version dropped all traffic between hosts, because Linux
gives such addresses host scope. It has no ARP, whose retries would outlast a cut.

## A half-connected API node

An API node that clients reach, but that is cut off from a primary or from Kafka, held each write for its timeout of 15 or 20 s.
A shorter timeout would also fail the writes that wait for an ordinary failover. So the node asks its peers, and turns clients away only if one has
every path. It closes their connections instead of failing each write, which adds no work to a request. With clients that
time out after 30 s, the longest write took 2.6 s when a node was cut off from the databases, 2.4 s from only the primary, and 2.0 s from Kafka, once each.

The first version missed the node that is cut off from everything, its peers included, and stalled for the whole fault. A node that
reaches no broker and no primary now leaves without asking, which took 2.1 s. RFC 2136 clients are not turned away.

## Left for later

Until [a later change](partial-partitions.md), a primary that only its clients had lost was not replaced: cut off from all API nodes or all builders for 8 s, it stalled changes for 9.3 and 9.2 s.

The restart of a whole role is JVM start-up, and was [shortened later](recovery.md#a-whole-roles-restart). At a load average of 80 to 110, from the restart until changes flowed:
API nodes 26 s, of which 8 s are the warm-up; brokers 19 s; builders 16 s; roots 26 s. Without the warm-up a loaded API node is no sooner
useful ([recovery](recovery.md#an-api-nodes-return)).
