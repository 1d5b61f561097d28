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
