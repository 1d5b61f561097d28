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

## At 30 million zones

**`verify` ran for over 15 minutes**, at about 23,000 zones/s, and read one 4-core shard while seven were idle. It now lists all
shards at once, has its threads for each shard, and checks pages of orphan candidates in parallel. With 400,000 zones in 4 shards, all on
6 cores, three alternating runs took 16.4, 15.4 and 16.7 s before and 13.5, 14.5 and 15.1 s after. Those cores are shared, so this
cannot show the gain on separate machines. The next limit is the edge node, which opens a RocksDB iterator for each range.

**The backfill took 18.9 minutes against a goal of 15.** CPU time for each zone, without the JIT compiler, on 6 busy cores with 600,000
zones in tmpfs; one run each:

| | Builder | Root | Zones/s |
| --- | --- | --- | --- |
| Commit `297285a` | 132 µs | 143 µs | 11,500 |
| No range read in a domain's first build; the default SOA and NS are compiled once | 124 µs | 112 µs | 14,600 |

The root's gain is the first change's alone. The builder's is within the noise, although the profile had 13% of the bulk workers' time in
SOA and NS. A domain without a state has no keys unless the replica is corrupt, and the auditor's repair then has a state and reads the range.

At 33,300 zones/s these costs are 4 cores on the builders and under 4 on a root, so CPU time was probably not the limit on separate
machines. The edge-log writer sent one frame of 512 KiB, about 500 zones, for each acknowledged request; that fits the measured rate
at 75 ms a request. It now sends three. The 30M run was not repeated.
