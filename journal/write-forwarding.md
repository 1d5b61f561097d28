# Forwarding writes to a partition's owner

## Problem

Clients spread requests over all API nodes, so A nodes and S shards have A x S queues, each with a fraction of the traffic,
and all nodes compete for the row lock of each popular zone. With two nodes at 12,000/s, a zone was deferred 12,000 times
in 120,000 writes, and each deferral can cost a transaction of its own.

## Options

| Question | Chosen | Rejected, unbuilt |
| --- | --- | --- |
| Who owns a partition | A function of `--api-peers` and the partition map | Leases in the database: ownership need not be exact, and a lease does not show that the sender can reach the owner |
| What is sent | The parsed request, in binary | The HTTP request: the owner of the hottest zone would also parse all of its traffic. A redirect: clients do not batch |
| Transport | A WebSocket on the admin port, one message for 3 ms | gRPC: another port in every deployment |
| When | After 2 s above 1,000 writes/s on the sender | Always: a round trip more at low load, and a one-second burst would run cold code |
| Failure detection | Nothing saved for 1 s on that shard | Heartbeats: they miss an owner that is cut off from the database or Kafka. A timeout for each write: under overload every write would run twice |

A forwarded write gets a request id, so the sender repeats it without waiting for the owner's fate. If the repeat is
refused, the first copy may still succeed, so the reply is 503 and not that refusal.

The first version authenticated with the cluster token. Relays hold that token, so a compromised relay could have changed
any zone. The token now comes from the database.

## Measurements

Two API nodes, one shard, TLS, 12,000/s, single runs at a load average of 85 to 105; both with commit intervals.

| | Deferred zones | Changes per transaction |
| --- | --- | --- |
| Without forwarding | 12,027 | 39 |
| With it, from the start (`--forward-rate 0`) | 0 | 58 |

Two nodes on one shard are the least favourable case: the count of queues stays two. With eight of each it falls from 64
to 8. On separate machines, eight shards then had 52 to 73 changes in a transaction at 50,000/s, where the released
version had 2 to 5 on four shards at 15,600/s; that includes the commit intervals.

`sablewire check` with three API nodes and `--forward-rate 0` found no violation in two runs, with five pauses and a kill of
API nodes and a pause of the primary. The first had a p99 of 7 s outside the faults' windows, at a load average of 100.
Cold nodes are the likely cause: without faults, warm nodes that forwarded had 0.8 s, and restarted ones that did not had 3.4 s. In the second, senders left a paused owner after about 2 s. They also left an owner that
had no fault at least once, which costs a repeat and half a second of local execution.

## The outbox

The first API node to start held the lease of every shard. The owner of a shard's first partition now takes it. Skipping
the store reads for acknowledged events was estimated at 1% of a change's CPU time, and not built. At 920/s the passes cost an
API node 0.5% of a core, so the polling remains.
