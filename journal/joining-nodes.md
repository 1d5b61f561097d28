# Joining nodes and lagging parents

## Problem

When 30 of 300 nodes were killed, lost their disks and rejoined, the slowest node's p99 was 1,030 ms, and 406 ms
without the first 7 s. Uploads were the guess. That run's samples were not kept, so I reproduced its parts instead; the
attribution of those two figures remains an inference.

## Method

Six cores cannot hold an origin and idle relays. So I recorded the edge log of `bench headline --zones 500k --records 4M`
with a canary, and a root replayed it at the recorded times. Relays had TLS, their own cores and data in tmpfs. A figure
is the time from the root's answer to the relay's. The kernel had no netem, so a program between TUN devices added delay and
rate limits; TCP used BBR. The host was noisy, and each figure is one run unless several are given. The harness is not shipped.

## Causes, and what each change gained

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| A relay's first TLS handshakes ran interpreted, on its only event loop | BoringSSL | 102 ms on a 2-core source; 237 ms added on an orphan's new 1-core parent | 35 ms; 66 ms, together with the open probe connections below |
| Serial collector on 2 cores | Shenandoah | Pauses of 10-36 ms every few seconds, and 80-130 ms at start | At most 12 ms, for 6% of the relay's CPU time; p99 unchanged |
| The upload limiter saved a second of permits | A ramp of 5 s without a burst | Slowest change on a 1-core source of five downloads: 329, 343 ms | 61, 304 ms, which is within the noise |
| Frames shared that event loop with handshakes and uploads | Separate loops for clients and the server | 61, 304 ms | 47 ms or less in three runs |
| An orphan connected twice: to probe, then to subscribe | Probe connections stay open | Two siblings that lose their region's only gateway, 250 ms from the root: 3.2 and 4.1 s | 2.4 and 3.1 s, with BoringSSL |
| A full root was no fallback, and the loser of its slot avoided the winner | Ancestors as a last fallback; a refusal is not a failure | 2.4 and 3.1 s | 1.7 and 2.0 s; 1.3 and 1.7 s at `3d128c8` |
| A move dropped the old link after 0.5 s, during the new one's slow start | Wait until it has caught up | One stall of 480 ms in a sweep | Not measured again |
| A joining node answered after one moment without lag, or after 5 s with lag | 2 s without lag, or 30 s | No late answer was traced to it | A precaution. It delays the first answer: 1 to 6 s after the checkpoint, and 10 s for a restart on one core |

Orphans explain delays of seconds directly after a kill, and uploads those of 200 to 400 ms later.

## Lagging parents

The limit of 2 s was missed in all three modes of lag, with the open probe connections already in place. The round trip to the root was 80 ms; times are until the child subscribed elsewhere.

| The parent | Before | At `3d128c8` |
| --- | --- | --- |
| Runs for 30 ms of every 500 | 2.1 s | 1.2 s |
| Receives at 200 kbit/s | 2.2 s | 0.8 s |
| Sends at 200 kbit/s | 2.6 s | 0.8 s |
| Is frozen | its timeout of 1.2 s | 0.6 s |

Only a received message updated a node's lag, so a node that received nothing was not lagging, and losing the parent
restarted the clock. And a child relied on its parent's flag, which a parent with a slow uplink cannot send. Silence now counts
as lag, and a child tries another parent when messages are 0.5 s late. These went in together.

A child cannot tell its own slow link from its parent's, so it tries once a minute. It does not move for a backlog that
the send window keeps at the parent: a slow site would change parents throughout a sweep, and get its priority batches again each time.

## On separate machines

[capacity-of-first-release.md](capacity-of-first-release.md) has the figures, from commit `297285a`: before the ramp and the separate loops, which that run prompted.

- All slow samples of the join were in its seconds 10 to 13, on the checkpoint sources and their children. The sources were at
  93 to 99% CPU then, and at 55 to 80% in the rest of the upload, which delayed nothing. The root retransmitted nothing.
- Nine of 15 nodes chose the same one of three sources. Their probes were probably too noisy for a margin of 8 ms; it is now 20 ms (not measured).
- The slow samples of the rewrite were on a machine whose five relays had saturated its eight cores.
- **The join missed the rewrite.** `bench` needed 74 s instead of 39 to reach its warm-up, and the run could not be extended.
- With the default 1,024 connections and TLS, the warm-up bursts of a cold 2-core generator timed out, and that run
  took 150 s longer and is not published. The others used 256.
- The canary's poller reported a few decreasing values. Its queries overlap, and several threads now answer one socket, so
  replies can be reordered. A local poller that compared each reply with the values known *when its query was sent* found 9
  such reorderings and no regression in 294,000 replies. The events on the machines could not be checked that way.

## The canary's decreases

A root and three relays with four DNS threads each ran for 150 s beside repeated imports of 100,000 names, on a busy machine.
Relays were killed nine times and emptied in five of those, which made them install a checkpoint. A counter was edited
7,800 times. Each node had two readers.

| Reader | Replies | Below an earlier reply | Below the highest value known when the query was sent | Denials |
| --- | --- | --- | --- | --- |
| One query at a time | 307,516 | 0 | 0 | 0 |
| Eight overlapping queries | 2,109,629 | 884 | 0 | 0 |

The root, which was never restarted, had as many such decreases as each relay. So they are replies that overtake each other,
and have nothing to do with joins. The samples from the separate machines were not kept, so for those this is an inference.

## What a 2-core relay spends

In a rewrite of 125,000 keys/s with the burst it used 0.6 cores, and p99 was 8 ms behind the root: applying 38%, the canary's
queries 17%, flushes and compaction 16%, the JIT compiler 15%, gRPC, TLS and reports 13%. On separate machines, six such relays
added 8 ms to the root's p99. So a settled relay's work does not explain 231 ms at 300 nodes. The pauses and handshakes above
may: among 300 nodes, some node has one during most changes. That was not run.

## What did not help

- A low priority for the compiler threads, which took 40% of a source's CPU time when uploads began: 187 and 262 ms.
- Shenandoah on one core, which the runs at `3d128c8` used: such relays often lagged by 1 to 3 s when the load began, against 0.1 s. They keep the serial collector.
- With BBR, a relay 250 ms from its parent once stalled for a round trip, 10 s after the load began. That fits BBR's probe of the round trip.

## Collisions on a source

Random choices collide, and the nodes then share one upload rate (whole-target.md).

| Option | Verdict |
| --- | --- |
| A source refuses every second download | Needs a timeout, or nodes starve when sources are few |
| Probes report the upload count | Nodes that start together all see 0 |
| **Both: the request carries the probed count, and is refused if the count has grown** | Chosen. Each refusal means that another node was admitted |

The search also stopped at two near nodes. For a checkpoint it now counts only idle leaves toward that.

Six emptied relays joined ten serving nodes on one machine, with 8.7 MB at 1 MiB/s. The versions alternated:

| | Distinct sources | Slowest download | Refusals |
| --- | --- | --- | --- |
| Random | 4; 5 | 19.2; 19.1 s | |
| By upload count | 6; 6 | 10.9; 10.9 s | 1; 0 |

A root, and a node that resumes a download, are never refused.

Of 30 relays that joined 300 on separate machines, 25 had a source of their own and answered after 300 to 333 s. The other five, of one region, shared one source and had not
finished after 13 minutes. The choice is limited to near nodes before it compares uploads, so we infer that their probes had found only that one nearby.
Comparing uploads first was tried in the unit test and dropped: it then prefers a distant root, whose CPU time all sites depend on. Two nodes of that region downloaded across 60 and 70 ms at the full rate, so a wider margin may serve.
