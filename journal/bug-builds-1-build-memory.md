# Imports into many zones of one name crashed the builder

Found by an independent test (model-run). 36 imports of 29 MiB gave an `OutOfMemoryError` at every start with a heap of 1 GiB.

**Cause.** Each zone had its own byte limit and kept its mutations. The batch was measured only afterward.

**Fix.** A build has a `BuildMode`. A group reads 4 MiB. A domain that needs more runs alone, reads in pages and keeps only
differences, under one budget for all its zones. Above 4 MiB of writes it needs a permit, of which a builder has one for each GiB
of heap. A worker that gets none requeues the task and does not block. If a group exceeds its limit, its small edits are built
again as a group and stay in their lane; `GroupBuildTest` checks that.

Three other limits counted the wrong thing: pages of `changes` ([core-2](bug-core-2-type-lists.md)), lookups of 256 segments of
any size, and reads of names with any number of tiny RRsets. The last two were found by reading. `PostgresSnapshotTest` checks the last.

**Test.** `BuildBudgetTest.sharesOneBudgetAmongTheZonesOfADomain`. It failed with the fix disabled, and the reproducer holds (one
run).

**Costs.** A build above 4 MiB starts three times. Large builds run one at a time on a small heap. Workers exist for each shard,
so the total for groups still grows with the shards of a builder.
