# An origin on three sites

## Problem

Nothing knew a host's failure domain, so a host list could put a whole shard into one site, and no test lost a site.

## Placement

| Question | Chosen | Rejected, unbuilt |
| --- | --- | --- |
| Who is near | The declared site, and the [measured distance](colocation.md) without one | Only the measurement: it takes sites under 6 ms apart for one, and needs 5 s after a start |
| Controllers | The first broker of three sites, stored in the layout | Renumbering the brokers: that would rename them when a running cluster gets sites |
| Kafka's leaders | They follow the primary of shard 0, by the order of the replicas, once for each move of the primary | Electing whenever the leader is elsewhere: that would undo each move away from a slow disk or a broken link |

One machine of 32 cores with a load average of 33 to 38, sites 20 ms apart, TLS, 920 changes/s, windows of 12 s. Medians in ms:

| Leaders | Edge-log stage | Change log's publish | Visible |
| --- | --- | --- | --- |
| In the primary's site | 69, 72 | 73, 75 | 120, 126 |
| In the two others | 85 | 72 | 132 |

A second run of the last row had a load average of 75, and is left out. **Wrong guess:** that a near leader would also save the reply a round trip. Why a publish takes 3.6 round trips from there is not known.

## Site faults

`sablewire check --faults site_kill,site_pause,site_partition,site_one_way_partition --rate 200` on that machine, at load averages of 35 to 77, with 8 faults in each run.
No run had a violation, and none replaced a primary in another site. The slowest timed edit in seconds, with the checker's timeout of 2 s and its retries on the next node:

| Fault of the primary's site; of another | First run, Kafka | With the fixes below, Kafka | The same, log on the roots |
| --- | --- | --- | --- |
| Kill | -; 3.4 | | 3.2; - |
| Pause | 5.2; 2.5 | 4.2; 3.7 | 7.7; - |
| Partition | 5.3; - | 4.6; - | -; 2.6 |
| One way | 6.4; - | 3.5; 2.0 | -; 2.2 |

The 7.7 s came 6 s after the load began on new JVMs, and were not explained further. In two partitions that were traced, nothing was saved for about 2.6 s: 1.3 s to suspect the primary, 0.5 s to elect
another, and the rest until its standby streams and the writes are repeated. That stands between this and the goal of 2 s.

| Found | Fix |
| --- | --- |
| The API node of a site that was cut off held every write until the client's timeout, for the whole partition. It still reached its own broker and database node, and no peer that it could ask | It refuses clients while it reaches a minority of both. That took 1.6 to 1.8 s |
| A node that had waited for Kafka throughout a partition moved 17 leaderships when it healed | After a slow reply it probes the broker again |

## At 10,000 changes/s

On separate machines, with a client timeout of 1.5 s, the loss of the primary's site cost 36 to 60 s of latencies of several seconds, single changes took up to 55 s, and up to 66,000 were refused.
**Wrong guess:** TLS handshakes. The generator has a few HTTP/2 connections. On one machine the slowest reply took 29 s, and the API nodes received almost nothing for 10 s of it. Three causes were in Sablewire's client, which the generator uses:

| Cause | Evidence | Fix |
| --- | --- | --- |
| Vert.x reports a timeout only once it has written the stream's reset, which a full socket never does | No request to the lost node timed out. 32,768, all of its streams, failed when the site returned | A timer of the client's own. A connection that does not answer a ping is aborted |
| Each failed write of a closing connection visits all of its streams | The event loops' hottest methods during the stall | The streams end before the connection does |
| One timeout excluded a working node for 2.5 s, so all requests went to the node whose exclusion had expired | From the code | A node that has replied meanwhile stays. A failed one gets one request for each backoff |

The primary's site was cut off for 12 s on one machine, one run each. The load averages differ too much to give each fix its own gain:

| Client | Load average | Slowest reply | Refused | API nodes without requests |
| --- | --- | --- | --- | --- |
| Before | 70 | 29 s | 0 | 10 s |
| With the third fix and the ping | 33 | 31 s | 0 | 6 s |
| And the timer | 70 to 118 | Still seconds after 35 s | 61,816 | Few for 10 s |
| All | 85 to 99 | Recovered after about 14 s | 6,044 | Never |

**Open:** on those machines of 8 cores, the C2 threads of four JVMs then took about half of the new primary's machine for 30 s. Its writer and builder had never run the hot path, and the error paths deoptimize the rest.

## An API node of 2 cores

The stall of 34 s after a peer's loss did not repeat. Two API nodes with TLS were pinned to 2 cores each, at load averages of 60 to 100, and `check --faults blackhole --roles api --rate 500 --domains 300` cut one off four times, for 4 to 9 s.
The slowest edit took 3.6 s, and none got 429. Nothing was changed for it here: the run that stalled precedes [the limit on handshakes](bug-K4-reconnecting-clients.md). Separate machines were not run again.
