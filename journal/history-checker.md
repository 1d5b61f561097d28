# History checker and fault runs

The promises had only been tested by the authors of the code, against their own model. The checker
was written by a model that wrote none of the product. It read the product's source for the byte
format of values, which the docs do not spell out, and shares no code with it.

## Design

The hard part is a write with an unknown outcome: it may have taken any later version, or none.

| Option | Result |
| --- | --- |
| Fence each write with `If-Match` | Not built: it serializes writers, and creation cannot be fenced |
| Search all assignments of unknown writes to unnamed versions | Not built: one run had 312,339 unknown attempts and 67,826 unnamed versions |
| Take the assignment from the `changes` table, and check every read against it | Chosen. Any order that explains all reads is a proof, whoever suggested it |

An edit deletes an absent RRset with a unique name, which identifies its row. Two other writes with
the same kind, zone and setting names are never in doubt at the same time.

## Planted bugs

`PlantedBugTest` has 16 proxy bugs and one unannounced builder restart. All are caught now. At
first, a sweep reported as `in_sync` was missed, because the readers had stopped before the import
ended. Readers now outlive the writers, and every sampled name is read after each claim.

Three real bugs were patched into temporary copies of the jars:

| Patch | Violations |
| --- | --- |
| An edge node skips its start-up barrier; run with an old disk | MONOTONIC 7,007, IN_SYNC 1,232, NO_EARLY_DENIAL 964 |
| Wildcard, NS and DNAME edits do not recompile the metadata | EXACT 288 |
| Change status waits for one root only | IN_SYNC 40 |

## Runs on one machine

A is a shared 32-core machine with a load average above 100. B is an 8-core VM, which the default
cluster and the checker nearly saturate. "Before" and "after" refer to the overload fix below.

| Seed | Machine and flags | Faults | Saved writes | Result |
| --- | --- | --- | --- | --- |
| 1 | A | 15 | 184,847 | No violation |
| 11, 12, 14 | B, first client | 21 or more | | Stopped without a result: see the client's errors below |
| 16 | B, first client, database and coordinator | 11 | 129,684 | ISOLATION: p99 10.05 s; the first 30 s after a cold start were saturated |
| 13 | 2 cores of B, first client, no faults, 100 writes/s | 0 | 1,381 | RECOVERY: 4,428 requests never completed |
| 15 | B, first client, no faults, 10,000 writes/s offered | 0 | 13,730 | ISOLATION: p99 101 s. No failover |
| 11 | B, before; API, builder and edge | 15 | 273,782 | No violation |
| 16 | B, before; database, coordinator and log | 18 | 235,565 | No violation |
| 12 | B, before; 3 roots, 3 relays, 2 shards | 11 | 233,492 | No violation |
| 13 | 2 cores of B, before, no faults, 100 writes/s | 0 | 15,054 | ISOLATION: p99 72 s. No failover |
| 17 | 2 cores of B, before, no faults, 20 writes/s | 0 | 5,314 | ISOLATION: p99 37 s. No failover |
| 12 | B, after; 3 roots, 3 relays, 2 shards | 14 | 234,491 | No violation |
| 16 | B, after; database and coordinator | 11 | 183,754 | No violation |
| 18, 19 | B, after; rolling restarts, all API or edge nodes killed, edge-log retention | 5 | 153,687 | No violation |
| 15 | B, after, no faults, 10,000 writes/s offered | 0 | 149,573 | ISOLATION: p99 30 s. No failover |
| 13 | 2 cores of B, after, no faults, 100 writes/s | 0 | 11,305 | ISOLATION: p99 59 s, and the false EXACT below. No failover |
| 17 | 2 cores of B, after, no faults, 20 writes/s | 0 | 4,448 | ISOLATION: p99 76 s. No failover |
| 13 | The same as 13, with the checker on two other cores | 0 | 8,075 | ISOLATION: p99 23 s. No failover |
| 1 | 2 cores of B, after, the flags of `PromisesTest` | 1 | 4,273 | RECOVERY: 55 requests never completed. The false EXACT again |
| 1 | The same with `--small` | 2 | 10,505 | No violation |
| 13 | 2 cores of B, after, `--small`, no faults, 100 writes/s | 0 | 11,393 | No violation; p99 7.9 s |
| 41 to 44 | B, commit 997d4b0; API and builder, edge with 2 relays, log, database | 30 | 427,596 | No violation |

