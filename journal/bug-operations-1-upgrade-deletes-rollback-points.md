# An API node of format 1 deleted rollback points

Found by an independent test (model-run). After a rolling upgrade, a rollback answered 200 and restored 1.8M of 3M names.

## Cause

A point had `state = 'retired'`, and only the new cleaner knew `replaced_at`. The old one deletes retired rows, and rows whose `updated_at` is a minute old.

## Fix

A trigger stores every point as `retained` with an infinite `updated_at`, and reverses that when the point is released. It covers rows from API nodes of the previous
release, from moves and from restores.

Damaged points have no exact evidence: `rrset_count` is the size at the import, and edits change it. The migrations release a point if

- the old cleaner's row lock is still in its `xmax` and its size differs from the imported one; or
- it lacks more RRsets than the retained edits can have deleted, and either it dates from the 7 days after the upgrade from format 1 or its domain's whole history is retained.

A restore applies the second rule to dumps of the previous release.

## Tests and costs

Both tests of `RollbackPointUpgradeTest` failed before the fix.

An intact point of those 7 days is released if expired edits had made its zone smaller. A damaged point is missed if its `xmax` is gone (a move, a dump, freezing) and the second
rule does not apply, as when edits had added more RRsets than the cleaner deleted. Releasing every point that cannot be proven whole would have removed those of all edited zones.
