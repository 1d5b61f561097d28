# A restore onto fewer shards was refused beside the same Kafka

The cost of [operator-12](bug-operator-12-restore-without-added-shard.md), against the promise of any number of shards. The shard count in Kafka could only rise.

The command cannot tell a shard that was given up from one that it was not told of, so `--fewer-shards` says which, and the refusal names the flag. Keys in that topic are never deleted:
the lower count starts a new generation, and so a later `shards add` and a later loss of shard 0 see the right one.

Test: `DataLossRecoveryTest.restoresOntoFewerShardsBesideTheSameKafka`. It needs the new flag, and first asserts the refusal that used to be final.
