# Queries while a subtree is deleted

## Problem

The benchmark's "after deletes" mix deletes single-label names, so each query's seek sees one tombstone. We tried another
shape: 1M names below `sub`, a wildcard at the apex, and an import that deletes them. Each query below `sub` must find out
whether `sub` still exists. Its seek started at the tombstones, skipped 200,000 entries in 12 ms or more, and gave SERVFAIL.
At 5,000 queries/s the node answered nothing, for any zone, and was still silent a minute later. The compaction that
should have ended this had the lowest priority, and got no core.

## Options

| Option | Result |
| --- | --- |
| RocksDB's `min_tombstones_for_range_conversion` | Made for this, but new. Its pull request 15015, which fixes the visibility of the converted tombstones, was open. Not run |
| Range deletes from the builder | A range's diff is older than the edits that it is committed with, so the range could cover a new name. Not built |
| Fail fast until compaction ends | Protects other zones, but fails for as long as the sweep and the compaction take. Not built |
| **Seek from both ends, and remember where the run ends** | Below |

A sweep deletes in ascending order, so while it runs, the last key of the range is live. For the end state, one background
scan finds the end of the run. The writer moves that end back when it puts a key into the run, so the result is exact for
all later snapshots. Queries wait for the scan's first 200,000 entries, as they did before; a longer scan makes
them fail at once. Under steady queries the scan follows the sweep, and never gets that long.

50,000 queries/s, all below `sub`, on 4 cores of a busy machine; one run each:

| Version | SERVFAIL | Lost during the deletion | Afterward |
| --- | --- | --- | --- |
| Before (5,000 queries/s) | 157 of the 563 replies in 2 s, then no replies | Nearly all | |
| Both ends and the scan | 0 | 177,000 in 20 s | p99 0.6 ms |
| Also a first seek of 20 entries, not 1,000, behind a known run | 0 | 41,000 in 15 s | |

Such a query still takes three seeks and a get while the sweep runs, so 50,000 of them a second overload four cores.
