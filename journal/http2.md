# HTTP/2 for the API

## Problem

With HTTP/1.1, each request has its own wake-up, read, TLS record and write. At 12,000 requests/s the event loops took 59%
of an API node's CPU time, about a third of it in the kernel. At 150,000/s and 100 ms, clients would also need 15,000 connections.

## Decision

With TLS, the server offers HTTP/2 and the client uses one connection for each event loop and node. Vert.x flushes after
every message, so a connection with more than 800 flushes a second flushes once in 2 ms instead; quieter ones do not wait.
The client keeps HTTP/1.1 for zone files, and closes a connection that was silent for a whole attempt, since a timeout ends only
a stream. Cleartext HTTP/2 stays off: it would also turn on the upgrade from HTTP/1.1, which some clients request unasked.

## Measurements

12,000 requests/s with TLS, two API nodes, forwarding, single runs. The two changes were measured only together.

| us per request | HTTP/1.1 | HTTP/2 with coalesced flushes |
| --- | --- | --- |
| API event loops | 102, 132, 162 | 52, 88, 92 |
| Client | 82, 92, 106 | 53, 63, 73 |

The load average varied from 70 to 105 between runs.
