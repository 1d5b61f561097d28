# A partial copy of a move was activated, and builders purged its zones

Found by an independent test (model-run). A move's target was started from a `pg_basebackup` copy taken during the move. All 10 moved
domains answered REFUSED, and `verify` exited with 0.

## Cause

Two assumptions. Activation assumed that a target with the move's row has every row. The planner assumed that a built zone without a
live row was deleted. The copy had the `domains` rows and no `zones` rows, so versions and tokens matched and no fork was seen.

## Fix

- The target records `has_all_rows` in the transaction of the last step, and only then can it be activated. An abort clears it before it deletes.
- Both shards count the steps. The copy [starts again](bug-operator-1-move-after-lost-commits.md) if either has gone back; before, a resumed move would have switched with a hole.
- `accept-map` refuses an outdated shard that still has a move, because it would adopt the partial rows.
- A builder purges a zone only with its `delete_zone` change, its tombstone or an accepted fork. Otherwise it flags a fork. The tombstone is
  read only when the change is not among those of the build, so an ordinary deletion costs no further read.

The marker alone would have fixed the script. The builder's rule also covers rows that are lost in other ways.

## Tests

`PartitionMoverTest.givesNoPartitionToATargetThatWentBackIntoTheMove` and `PurgeEvidenceTest`.
Both failed before the fix.
