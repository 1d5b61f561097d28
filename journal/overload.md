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

## Limits

RFC 2136 updates and the Cloudflare adapter do not drop abandoned writes, and RFC 2136 has no
event-loop shedding. A load too high even to accept and refuse is not handled.
