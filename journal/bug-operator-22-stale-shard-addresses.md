# The stored address of a shard was never corrected

A lead of an independent test (model-run). `partition_map.shard_addresses` only grew, so after a machine's replacement a node or command without that shard's URL kept using the lost server.

A starting API node now replaces the addresses of the shards that it has URLs for, on every shard and in its own file. Commands do not, because they may reach the servers through a tunnel.
A union of old and new servers was rejected: a second address makes nodes expect a standby. The last API node to start wins, and running nodes keep their connections.

`ZoneDatabaseTest.discoversAShardAtTheAddressThatTheLastApiNodeWasGiven` failed without the fix.
