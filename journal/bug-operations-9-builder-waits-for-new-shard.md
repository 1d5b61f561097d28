# A builder waited for a shard that was not added yet

Found by an independent test (model-run). `local up --shards 2 --builders 2` waited for the builder, which waited for the schema that only the later `shards add` creates.

A builder now waits only for the shards that a stored map lists. `ZoneDatabaseTest.doesNotWaitForAConfiguredShardThatIsNotAddedYet` failed before the fix.
