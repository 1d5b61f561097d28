# Retention, stalled parents and test gaps

All were found by reviews.

| Lead | Cause | Fix | Test |
| --- | --- | --- | --- |
| More partitions could overfill the brokers | Kafka's limits are per partition, and were taken from the node's directory rather than from `data` | `ChangeLogRetention` scales the topic's limits down | `ChangeLogGrowthTest`, seen failing. The choice of directory has none |
| The build history expired after 30 days | RocksDB's default `ttl` | 0 | `RocksSettingsTest`, seen failing |
| Dead connections stayed open on the admin listener | No keepalives | Keepalives with the kernel's intervals | `ApiServerTlsTest.enablesTcpKeepalivesOnAcceptedConnections`, seen failing |
| A relay could stay below a stalled root for 10 minutes | It noticed only in a periodic search, whose interval doubles | It searches after 15 s without a frame | `CutOffRootTest.losesItsRelayWhenItStallsWithoutKnowingIt` fails without the move. The interval needs a run of minutes, and is not in CI |

These tests had never failed, and now did with their fix removed:

| Test | Removed |
| --- | --- |
| `KafkaClockTest` | The offset; separately, the patch |
| `DataLossRecoveryTest`, `shard=0 is empty` | `DeploymentHistory`'s evidence |
| `DataLossRecoveryTest`, `2 domains` | The selection of forks |
| `DataLossRecoveryTest`, the restore that waits | The scan of unchanged domains |
