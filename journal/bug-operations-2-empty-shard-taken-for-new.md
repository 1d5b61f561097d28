# An API node took an emptied shard 0 for a new deployment

Found by an independent test (model-run). The node knew only shard 0, and had learned the added shard from its map. With shard 0 empty it created a
deployment with all 256 partitions, accepted writes, and made the restore fail on the other shard's `deployment_id`.

## Fix

An empty database cannot tell whether it is new, so the evidence comes from outside. Before an API node initializes shards that no map describes, it
reads the change log's end offsets and the edge store (`DeploymentHistory`), and refuses if either has had a change. It waits for Kafka, as it
did anyway, but not for a root, because a new deployment may start those last. `shards add` never creates a deployment, and `restore --shard`
refuses if it knows only empty shards, and fewer than the backup has.

## Test and costs

`DataLossRecoveryTest.keepsARevocationThroughTheLossOfKafkaAndThenOfTheDatabase`. Without the fixes it fails at an earlier step, so this assertion was not seen to fail.

When every shard is lost, the restore now precedes the start of the API nodes. If Kafka was emptied too and no root answers, no evidence is left.
