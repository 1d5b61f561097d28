# Nodes forgot an added shard after shard 0 went back in time

Found by an independent test (model-run). Shard 0 was their only source of its address, and `accept-map` did not store addresses. A restarted API node answered 500, or served old rows and lost an edit.

Any node or command that reads a shorter list than it has seen now writes the longer one back. API nodes also keep the list in their data directory, under the deployment's id, for a restart while shard 0 is down.
A node that has lost that file as well, with no other node running, cannot know of the shard.

`ZoneDatabaseTest.returnsTheAddressOfAnAddedShardToAShardThatLostIt` failed before the fix. `opensARecordedShardThatShard0NoLongerLists` covers the file.
