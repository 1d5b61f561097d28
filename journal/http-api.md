# HTTP layer and authentication

**Problem.** The write route must carry 50,000 requests/s across the API nodes, and no read may cost
more on a giant zone than on a small one.

All figures are single runs on a shared 32-core machine with a load average near 70 from unrelated
work. The cluster had one node of each role and no standby. They show proportions, not capacity.

## Write route

A request stays on its event loop until it is queued: token check from a cache, JSON tree, RDATA
parsing, `ZoneWriter.submit`. The zone's name and account are checked inside the write transaction, so
the route reads nothing. A cache of zones was the alternative; with a million zones its misses would
have been database reads on the critical path. Bodies above 16 KiB are parsed on a virtual thread.

`wrk -t4 -c1000`, one A RRset per request, 5,000 zones, an account token:

| Run | Requests/s | Event loops, µs/request | Writer threads | Kafka producer |
| --- | --- | --- | --- | --- |
| First 15 s after start | 11,400 | 66 | 41 | 14 |
| Next 10 s | 22,100 | 54 | 30 | 10 |
| 10 s with the profiler | 14,700 | 63 | 33 | 10 |

In the profile of the event loops, system calls take 43% (one read and one write for each request,
including loopback delivery), parsing and submitting 14%, routing and authentication 8%, and JSON
output 3%. At 54 µs, 50,000 requests/s need 2.7 cores, and a node has up to 8 event loops.

Not built: a streaming JSON parser, which could gain at most part of the 14%; and HTTP/2, which could
share system calls between the replies of one group commit. Neither was measured.

## Credentials

Tokens have 256 random bits, so SHA-256 is enough and a slow password hash would only cost time. The
cache reloads an entry in the background after 1 s and drops it after 5 s: a busy token never waits
for the database, and revocation takes at most 5 s. The price is that account tokens stop working
when shard 0 is down for longer. Serving stale entries during an outage was rejected because it would
leave revocation unbounded.

## Reads

The first RRset listing had its own SQL with window functions. It was dropped before it ran, when
large imports became packed segments: listing now uses the builders' snapshot reader, which knows both
layouts. A `type` filter scans at most 20,000 RRsets and returns a cursor; an index on the type would
have taxed every write.

Median of 40 requests, in ms:

| Request | About 10 RRsets | 5,000,000 RRsets |
| --- | --- | --- |
| Zone | 10.6 | 6.7 |
| 50 RRsets | 4.4 | 4.9 |
| RRsets of one name | 4.1 | 3.2 |
| RRsets of an absent type, one page | 5.5 | 12.3 |
| Change status | 5.7 | 6.5 |
| Explain a setting; a wildcard | 8.8; 8.0 | 9.3; 11.5 |

## Change status

The first design waited until every node had the root's current log position. Under load that
position always moves, so one lagging site would have made yesterday's change `pending`. The store now
reports the position of the domain's last batch, and the API remembers the first position at which it
saw a change, so polls on a busy domain converge too.

## Mistakes

- The first API node did not start: Vert.x refuses one `Deployable` for several instances. The code
  had been committed before any cluster could run it.
- The node's limit for buffered bodies equalled the limit for one body (32 MiB) on a small heap, so a
  maximal request got 429 whenever another large one was in progress. A system test caught it. A body
  is now at most 16 MiB, the node holds at least four, and one account at most half of them.
