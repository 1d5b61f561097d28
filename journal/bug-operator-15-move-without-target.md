# An abandoned move kept capturing while a shard was down

A lead of an independent test (model-run). The hourly cleaner read every shard first, so the source's captured keys grew without a limit.

It now handles each source by itself, and an abort reads nothing from the target before the source's triggers are dropped. `PartitionMoverTest.stopsCapturingAnAbandonedMoveWhoseTargetIsDown` failed before the fix.
`shards abort` still needs every shard.
