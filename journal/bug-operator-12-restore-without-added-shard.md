# A restore of shard 0 ignored a shard that was added after the backup

Found by a review (model-run). With the flags of an API node that had only discovered shard 1, `restore --shard 0` gave shard 0 a new `deployment_id` and all partitions.
No API node could start afterward, and a second restore with both shards failed.

Neither the empty shard nor the backup knew of shard 1. The shard count is now a key in `revocations`, which API nodes copy to Kafka. If all shards that `restore` knows are empty,
it refuses a lower count before it writes anything. Waiting for running nodes to write the address back was rejected, because none may be running.

Test: `DataLossRecoveryTest.refusesToRestoreShard0WithoutAShardThatWasAddedAfterTheBackup`, which failed when the count in Kafka was ignored. If Kafka is lost too, only the backup's count is left.
A deployment that keeps its Kafka needs [a flag](bug-operator-23-restore-onto-fewer-shards.md) to be restored onto fewer shards.
