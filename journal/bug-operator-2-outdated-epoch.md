# A move from a shard with outdated epochs lost its zones

Found by an independent test (model-run). The source had gone back to before a move and its reversal. Its switch wrote an epoch below the target's, so the target was not activated, and the source still deleted its rows.

A move now raises the source's epochs to the highest of all shards before it starts, and the source keeps its rows unless the target owns the partitions.

`PartitionMoverTest.movesFromASourceWhoseEpochsAreOutdated` failed before the fix.
