# Moves slow down with the write rate (partly open)

Found by the checker: moves of 128 partitions took 20 s at first and up to 140 s after 41 minutes at 500 writes a second. In a later run two moves exceeded its 180 s, one only a minute
after the start. Both moved the zone that the checker imports again every few seconds, so there are two causes.

## Measurements

All partitions moved between two replicated shards with TLS (`--small`), beside about 200 setting changes a second and, where listed, repeated imports of 90,000 records.
One run each, on 32 shared cores. Times are seconds.

| Retained changes | Imports | Code | Load average | Steps | Copy ends | Move ends | Writers blocked | Slowest write |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Few | No | Before | 39 | 21 | 3.6 | 4.6 | 0.06 | 0.10 |
| Few | No | After | 40 | 13 | 2.5 | 3.6 | 0.05 | 0.11 |
| Few | Every 3 to 5 s | Before | 62, 56 | 78, 81 | 31, 33 | 41, 43 | 0.22, 0.20 | 0.29, 0.25 |
| Few | Every 3 to 5 s | After | 69, 58 | 47, 34 | 21, 16 | 30, 24 | 0.17, 0.05 | 0.19, 0.27 |
| Few | Without a pause | Before | 83, 84 | 110, 102 | 52, 48 | 62, 57 | 0.19, 0.27 | 0.24, 0.30 |
| Few | Without a pause | After | 105, 122 | 81, 78 | 45, 43 | 56, 54 | 0.17, 0.17 | 0.25, 0.20 |
| Over 1M (38,500 pages) | No | Before | 129 | 450 | 114 | 156 | 0.21 | 0.29 |
| Over 1M | No | After | 108 | 438 | 100 | 140 | 0.12 | 0.18 |
| Over 1M | Every 3 to 5 s | Before | 63 | Over 314 | Stopped at 200 | | | 0.13 |
| Over 1M | Every 3 to 5 s | After | 86 | 425 | 123 | 175 | 0.28 | 0.35 |

No write failed. What grows is the copy (84 of the 140 s are `changes`) and the source's deletion. Neither blocks writers, and the switch does not grow.

## Fixed: writers slowed every step

Each step copied all captured rows but only 1 MB of pages, so imports multiplied the cost of each step of `changes` too. Two changes, which were measured only together:

- Keys of tables that the scan has not reached are discarded, because the scan will see those rows. The next table is exempt: the target may have committed a step into it that the source lost.
- A step's pages grow with the previous step's captured bytes, up to 16 times, and an empty table no longer resets their count.

`PartitionMoverTest.copiesNoChangeOfATableLongBeforeItsScan` and `scansMorePagesInEachStepWhileWritersChangeManyRows` failed without them. Wrong guesses: a socket timeout (the logged
closed connections follow ordinary lock timeouts), and a failover, which preceded both slow moves.

## Open: the duration is linear in the retained changes

A move must carry the idempotency keys, history tokens and status of the whole `--change-retention`. A day at 500 writes a second is 43M rows, or several GB, which no copy at the default
20 MB/s finishes in 180 s. None of these was built:

| Option | Why not |
| --- | --- |
| Leave out applied changes without a key | Their status would be gone, and so would the proof of an edge's version. The command line and the checker send keys |
| Switch first, and copy the changes afterward | The move would end no sooner, and until then each keyed write would have to ask the source |
| Leave the changes on the source until they expire | The only constant-time design. For a day, keyed writes and status reads would need every former source to be up |
| Larger or parallel steps | Changes only the factor |

`PartitionMoverTest.needsNoFurtherStepsForRetainedChanges` is expected to fail.