`PromisesTest` then failed on two such cores (see [two cores](two-cores.md)). In each failure after
the overload fix the CPUs were saturated from a cold start, and retries after the 2 s client timeout kept them
so: about half of the timed-out attempts were committed anyway. The fix raised the acknowledged
writes elevenfold on 8 cores, and did not help on 2. The ISOLATION figures above include the checker's own
queues: see [the checker measured itself](#the-checker-measured-itself).

Visible p99 in the window of one fault, on B at 300 writes/s, mostly one sample of each:

| Role | Kill | Pause | Empty disk | Old disk | Rolling restart | All killed |
| --- | --- | --- | --- | --- | --- | --- |
| API | 1.3 s | 2.5 s | | | 7.1 s, from a cold start | 15 s |
| Builder | 6.4 s, from a cold start | 0.5 to 2.7 s | | | 0.5 s | 21 to 34 s |
| Edge | 0.7 s | 2.6 s | 0.9 to 1.9 s | 0.7 s | 0.8 s | 24 to 62 s |
| Broker | 1.6 s | 1.6 to 4.5 s | 1.5 s | 3.8 s | 0.6 s | 14 s |
| Database primary | 3.5 to 3.8 s | 3.6 s | 3.4 s; 17 to 24 s from a cold start with 2 shards | | 0.6 to 2.1 s | 10 to 18 s |

On B, a cold start under load often delayed edits by 15 to 30 s without any fault.
Nothing was measured at 10,000 changes/s: the checker and the cluster cannot reach that on B.

## Runs on separate machines

15 VMs of 2 or 4 cores: 3 databases with etcd, 3 brokers, 2 API nodes, 2 builders, 3 roots and 2
relays, without TLS; the checker on another. The load was 200 mixed writes/s, a burst of 500 every
10 s and continual rewrites of 30,000 names. Faults overlapped. VM speeds vary by up to a factor of 2.

| Seed | Commit | Faults | Saved writes | Reads | Result |
| --- | --- | --- | --- | --- | --- |
| 21 | 8a77b2d | 71, about half during the outage | 88,126 | 709,715 | RECOVERY: 6,311 requests timed out in the clock outage below. No other violation |
| 31 | 516eb1d | 203 | 187,108 | 1,191,291 | No violation. Visible p99 10.9 s and maximum 15.6 s over the whole run |

The second run had kills, pauses, partitions in one and both directions, slow and full disks, clock
steps of 30 s and 1 h, empty and old disks, and power loss of single nodes. It ended with a clock
step on all databases and these power losses:

| Power loss | Longest time to visible |
| --- | --- |
| All brokers | 11.4 s |
| All databases and etcd | 10.1 s |
| All roots | 12.4 s |
| Everything | 13.5 s |

A database or broker lost its disk only while the other two had no fault. The times include those
of nodes that were cut off but still answered the checker. ISOLATION was not evaluated in these runs,
because they were one fault window.

## What the runs found

| Finding | Cause | Fix |
| --- | --- | --- |
| A deployment without TLS never started | etcd had no secret file, so its node directory was not generated | 81c4e4a |
| No writes for 7 minutes, until a node was restarted by hand | The primary's clock stepped forward 1 h and back. Patroni schedules by wall clock, so its loop slept while PostgreSQL stayed primary on an old timeline. That blocked the next promotion | 6b4929d |
| Overload did not end while clients retried | The API executed writes whose client had gone: 55,221 of 106,040 timed-out attempts were committed, and 13,730 acknowledged | 9b793d7, f7a2179 |
| After a total power loss, no edge node answered DNS for 150 s | One broker could not start, because the fault script had restored its old disk without `sync`. Kafka then elects no leader for a partition that this broker led. Emptying the broker ended it without a violation | None; a documented limit |

The checker had errors of its own. Its first client retried within 200 ms on an unbounded thread
pool, and reached 31,000 threads during an outage; it now backs off to 2 s on virtual threads. One
fault did not retry its set-up request. It also raised a false EXACT violation by giving a version
to a zone creation that was sent after the version had been read; c4dc911 bounds the choice by
reads, and both histories then passed that check. No limit, rate or seed changed. The two tests
that CI runs ignore ISOLATION in runs without a planted bug, because tests assert no latency.

## The checker measured itself

Seed 15 again, with 10,000 writes/s offered to six busy cores that also ran the cluster. A separate
Python process timed 220 edits of its own on the giant's partition. One run each.

| Checker | Its p99 beside a rebuild | The separate client's p99 | Saved writes in 70 s |
| --- | --- | --- | --- |
| Timed edits share virtual threads and one HTTP client with 2,500 writers; each edit polls each node | 34.8 s | 0.90 s | 40,268 |
| They have platform threads and their own client; one poller for each node and domain | 0.99 s | 0.91 s | 53,123 |

The two changes were not measured apart. The saved writes show that such a run is no test at
10,000 changes/s: most attempts time out in the checker or are never started.

The limit stayed at 10 s, and two things became stricter. Without a fault, a node that does not
answer counts as behind; before, it was skipped. And an edit counts if it overlaps a rebuild at all:
a 4 s run on two cores had no edit that started during one, and missed `BLOCK_NEIGHBORS`.
Tests assert no latency, so `BuilderTest` asserts the order instead: a neighbor's changes are served
while the sweep is still open. No bug was planted for that test.

## After the priority lane and parallel frames

No fault made a relay lag, no import lay between 5 and 30,000 names, and a digest or an audit could
repair a wrong key before any read saw it. The relay faults, the medium domain, NO_DRIFT and NO_REPLAY
close those gaps. The default 48 domains are too few for a frame on several threads, which needs 96
batches, so most runs below use 400 to 1,000; no counter shows how often that path ran.

Real bugs, patched into temporary copies of the jars and run with the relay faults:

| Patch | Violations |
| --- | --- |
| Priority batches skip the parent guard | EXACT 6, IN_SYNC 10 |
| A relay skips its start-up barrier | MONOTONIC 166, IN_SYNC 222, NO_EARLY_DENIAL 41 |
| Change status ignores a relay that is ahead of its log | IN_SYNC 316. A first run with one fault on saturated cores missed it |
| A relay that is ahead of its log takes part in digests | **Missed** in two runs. So only the proxy's bug has shown that NO_DRIFT can fail |

| Seed | Commit | Machines | Faults | Saved writes | Priority batches | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 51, 52 | Before 2c09e3e | 6 cores of A; 2 roots, 3 relays | 4 | 49,418 | 3,226 | No violation |
| 53 | c3765dd | 9 cores of A; 2 relays, 2 shards | 4 | 116,517 | 1,023 | No violation |
| 54 | d14938a | B; 2 relays, 2 shards | 4 | 211,518 | 578 | No violation |
| 55 | d14938a | B; 2 roots, 3 relays, relay faults | 4 | 87,716 | 6,762 | No violation |
| 56 | d14938a | B; 500 writes/s, with 322 replies of 429 | 4 | 236,523 | 0 | No violation |
| 60 | c3765dd | Separate; links of 4 Mbit/s; 1,000 writes/s | 0 | 68,320 | 11 | No violation; p99 274 ms beside a rebuild |
| 61 | d14938a | Separate; links of 1.5 Mbit/s, then 10 | 103 | 229,184 | 55,221 | RECOVERY 8,802, and a false NO_REPLAY |
| 62 | 4cb380a | Separate; links of 1.5 Mbit/s for 56 s without faults, then 5 | 99 | 225,552 | 64,625 | No violation |
| 57 | 6023c04 | 14 cores of A; 2 relays; database, coordinator and edge | 11 | 90,130 | 2,911 | No violation |

A small machine yields few faults: on saturated cores, waiting for `local status` to report every node
ready took up to 3 minutes for each.

| Fault on separate machines | Seed 61 | Seed 62 |
| --- | --- | --- |
| Kill, or restart | 16 | 26 |
| Pause | 23 | 14 |
| Partition; one-way | 13; 13 | 2; 11 |
| Slow disk; full disk | 4; 3 | 3; 2 |
| Clock step of 30 s or 1 h | 7 | 10 |
| Empty disk; old disk | 3; 9 | 5; 14 |
| Power loss of one node | 12 | 8 |
| Power loss of all brokers, all roots, all databases, everything | 0 | 4 |

Seed 61 was drawn at random throughout. The last 30 faults of seed 62 followed a list, so that
a database, broker or etcd node lost its disk only while its peers were healthy. Seed 62 partitioned
no database node, and passed although the cause of seed 61's outage was not yet fixed.

| Finding | Cause | Fix |
| --- | --- | --- |
| On 1.5 Mbit/s, with an edge log of 0.7 to 1 Mbit/s, a relay left its parent every 6 s and fell minutes behind. The cap was raised to 10 Mbit/s after 6.5 minutes, so that the rest of the run had relays to check | The 1.2 s timeout counted whole messages, and each reconnection discarded the bytes in flight | 4cb380a: two relays then timed out once in 56 s, and before that 7 times in 63 s |
| A shard had no primary for 6 minutes, until `force-promotion` | A paused primary was rewinding when its successor was partitioned. The successor stepped down, which restarts PostgreSQL and drops the guard's caught-up marker. The guard then needed all three nodes | 6023c04 keeps the marker until the node restarts. After killing a standby and pausing etcd for 8 s, there was no primary in 35 s before, and one after 2 s now |
| The rewinding node never rejoined | Patroni removes the data after a failed `pg_rewind` only if the primary is reachable. Otherwise it starts the half-rewound directory | 6023c04 copies the primary again. Checked once by killing the primary during a real `pg_rewind`: all nodes returned, with every row |
| `local status` called a working broker not ready for 3 minutes | On busy cores, class loading used up the probe's 2 s | 3897add |

The false NO_REPLAY was the checker's error: it abandoned one update during the outage, and did not
allow for its being saved. The zone's 903 updates had 903 distinct request ids. In one run of
`PlantedBugTest`, two checkers reported DURABLE and NO_REPLAY because they started in the same
microsecond and so shared their domains: the API's log had 17 suffixes for 18 runs. The suffix is now random.

No fault test's limits, timing, workload or seed changed between 3560fde and this check, which added
6 writes and 4 reads a node each second to the default workload. With fewer than one core for two nodes,
05740ea triples the builders' session to 6 s, so a pause of 4 to 9 s no longer always replaces a builder there.

## One core for each node

15 VMs of one core, with TLS: three databases with etcd, three brokers, two API nodes, two builders, three roots and two
relays. With at most two nodes on a core, the failure timeouts are not tripled. The flags were
`--rate 100 --domains 300 --read-rate 50 --burst 300 --giant-names 30000`, which keep the primary's core busy. A seeded script drew
a fault every 4 to 10 s, so they overlapped. A partition left the checker connected to both sides. A database or broker
lost its disk only while its peers had no fault. A loop restarted processes that exited, as systemd would.

| Seed | Commit | Faults | Saved writes | Reads | Result |
| --- | --- | --- | --- | --- | --- |
| 71 | a7022eb | 68 | 46,816 | 311,129 | RECOVERY: no primary for 203 s. The checker never ended, so the history is truncated and got only the order checks below. They and `verify` passed |
| 72 | a7022eb | 149 | 152,895 | 746,038 | RECOVERY 5,546, and ISOLATION from the same delay: almost no write succeeded for 7 minutes after a power loss of everything. No other violation; before that power loss, the longest time to visible was 41 s |

| Finding | Cause | Fix |
| --- | --- | --- |
| No primary for 203 s, with all three nodes running | The primary's disk filled. Its successor lost power 5 s after its promotion, while the old primary was rewinding from it. The guard then needed all three nodes, and the half-rewound one needed a primary | 43b2f4b and f198acc; see [database failover](database-failover.md) |
| That outage ended only because the half-rewound node copied a standby, and was then promoted | Patroni copies whoever holds the leader lock, also during a promotion that the guard goes on to refuse. Such a copy is no independent witness | 43b2f4b copies only a running primary |
| After both API nodes had been down for 35 s, 600 to 1,100 attempts a second timed out until the clients gave up | Each retry opened a TLS connection. The API did the handshakes in order of arrival, for clients that had already left | ba9fba7 uses BoringSSL and sheds handshakes; see [overload](overload.md) |
| The checker had 30,000 threads, and did not end | The timed edits' HTTP client had an unbounded thread pool | c2a289f: 16 threads |
| A broker exited with `Unknown leader endpoints` in its Raft thread | Kafka's own fatal error, 20 s after the broker's restart | None; the restart loop recovered it |

Our first guess about the handshakes was that the checker had starved itself again, because its two cores were
saturated, and c2a289f limited the timed edits to 128 connections. That would have hidden a real bug, and e5014f4 removed the limit. A C
client that used half of its own core showed the collapse against a cold API node on one core: of 800 clients with
timeouts of 1 s and a backoff of 2 s, 6 were served in 30 s. 200 clients were all served in 10 s. With ba9fba7, so were 800 and 1,750.

### The run after those fixes

Seed 81 ran on d9ad9b1 with the same machines and flags; two edge nodes were told that they had four processors, so that they ran
several DNS threads. It had 197 random faults, 4 to 9 s apart, and 4 kills of the primary, three of them while another node was rewinding or
copying from it. By role: databases and etcd 55, roots 39, brokers 37, relays 31, builders 19, API nodes 16, and 4 power losses of whole groups.
**It failed.** Both database outages were ended by hand before the checker's limit of 3 minutes, so the history itself does not show them as violations.

| Finding | Cause | Ended by |
| --- | --- | --- |
| No write for 99 s | The script listed the primary's processes 8 s before it killed them, on a busy core, and so missed seven new backends. They waited in `COMMIT` for a lock of a dead process and kept the shared memory segment, so PostgreSQL could not start, also after a restart of the node. The launcher finds only the children of a living postmaster. The third node was half-copied, so the guard rightly refused | Killing the seven. The guard then promoted, with the half-copied node abstaining: the fix of 43b2f4b works |
| No write for 151 s | `pg_rewind` succeeded and its marker was removed just as all databases lost power. A rewound server accepts no connection until it has streamed WAL up to its minimum recovery point, so it could neither be compared nor abstain | Writing the marker by hand; a primary followed within 1 s. Our review of 43b2f4b had missed this case |
| Nothing was built from the power loss of everything until the run had to end, 177 s later | Both builders had found the group coordinator and waited to join, without a warning. The coordinator had loaded, because the outbox logged no failure to read the group's offsets. `__consumer_offsets` is not flushed, and its replicas ended at offsets 0, 19,238 and 41,827 after two power losses. Our guess is a wait that `max.poll.interval.ms`, 300 s, bounds; this was not reproduced | Not ended |

The API's TLS fix held: writes resumed after both outages and after the power loss of everything.

The checker needs the final database state, so it could not analyze this history, and `verify` timed out. A separate script checked the
readable part, 185,706 saved writes and 828,973 reads, without a model of the zones:

- No two saved writes have the same version, and a later write has a higher one. A commit that a failover lost would usually break this.
- No node's version falls, `min_sequence` holds, and no more nodes than declared are behind after each of 26,975 `in_sync` replies.
- Outside the giant, 410,904 reads equal an earlier read of the same name and version.

It found nothing, here or in seed 71. With every 500th version of seed 71 changed, all of its checks but that of `min_sequence`, which
the change does not touch, failed. `DURABLE`, `FINAL_BYTES`, `EXACT`, `ATOMIC`, `ZONE_ID` and `NO_EARLY_DENIAL` were therefore
not checked against the model on d9ad9b1. Next time, leave five minutes after the last fault.

## The check of 924328c, on one machine

Seed 91 ran for 480 s with the default workload on 10 cores of a busy host, with 18 nodes and data in memory, so without real flushes.
Every kind of fault was enabled, but recovery was slow and only 11 faults fitted: 3 pauses, 2 old disks (one of the primary), 2 kills of a whole role,
2 rolling restarts, a kill and an empty broker disk. It found no violation in 198,184 saved writes and 905,247 reads, and `verify` found
91,477 identical keys on five nodes after a restart. No builder exceeded the new poll interval.
Seed 92 ran for 150 s with a lighter load and only the kinds that seed 91 had missed. It reached `relay_kill`, `relay_parent_loss`, `failing_build` and both
`retention` faults, and also passed, with 49,691 saved writes and 177,210 reads. `relay_old_disk`, `lagging_standby` and `unreadable_event` did not run on this commit.
Neither run reached the two new paths of the database guard.

### Why no builder joined

| Experiment, with three brokers and two builders | Time until both builders own partitions |
| --- | --- |
| Kill all five, truncate `__consumer_offsets` to 0 to 99% of its length, start all; `max.poll.interval.ms=300000`; 8 trials | 21 to 33 s, including the brokers' start |
| The same without truncation, with a slower load of a 10 MB log; 3 trials | 23 to 30 s |
| Kill the builders and move the leader of that log from broker A to B, back, and to B again within 1 s; 300 s | 308 s |
| The same with 10 s, the value of 924328c | 16 and 18 s |

So the rollback was a wrong guess, as was a failed write of the group, which the brokers would have logged. We did not aim a truncation at a rebalance.
The INFO logs of the first trials showed that a restart of all brokers often makes one load, unload and load that partition within 1 s.
In Kafka 4.4.0, `CoordinatorRuntime` completes a load on whichever context the partition has by then, and compares no epoch.
The first load thus activates the second's still empty state, and `onLoaded` starts no session timer. The dead members are replayed
afterwards and never expire, so the next rebalance waits for their stored `max.poll.interval.ms`. The only trace is at INFO:
`Ignored load completion from __consumer_offsets-0 because context is in ACTIVE state`.

To force it, we padded the log to 113,000 records, excluded the coordinator's classes from JIT compilation, and used preferred leader elections.
It then occurred in 3 of 3 attempts, and never by itself in the 11 restarts. It matches seed 81: no warning, both heartbeat threads
disabled as during a join, and 41,827 records to load on one cold core. Those brokers logged only warnings, so this is not proof.

### Review of the guard

`synchronous_standby_names` is static, and a node with `unreplayed-data` runs a server. So it can acknowledge commits beyond the marker's position
until the watcher's next connection removes the marker. After a crash in that window it reports the old position for as long as it replays, where it used to
report nothing. With the primary's disk lost and the third node behind, the guard would promote that node. This comes from reading the code.
Such a node now streams under a name that does not count for commits. Reporting the end of its WAL instead could name a position that no survivor has. The killing of orphaned backends gave no finding.

## Review of the failover changes after 6b76546

All of this ran on six cores of a busy host, with data in memory and up to four clusters at once. [The list of runs](checker-runs.md)
lists the checker's runs. On 6d40d12, 24 random database and etcd faults found nothing, including seed 1250, which had failed on 6313853.
Reading the guard beside Patroni's source then gave three sequences that lose a commit, and each did so in its first staged attempt.
The fix for the second added a fourth.

| Sequence | Why the commit was lost | Commit |
| --- | --- | --- |
| Freeze the primary; its successor commits; kill the other two; resume it; start them | 9695a17 had removed the freeze timeout, because "a deposed primary cannot commit". But a running primary takes a free lock without a promotion check, and Patroni rewinds a node whose timeline is *later* than the leader's. With only the successor killed, nothing committed for the 50 s that we watched | 6d40d12 |
| Stall C's replay; demote A; B is promoted, writes WAL and is killed; A is promoted and commits; B returns; restart A | Both took timeline 3, so Patroni saw no need to rewind, and the repair of a stuck replay ignores a standby that is ahead of its primary. B then won with its higher LSN | 6d40d12 |
| Change one byte of a standby's unreplayed WAL; kill the primary | `pg_waldump` reports a damaged record like a partial one. The witness had replayed the commit, and was rewound | 6d40d12 |
| Skip a timeline id; commit; kill all three; empty the primary | The standby's control file still named the old timeline, so the guard removed the empty history file of the skipped id. PostgreSQL probes consecutive ids and so missed the new timeline's WAL | 4a3f22f |

On 4a3f22f a candidate that froze after its check also reserved a higher id than the primary elected meanwhile. Patroni cancelled
its promotion within the same second, so no loss was shown; c961d41 reads the counter before the check.
On c961d41 all these sequences kept the commit. Six primaries killed while writing 8 MB records each left 2 to 8 MB of a partial record, and
their successors committed after 2.1 to 3.7 s, so the stricter rule still promotes. A first version of that experiment killed after a fixed delay, and left no partial record.

Both new system tests fail without their fix. Run in sequence on c961d41, they stalled the shard: the damaged byte of the first had spread, because
streaming restarts at a segment's beginning. After the second had killed all nodes and emptied one, another could not replay to a consistent state,
and the guard refused every promotion. Nothing wrong was promoted. That is a damaged record and a lost disk within one checkpoint interval, and stays open;
the first test now ends with checkpoints.

**Why the checker had missed the first.** Its pause did not reach the guard's detached watcher, which then stopped PostgreSQL, so no paused
primary had ever resumed as one. Signals now reach the watcher. `stale_primary` stages the rest, and on 6d40d12 gave DURABLE 109,
NO_DRIFT 127 and RECOVERY 18,363. Seeds 1250 and 7301 ran with the old pause.

### Deferred index flushes

In Kafka 4.4.0's source, a roll, a compaction, a recovery and a clean stop all trim the indexes, which now flushes them. After any other stop,
the segment of the recovery point and all later ones are reindexed. A truncation makes its segment the last one, which is among those.

Under the checker's load (seed 7304, three brokers, segments of 1 MB), all brokers were killed four times, and both indexes of the edge log's active
segment were zeroed, randomized, cut to 13 bytes or deleted on each. A clean stop followed. Each time all earlier records, 3,562 to 5,299, were
read back unchanged, and 100 seeks by offset and by time were right. The checker and `verify` passed, with 21,352 saved writes.
No unflushed write was really dropped, and no truncation was staged.

### Other changes

| Change | Result of reading |
| --- | --- |
| Frames are stored after they are applied | No wrong answer. While only the frame cache fails to write, published frames are never evicted from memory, and its exception hides one from the replica |
| Prefetched rows of a packed zone | Right, since a name is in a segment or in rows, and the rows are read under the domain's lock |
| Hints without the driver's wait; one loop over an RRset's records | No finding |
| Copying a standby whose replay is stuck | It needs a running primary that is further, and records that position first. Commits that only these two had have one copy until it ends |
| A primary that runs without etcd | A promotion needs both standbys, and the candidate replays all that it acknowledged, so two primaries cannot both commit. Builders pass the replication barrier as before |

| Changed test | Verdict |
| --- | --- |
| `promotesAgainAfterDemotionWhileOneStandbyIsDown` | As strict. It must now pause the second standby to cause the demotion, and still needs a promotion with one node down. It covers less: that a primary steps down when only etcd is lost is no longer the product's behavior |
| `electsNewerTimelineOverFormerPrimaryWithHigherLsn` | Stricter: the same assertion, with an unreachable history file added |
| `copiesPrimaryAgainAfterUnfinishedRewind` | Stricter: what it awaited must now hold as soon as the node is ready |
| Fault commands in their own session | As strict: no fault, timeout or check changed. A node restarts sooner on saturated cores |
| `PlantedBugTest` with a sweep rate of 3,000 | The same assertions. It shows that a false `in_sync` is caught during a sweep of 10 s, and no longer of 3 s; the control run has no sweep that the rate affects |

### The repair of a stuck start

f1c5dfa copies the primary when a server that accepts no connection sleeps in one WAL segment for 10 s. By reading, it cannot lose a commit
unnoticed, because the copy records the primary's position first. It can copy needlessly: on a link that delivers less than a segment in 10 s, or when a server
that never accepted a connection restarts and replays earlier segments again, since the highest segment seen is kept. It did not fire in seeds 7308 and 7309.

## Review of the changes after 186026d

All on four cores with data in memory. The random runs found nothing; staging found three faults in the failover. "Behind" is a standby whose
startup process was suspended and whose WAL receiver was ended.

| Staged | Result |
| --- | --- |
| One standby has a commit in zeroed, unreplayed WAL, the other is behind; the primary is killed and returns 22 s later | **No primary, and the commit on no disk.** The candidate was rightly refused, but the old primary followed it. Streaming starts at a segment's beginning, so it overwrote its intact WAL, and its promotion ended in `PANIC: invalid record length`. The existing test did not check the old primary's WAL bytes. Fixed in 45f7bd0, and staged again with zeroed and with altered bytes |
| The primary's last commit is zeroed and one backend is killed; the standby that has it is frozen, the other is behind | **Commit lost** with a draft that let a former primary restore its mark locally. The crashed primary was the witness. 3ace67f compares with the last polled position, and passed |
| The primary is killed after an unreplicated `COPY` of 30,000 rows, whose first record is damaged | **13,616 rows on that node alone**, and it counted as caught up. Its recovery ended at the fork, so Patroni saw no need to rewind, and the new primary reused the transaction id. Fixed in 5cadf9d, and staged again |
| The first sequence with zeroed or altered bytes, and a restart of that standby's PostgreSQL | No promotion until the old primary returned; nothing lost |
| SIGKILL of one backend under load: on the primary, one standby, both, all three, or the primary while a standby is down | Nothing lost; commits resumed within 8 s. The draft also turned `restart_after_crash` off without Patroni, where the only server then stayed down |
| Twelve primaries killed within a record of 8 MB | Each replaced in 2.4 to 4.0 s, without an operator |
| `log-1` suspended for the first 30 s of a new cluster | The cluster started, with `log-1` as leader. `local up` starts the API after the brokers, so the retry of topic creation did not run |

On 1f0090c, 16 staged cases passed, including the first three rows. Only in the third was a node copied for pages ahead of its WAL.

The limit on the DNS threads' CPU time was per thread, so threads that shared a core never reached it. One edge node under a `dnsperf` flood, one run each:

| Cores | UDP threads | Edit until `in_sync`, p50 | Import of 100,000 records |
| --- | --- | --- | --- |
| 1, without `CAP_SYS_NICE` | 1 | 0.07 s | 8 s |
| 1 | 1 | 0.37 s | 16 s |
| 1 | 2 | 0.58 s | 21 s |
| 1 | 8 | 3.4 s | 101 s |
| 2 | 2 | 0.12 s | 12 s |

45f7bd0 divides the limit by the threads per core; the table was not measured again. A flood long enough for compaction, which runs as `SCHED_IDLE`, to stall writes was not tested.

| Changed test | Verdict |
| --- | --- |
| `ServerFailoverTest` as three classes | As strict: every test method is byte for byte the same, with the same cluster and the same checks after each test and class |
| `waitForReplicatedPrimary` also awaits a quorum of two | As strict: a stronger precondition, and no assertion changed |
