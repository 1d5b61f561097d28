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

## Hashes

On 30M zones, `verify` read a sixth of the keys of a root and a relay 20 ms away in five minutes, and was 79% idle. **We guessed the round trip; the relay's CPU explains it.**
Without any delay, a 2-core relay was saturated at 128 µs a zone, which is 32 minutes for 30M. Each zone costs it a point read and three
iterators, in the database's order and without the block cache.

| Option | Verdict |
| --- | --- |
| Read-ahead, more threads or more clients | Not built: the relay is already saturated |
| A hash for each requested range | Not built: it saves bytes, but no seek |
| Rebuild in the store's order, and stream its keys | Not built: 540M keys from each node, and a merge of all shards |
| **Sums of hashes by logical partition** | Chosen. A sum ignores order, so each side scans in its own. Orphans change it too. A node sends 2 KiB for each 8 MiB |

The relay's CPU time fell from 255 to 24 s; [an earlier manual](figures-before-1.0.md#verify) has the runs, at a load average of 80 to 100. With C1 only it was 35 s. The client's fell only from 110 s to between 75 and 85,
because it still rebuilds every key. Extrapolated to 30M zones, both need about three minutes.

It is not the default: it relies on a 64-bit hash that is not cryptographic, needs upgraded nodes, and under load ends in the byte comparison anyway. That fallback scans the whole
node for orphans, so at 30M zones one differing key still costs many minutes.

The first version put every malformed key into partition 0. A malformed key inside a live zone's range would then have changed a sum, but escaped the fallback. We found that by reading.
