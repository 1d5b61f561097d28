# Overload

## Problem

The history checker found a collapse. Clients that time out after 2 s and retry kept an API node
busy with writes that nobody awaited. No `429` came, because admission bounded memory, not delay.

## Experiment

A `--small` cluster pinned to two cores of a busy machine (load average 60 to 150), one run each.
A throwaway open-loop client with a 2 s timeout and one retry sent 600 requests/s of 40 RRsets, and
10 single edits/s from a second account. Then the heavy load fell to 200 single edits/s. The counts
are attempts in the second half of each phase.

| Version | Heavy account | Light account | After the overload |
| --- | --- | --- | --- |
| Memory bound only | 15,018 timeouts, none saved in time | 252 timeouts | Only timeouts |
| Delay limit in the writer, and dropping of abandoned writes | 12,114 timeouts, none saved in time | 202 timeouts | Only timeouts |
| The same, and shedding by event-loop lag | 4,747 saved (p50 0.32 s), 2,603 refused, no timeout | 122 saved (p50 0.26 s), none refused | All saved, p50 0.04 s |

The overload lasted 30 s in the first two runs and 24 s in the last; a 24 s run of the second version
also had only timeouts.

## The wrong guess

We assumed that the writes waited in the writer's queue. In this experiment the writer never saw a
delay: the queue was in front of the event loops, with 13,737 open file descriptors, and each dead
request was parsed and committed promptly once its turn came. Only the last step changed the result.

The writer's delay limit stays for the case in which the database is the bottleneck. It has been
tested only against a simulated server (`OverloadTest`), as has its silence during a burst and a
failover.

## Builders that fall behind

Admission ended at the change log, so the backlog in front of the builders had no bound.

The report that led here was a false alarm: a p99 of 30 s with 10,000 writes/s offered by the
checker. Repeated on four cores, the checker recorded 21,910 timeouts and a p99 of 32 s, while the API
node averaged 163 ms to a reply and 516 ms to visibility. The queue was inside the checker.

The real fault needs builders that are slower than the API. In a `--small` cluster on a busy machine,
the builder shared one core with five busy loops. For 40 s, 32 connections of one account sent edits
of 40 names to 600 zones and obeyed `Retry-After`; another account made 3 edits a second. Times are
from sending until `in_sync`, for the second account, which was never refused. One run each.

| Version | Zones built before the load | Heavy requests saved / refused | p50 | p99 |
| --- | --- | --- | --- | --- |
| No limit | No | 37,370 / 0 | 83 s | 106 s |
| Limit of 8 times the best second, lifted 3 s after the last slow sample | No | 11,546 / 889 | 7.0 s | 16 s |
| Lifted after 10 s | No | 7,363 / 1,056 | 8.7 s | 32 s |
| The same | Yes | 7,688 / 1,056 | 7.3 s | 18 s |
| The sum of the last 8 s, once the lag has lasted 4 s | Yes | 5,201 / 1,088 | 5.2 s | 14 s; 3 s in the last 10 s |

A refusal took 3 ms at the median. The longer memory showed no gain by itself: in that run the first
seconds decided the p99. The best second was a poor estimate, because an overloaded builder applies
hundreds of domains at once and then nothing for seconds.

| Signal | Why not |
| --- | --- |
| The consumer group's lag | One slow domain holds back its partition's offset, and offsets name no account |
| Delay alone | A failover would refuse writes that the builders then clear in a second |
| Waiting for every write | One store read for each write. `BacklogLimiter` uses the 20 samples a second that were already taken |

## A sudden load

The limit began with the first sample that took 1.5 s, and by then a load of ten times the builders' capacity had
queued 15 s of work. Now a sample of 0.4 s starts it. That early, the counts by second say little, so the capacity is also
estimated as BBR does: the events applied while the sample waited, divided by its delay. Such a limit lapses after 1.5 s.
With the usual 10 s, a busy cluster would always have one, and would refuse writes in a failover.

A `--small` cluster on two cores, with data in memory. One account sent 600 requests/s of 40 names, open loop, and another
was timed until `in_sync`. One run each.

| Builder | Worst delay before | After |
| --- | --- | --- |
| Stopped for 90% of the time, in periods of 0.12 s | 12.1 s | 7.9 s |
| At autogroup nice 10 | 6.6 s | 5.8 s |

## RFC 2136 over UDP

The queue is the socket's buffer. It is bounded, but holds many seconds of updates, so once it is full every update
is executed after its client has left. HTTP's signal does not exist here: the reading thread never lags. The signal is the
time since a read last returned less than a full batch, and the choice of whom to refuse is HTTP's (`SheddingPolicy`).
The account is unknown before parsing, so the source address stands for it. Refused datagrams are dropped, because
clients discard an unsigned reply to a signed request.

The same cluster. For 20 s, one address sent 5,000 updates/s of 8 names, and another 10 a second. An update counts if its
reply came within 2 s. One run each, with the earlier UDP server on Netty.

| Version | Heavy address, of 100,000 | Light address, of 200 |
| --- | --- | --- |
| Before | 2,769; 32,878 with the setup were committed | 3 |
| Shedding | 16,810, p50 0.2 s | 200, p50 0.2 s |

On the UDP server with one shared socket, 16,293 and 197 updates succeeded, and the writer refused 8,999 more.

TCP needs none: each of at most 1,024 connections has one request in progress.

## TLS handshakes

On separate machines, a one-core API node served almost nothing for 6.5 minutes. About 3,500 clients timed out and
reconnected, and it made their handshakes in arrival order, after they had left. No request reached any limit above.

CPU time of one handshake with a P-256 key, in the first three 5 s periods of a new JVM on one core of a very busy machine:
106, 32 and 19 ms with the JDK, and 10, 5.3 and 3.1 ms with BoringSSL, which the listeners now use.

A throwaway client then made each of N threads retry until it had one reply, with timeouts of 1 s and a backoff of 2 s,
against a new node. One run each.

| Node's CPU | Clients | JDK | BoringSSL | BoringSSL and `HandshakeShedder` |
| --- | --- | --- | --- | --- |
| One core | 800 | 6 served in 30 s | | |
| One core | 2,000 | | All in 5 s | All in 10 s, after 185 failed attempts |
| One core beside five busy loops | 800 | | 11 in 30 s | 350 in 30 s, and rising |
| The same | 2,000 | | 0 in 40 s | 30 in 40 s |

The shedder uses the event loop's lag. A bound on handshakes in progress was not built: idle connections would fill it, and
it would refuse a burst that a fast node handles. A small accept backlog would not help, because the acceptor thread empties it
into the event loop's queue. The last row is not solved: Vert.x creates the TLS engine before any hook runs, so a refusal is not cheap.

## Limits

The backlog limit starts with the first late sample that is applied. Until then a slow builder looks
like a stopped one, and writes must be accepted while builders are stopped. A builder that applies nothing
in the first seconds of a sudden load can therefore still exceed 10 s once.

Zone creations, imports and rebuilds are outside that limit, and all requests with the operator token
count as one account. A load too high even to accept and refuse is not handled.

## One policy

The rules had spread over seven classes in three packages, each with its own caller, and `PropagationSampler` owned the
backlog limit. They now sit behind `OverloadPolicy`, which callers ask and report to; the detectors are private to its
package, and one counter names the bottleneck. No threshold changed. A single detector for all stages was not attempted:
each queue is invisible from the next, and the trials above needed a different signal for each.
