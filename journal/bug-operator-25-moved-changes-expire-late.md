# Moved changes expired up to one retention period late

Found by reading (model-run). Expiry follows transaction ids and stops at the first retained change. Copied changes get new ids, and so waited behind all that the target had written before the move.

Each step that copies pages of `changes` now records its transaction in `copied_transactions`, and each expiry step also examines the one that is due first, at most 24 times per retention period.
An index on `created_at` would cost every write, and block writes while the upgrade builds it.

`PartitionMoverTest.expiresMovedChangesBeforeTheTargetsNewerOnes` failed without the fix. Restored idempotency keys still expire late: they are one transaction of any size, which the outbox cannot examine in a bounded step.
