# Comparing a store that keeps changing

**Problem.** `verify` and the auditor read the database and a store at different moments. A long
snapshot would hold back vacuum, and a busy zone is rarely at the same version in both.

| option | why not |
| --- | --- |
| Retry until the versions are equal | A giant with constant edits is never audited |
| Read the store first, then the changes since, as a sweep does | The rebuild cannot be shared: with 300 nodes it needs 300 pages in memory or 300 rebuilds |
| **Rebuild once; consult `changes` only when a page differs at another version** | Chosen. A quiet or matching page costs no extra query |

These were reasoned, not measured. The simulation checks the chosen one for false reports
(`NoFalseDrift`) and for repairing every corrupt key.

Orphans are found by reading the gaps between the live zones' key ranges, one seek for each zone,
rather than by a second scan of all keys.

The backfill is separate from the auditor, because a restart would otherwise compare millions of
finished domains at the audit rate before it reached the missing ones. It does not run on each
rebalance, which would add a scan of all domains to every failover; a random sample triggers it.

**Measured**, one run each, with 3 edge nodes, 1 broker and no standby, on a 32-core machine with a
load average of 45 to 75 from other work:

| run | time |
| --- | --- |
| `verify`, 500,000 zones, 7.9M keys | 66.6 s right after the backfill; 21.5 s a minute later. The cause of the gap was not found |
| `verify`, one zone of 20M keys, heap of 512 MiB | 24.0 s |
| Backfill, 500,000 zones, 6.4M records, 2 builders | 34 s, or 14,500 zones/s |

The goal of 30M zones in 15 minutes needs 33,000 zones/s. Each edge node's single apply thread used
20 CPU seconds for the 500,000 zones, so it limits the rate to about 25,000 zones/s on that loaded
machine. More builders would not help.

**A wrong guess in the tests.** `pg_wal_replay_pause()` does not hold under Patroni, which resumes
replay in its next loop. The test noticed because it counts lagging reads; it now stops the startup
process instead.
