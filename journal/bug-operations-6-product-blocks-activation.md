# A product's REPEATABLE READ transaction blocked a move's activation

Found by an independent test (model-run). The moved zones answered 503 until the product committed.

Such a writer must lock a row to learn that its snapshot is stale, and it locked the only row of `partition_map`, which an activation updates. It now locks its partition's row of
`partition_fences`, which a trigger updates only when the shard gives that partition up.

`PartitionMoverTest.movesBesideRepeatableReadWritersOfOtherPartitions` timed out before the fix.
