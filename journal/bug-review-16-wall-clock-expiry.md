# A step of the primary's clock destroyed rollback points and idempotency keys

A lead of a review (model-run). Every expiry compared timestamps with `now()`. A forward step for one second released points, deleted changes and signed updates, and ended imports.
Rows that were written during the step then held up expiry, and backlog entries their retry, until their time had come.

## Fix

The cleaners record in `clock_periods` when the clock ran without a step of over 30 s. Expiry subtracts the forward steps of the last retention period. That also protects rows that were written while the
clock was behind. Expiry skips changes from the future, and such backlog entries are due at once.

| Option | Why not |
| --- | --- |
| Compare with the node's monotonic clock | Forgotten at a restart, which often comes with the step |
| A stored clock that catches up at twice the speed | After a step of years, nothing would expire for years |

The lead's other half, an API node whose own clock is ahead, had been fixed without a test.

## Tests and costs

All cases of `ClockStepTest`, and `PartitionMoverTest.abortsNoMoveBecauseOfAWrongClock`, failed before the fix. They replace `now()` through the search path; no real clock was stepped.

An outage of a shard or of all API nodes looks like a step, and delays expiry by its length, at most by one retention period. Each shard commits one more row every 5 s.
