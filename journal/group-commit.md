# Group commit

## Problem

A domain's version row serialises its writers: single transactions on one zone reach 565 to 1,034
changes/s. The goals are commit plus publish in about 3 ms at p50, and 50,000 changes/s.

## Design

Requests are validated in memory against locked rows, so a refusal needs no savepoint and the rules
exist once, in `NameRecords`. Validating in SQL would save a round trip and duplicate the rules; it
was not built. A COMMIT without a reply is resolved by looking for its history token under the lock.

## Measurements

`bin/sablewire bench write-path --zones 20000 --seconds 5` (4 s in the rows for 30,000/s): two
writers, Zipf zones, a primary with two standbys, three brokers. **All runs shared 32 cores with
other work, at a load average of 48 to 132, and each is a single run.** Only differences that the
mechanism itself explains should be trusted. No run was made on an idle machine.

| Change | Before | After |
| --- | --- | --- |
| One produce request in flight instead of five, at 920/s | Mean publish 17.9 ms; total p50 20.9, p99 64.5 ms | 3.5 ms; 6.6 and 21.7 ms |
| The same, repeated at load 132 and 76 | Mean publish 33.8 ms | 19.2 ms |
| Names read in the round trip that takes the locks, at 920/s | Mean lock + read 0.89 + 0.37 ms | 1.04 + 0.04 ms |
| No long snapshot in the database guard, at 30,000/s | 35 blocks per locked row, 43 per zone update; p50 191 ms | 12 and 10 blocks; p50 67 ms |
| A zone with 16 queued writes gets its own transaction, at 30,000/s | Mean queue 35.2 ms; p99 507 ms | 18.5 ms; p99 263 ms |
| Two shared threads instead of four, offered 50,000/s (rejected; load 96 against 76) | 47,400 saved/s | 28,100 saved/s |

- **In-flight requests.** Publishing was the largest stage by far. A broker serves one request of a
  connection at a time, and each waits for replication, so five small requests queue where one
  larger request carries them all.
- **Pruning.** Only 31% of the updates of `domains` and `zones` were heap-only.
  `pg_stat_statements` showed why: the failover guard kept its marker session in `pg_sleep(60)`,
  whose snapshot stopped the pruning of hot rows. Standby feedback still keeps about a second of
  dead versions. Forcing feedback every 100 ms, by SIGHUP to the receivers, showed no gain at 28,000/s:
  PostgreSQL used 8.6, 7.3 and 7.0 cores against 7.5, 7.4 and 7.7.
- **Hot zones.** In shared batches the hottest zone got as few as 32 writes per turn and its lock was
  held for the whole batch, so its queue kept growing at 50,000/s.

## Distance to the goals

The best run at 920/s had p50 6.6 ms: queue 0.3, lock and read 1.0, commit 2.3 and publish 3.5 ms
(means). That misses 3 ms; Kafka's acknowledgement alone measured 1.7 ms on a quiet machine. Offered
50,000/s for 5 s, the best run saved all writes at 47,400/s with p50 0.58 s and p99 1.8 s.

That run deferred a zone 4,547 times in 125,000 writes, because the other writer held its domain.
Letting one transaction wait for many contended domains, in name order, is the next thing to measure.

## A failed fault experiment

An attempt to time the write stall of a database failover signalled Patroni and its guard, but not
PostgreSQL, which is not their child process. It produced no valid figure.

## Commit intervals

On separate machines, four shards gave 2 to 5 changes in a transaction and primaries 87% busy, against 72 with one
shard: the batch was whatever queued while four threads were busy, so more capacity made smaller batches. A primary spent
about 2 ms on a transaction and 0.15 ms on each further change.

| Option | Verdict |
| --- | --- |
| Fewer threads | Ties the batch to the round trip, and lost 40% of the throughput above |
| A fixed linger after the first write | Every lone write waits. Not built |
| A least interval between starts, 4 ms x sqrt(rate / 1,000), at most 20 ms | Chosen: a write after a gap does not wait |

Two API nodes, one shard with two standbys, 100,000 Zipf zones, single runs of 10 s at a load average of 70 to 110. That
load about doubles CPU times and itself enlarges batches, so the counts are the firmer figures.

| Rate | Changes per transaction | Primary, us per change | API nodes, us per change | Mean queue time, ms |
| --- | --- | --- | --- | --- |
| 12,000/s, no interval (three runs) | 7.6, 16.6, 28.0 | 438, 268, not taken | 306, 219, 260 | 4.5, 17.4, 30.5 |
| 12,000/s, interval (with TLS) | 39.0 | 216 | 207 | 27.4 |
| 920/s, no interval (two runs) | 1.1, 1.6 | 2,482, not taken | 1,728, 2,729 | 0.8, 3.5 |
| 920/s, interval (with TLS) | 1.7 | 1,833 | 1,540 | 2.3 |

At 920/s each node sees 460/s, so the interval is 2.7 ms and the expected added delay about 1 ms. By the same arithmetic,
`PT0.012S` would give 3.8 changes in a transaction for 4 ms; it was not measured. The default favours latency, and leaves
the goal of 2 to 4 cores for the cluster at that rate unmet: an API node makes 6 context switches for each change there.

With it, a batch may hold 2,048 names instead of 512, and a zone's next transaction starts before the last one's events
are published. A single zone that was offered 40,000/s saved 15,400/s, and 16,900/s with the
[shorter statements](write-statements.md), without HTTP or Kafka.

One Kafka record for all of a zone's changes in a transaction was dropped unbuilt: the builder derives its read-ahead from
the count of events, and about 70% of the changes in a Zipf batch are to distinct zones anyway.

### Locks of a node that stops within a round trip

`idle_in_transaction_session_timeout` runs only between round trips. A node that is paused while it sends a large
pipeline, or before it has read a large result, keeps its locks, and larger batches widen that window. A writer that finds
a domain locked for 200 ms now ends write sessions that have waited for their client for 1.5 s. The check and the signal
are not atomic: a session that resumes and commits within those microseconds is ended before its standby confirms, as
any `pg_terminate_backend` can do. Its client gets no reply.

**Wrong guess:** a stall of 14.6 s in a one-way partition was attributed to such a session, because it ended as the primary logged
`unexpected EOF on client connection with an open transaction`. Most of 20 local cuts logged that line too, at TCP's retransmission after 13 s,
yet no transaction of the cut node stayed open for 2 s and no edit took over 2.6 s. The run's history has the cause. The cut node answered 503, and the client avoided
only a node whose connection had failed: the healthy, overloaded one. So the slowest edits went to the cut node five or six times in a row, and then met the next fault, a broker's power loss.

The search did find that import and cleanup sessions had no limit. They hold no domain lock, but a move waits for their table locks, and
the shard's writers queue behind each of its attempts for up to 0.8 s. The same rule now covers them, and a blocked move applies it.
`tcp_user_timeout` was not used: it misses a frozen node, and ends a session whose client only reads slowly.

### The hottest zone

In ten minutes at 150,000/s on separate machines, only the hottest zone fell behind: offered 11,300/s, it saved 9,600/s.
Its transaction was full at about 1,800 writes, because each counts 2.3 KB against the 4 MiB. A zone that has a transaction
to itself may now put 8,192 names in it. That spreads the round trips and the wait for the standby over more changes, but
not the serial work for each change, which remains the limit of one zone. Side by side on one server without a standby,
HTTP or Kafka, one zone that was offered 60,000/s saved 25,100 and 24,500/s before, and 28,900 and 30,300/s after.

The commit intervals brought a regression that the history checker found: an import whose domain was locked shared its next
transaction with the edits behind it, which then failed with 500.
