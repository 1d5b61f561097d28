# The upgrade and a restore dropped intact rollback points

Found by an independent test (model-run). A backup of f822414 lost a point from the 7 days after the upgrade from b055e2c, whose zone had lost an RRset by an edit. The rollback answered 404.

## Cause

Our fix of operations-1. It released every point of those days that had fewer RRsets than its import and the retained edits explained, and a dump of f822414 has no edits.
It also missed a damaged point on an added shard, which has no record of the upgrade, and one to which edits had added more than the old cleaner deleted.

## Fix

No data records a point's size before the damage, so some points cannot be decided. Nothing is deleted any more: a doubtful point loses its `domain`, which hides it from
API nodes of both releases, and expires as usual. An operator can reinstate it. One SQL function serves the migration and the restore, and uses how the old cleaner worked:

| Evidence | Verdict |
| --- | --- |
| Fewer RRsets than any edits explain; an expired change counts as 10,000 | Withheld |
| No shard was upgraded from format 1, or the point is 7 days younger than that or 6 hours younger than the oldest surviving point | Listed |
| The imported size, or less than one batch of the cleaner can be missing. Edits cannot hide missing segments | Listed |
| The lowest generation that existed at its time is whole, so the cleaner had not reached this one | Listed |
| None of these | Withheld |

## Tests, failed attempts and costs

Six of the eight cases of `RollbackPointUpgradeTest` failed before. `releasesOnlyThePointsThatWerePartlyDeleted` was replaced: it required a release for a deficit that expired edits can explain.

Two ideas were dropped. The cleaner deletes a prefix of the keys, but so can an edit. Any older surviving point is no witness, because a packed generation is negative and goes first.

The oldest edited points of those 7 days can be withheld although intact, once their changes have expired. A damaged point is still listed if its `xmax` is gone and either the old cleaner's very last batch
crossed into it while edits explain the loss, or edits had added exactly as many RRsets as were deleted.
