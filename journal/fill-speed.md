# Filling an empty store

## Problem

`bench seed --zones 30M` took 29 minutes [at full size](time-at-full-size-9b5ac332.md). No machine was above 55%, and the first builder finished 10 minutes before the last.
On separate machines with one shard, the backfill of 2M zones ran at 3,700 zones/s, with the builder, the database and the roots under 20% busy. The targets are 15 minutes, and 5.

- **It waited for round trips.** Two bulk workers for each shard built at most 256 domains at a time. A zone above 128 rows was built alone: about 9,000 of the 13,200 builds for 1M zones.
  Each build also waits until a standby has replayed its barrier, behind the seed's own load.
- **The pacer** fell to its minimum whenever a root lagged by 50 ms, although no edit was waiting.
- **It listed by name,** so a pass beside the load missed most zones, and the seed ran up to two more passes.

## What changed

| Change | Effect |
| --- | --- |
| A *prefill* outside the work queue: pages of 1,024 zones in the order of their ids, six at a time for each shard. Larger zones share groups of 16 | Builds through the queue for 1M zones: 13,217 to 916. Up to 6,144 zones in flight for a shard, instead of 512 |
| Without edits, the roots may lag by 1 s. Each worker waits until a root has applied its page | Not measured alone |
| A builder that has finished continues at random absent domains of other shards | With one of two builders held to one core, the other built 389,000 of its 500,000 zones. 0.4% were built twice; `verify` was clean |
| The seed loads all shards side by side with binary `COPY`, and commits in the order of ids | Database CPU time 155 to 147 µs a zone, which is within the noise |
| A request during a prefill is served by the pass that follows it | One pass after the load instead of two |

The protocol is unchanged. A prefill appends only first batches, which the guard treats like those of a replaced builder. The pass by name still decides that a partition is filled,
so the prefill may skip anything and needs no recovery. Builders share a shard without a lease: a run ends at a page that is mostly built.

## Measurements

1M zones, two shards without standbys, two builders and one root, on one machine under a load of 40 to 90 from other work. CPU time in µs for each zone, with the JIT compiler:

| | Builders | Database | Root | Generator |
| --- | --- | --- | --- | --- |
| Before, one run | 148 | 155 | 149 | 39 |
| After, two runs | 114, 121 | 130, 132 | 144, 148 | 36, 37 |

**These runs show no gain in wall time:** 45 s before and 41 to 45 s after, and the old path took 31 to 65 s in two more runs with the new seed. Loopback has no round trips to save.
An alternating comparison on an otherwise idle machine failed, because five of its six runs exceeded their timeout and the other ended with an error. Its first run of the new code filled 1.5M zones, with standbys, in 87 s, of which the load took 70.

Beside 920 changes/s the prefill ran at about 20,000 zones/s, and the changes' p50 / p99 was 25 / 71 ms, against 9 / 19 ms afterward: one run, on the busy machine. The old path was not measured that way.

## What stands in the way of 5 minutes

Five minutes leave a root of 8 cores 80 µs for each zone. It needs about 120 without the compiler, and the profile is flat:

| µs for each zone | Decode, guard and memtable | State reads, mostly of the final pass | Compaction | Collector | Flush | Append to the log and others |
| --- | --- | --- | --- | --- | --- | --- |
| Root, 1M zones | About 40 | 20 | 17 | 11 | 8 | About 20 |

Only tables that are built once and installed as files would remove most of that. That was not built: states and domain keys sort by name and zone keys by id, and the guard must still order each batch against edits.
The database's load is a second floor: one shard of 4 cores took 14,000 zones/s before the binary format, which is 4.5 minutes for its eighth.

A throwaway loop applied 6M zones to one store, as eight streams of different speeds, on the busy machine. One run each:

| Store | Seconds | Compaction, CPU s | Write stalls |
| --- | --- | --- | --- |
| In the order of ids | 138 | 110 | 33 |
| The same with four subcompactions | 137 | 139 | 0 |
| The same with memtables of 256 MiB | 133 | 88 | 0 |
| Random ids, under a higher load | 168 | 106, with 29 files left in level 0 | 142 |

We expected key order to save most of the compaction. It did not: every flushed file also holds domain keys and states, and so overlaps the whole next level. Neither setting gained time, so neither was kept.
