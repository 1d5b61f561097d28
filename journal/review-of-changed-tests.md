# Review of the tests that changed after `f822414`

A review (model-run), which wrote none of the code, read the removed and changed lines of every test and checker file between `f822414` and `539d37d6`.
For tests that were added after the release, it read their later commits, except where the last section says otherwise. [Checker runs](checker-runs.md#review-of-changed-tests) has the earlier review.

## Weaker without need

| Test | What was lost | Result |
| --- | --- | --- |
| `Invariants`, `OwnerInvariants` | `CompleteOwner` compared only the stored keys, and no longer required that the imports before an activation are not `delayed`. The other owner checks are new or stricter | **The restored check failed**, at seed 1209. See below |
| `RandomDelayedZoneTest` | It replaced two tests of 200 zones each with 60 seeds, and beside edits it skipped nearly every alias chain. It allows no SERVFAIL, which they did | It passed on `539d37d6` with 200 seeds, skipping only the chains through an edited name |
| `FullDatabaseDiskTest` | fd72e42b removed the load during the fault, so no saved edit was at risk | The loaded case is a second test. It passed |
| `ApiServerTlsTest`, the lagging event loop | It removes `AcceptLimiter`, and so covers only a listener's first connections. The others [wait instead of being closed](bug-K4-reconnecting-clients.md) | A second test keeps the limiter, and requires that every client is served during and after the lag. It passed |
| `RocksSettingsTest` | Skipped without `CAP_SYS_NICE` | It now expects the default policy there. Only the case with the capability was run |
| `FailoverSimulationTest`, the series with etcd rollbacks | It may end early when an operator is needed, and had no minimum of promotions | It has the minimum of the first series. It passed |

**The failure of `CompleteOwner`.** A pending zone gets two overlapping imports, its activation, and a third import during the second pass. At the switch the stored keys are right, but the undo log still has the layer of
the first import. In 28 of 600 random cases, run in one process with the real builder and resolver, DNS answered with records of that import, which were replaced before the activation. It is [fixed](bug-sweeps-4-replaced-import-after-activation.md).
The check of `f822414` also failed for the sweeps of creations and unknown settings. An activation [no longer waits for those](bug-builder-9-former-owner-edits.md), so the restored check covers only changes of records.

## A documented change of contract

| Test | Change |
| --- | --- |
| `BrokerRecoveryTest`, `MachineReplacementTest` | Two of three controllers need `disk-is-current` or the replacement: the cost of [K2](bug-K2-old-controller-disk.md). The assertions on data are stricter |
| `ForwardingTest` | Its writes have keys, because [only those are forwarded](bug-writes-7-forwarded-write-undoes-later-write.md). Same assertions and timeouts |
| `GuardShortcutTest`, `ModelStore`, `LogChangeTest` | Batches [have no read position](bug-K42-edge-corruption.md), so `TrueReadPosition` is gone. The random comparison keeps its draws, and a claimed position must now be ignored |
| `BackupCommandsTest` | A new deployment needs `--trust-credentials` ([K10](bug-K10-revoked-credentials-return.md)). It asserts the 401 without the flag, and waits for the 200 |
| `RollbackRetentionTest`, `WriteRulesTest` | A rollback [has no separate claim](bug-api-1-late-rollback-copy.md), and a kept generation is `retained`. The expired point is still refused |
| `RollbackPointUpgradeTest` | Doubtful points are [withheld instead of deleted](bug-operations-1-upgrade-deletes-rollback-points.md). It asserts both the listed and the kept ones |
| `PartitionMoverTest` | A move whose target lost steps [copies again](bug-operator-1-move-after-lost-commits.md) instead of refusing. It still requires the zone |
| `EdgeStoreTest` | A replay deletes the frames after a gap, so the test appends them again. Same final assertions |
| `SweepTest`, `SweepAnswersTest` | A pass stores its import's version. Two cases now change rows by hand, and `SweepMatcherTest` has those of imports |

## As strict or stricter

| Test | Verdict |
| --- | --- |
| `LateRequests`, `Writer`, `Domain`, `RetryGuardTest` | Stricter: a copy for a deleted zone [may no longer be refused](bug-K38-copy-after-deletion.md) |
| `Simulation`, `SimulationTest`, `HistoryGenerator`, `ModelSnapshot`, `Oracle` | Stricter: the same seeds, fault rates and limits, a second series of handovers and two more planted bugs. Undo keys are exempt from `CORRUPT_KEYS` and `NoRedundantWrite`, so no schedule damages one |
| `ShardSimulation`, `SimulatedNode` | As strict: every new exemption applies only to the new series. Reuse of a timeline id now fails |
| `FailoverRulesTest` | Stricter: a force file must be discarded, where it only had to have no effect |
| `TombstoneRunsTest` | Stricter: the first query must succeed, where it was repeated |
| `DurabilityCheckTest` | As strict. The standby's case lost `@KnownBug`, and first waits until the shard knows the standby. A standby that does not answer is [outside the check](bug-K40-durability-between-probes.md) |
| `UncommittedTailTest` | Stricter: seven committed records instead of any seven, with the same timeout. It was changed [after a failure](bug-ci-uncommitted-tail-race.md) that came from its own set-up |
| `DatabasePartitionTest` | As strict. Edits are saved [before the forced promotion](bug-forced-promotion-beside-cut-off-pair.md), and all must be served after it |
| `DamagedWalTest`, `ServerFailoverTest`, `TestShard` | As strict: the same processes are paused, [outside a spinlock](bug-ci-paused-spinlock.md) |
| `StoreClientTest`, `RemoteLogWriterTest` | The same assertions and limits, on a scripted clock. They no longer use real time |
| `LostRootsTest` | Cases were added. Those that stop the API node first wait for an outbox scan; a loss that no node has recorded is a known issue |
| `RevocationRestoreTest`, `StalledSessionTest`, `ReleaseTest`, `BindComparisonTest`, `TakeoverRaceTest`, `TieBreakerTest` | Stricter: a wait or an exemption was removed, or assertions were added |
| `ClientCommandsTest` | One case checks the exit code without the message, for twice as many inputs |
| `KafkaPatchesTest`, `ZoneFileTransferTest`, `DegradedBrokerTest`, `DataLossRecoveryTest`, `ShardRestoreTest`, `RestoreFromBackupTest`, `BuilderFixture`, `AuditTest`, `TestPostgres`, `LostEdgeLogTest` | Code moved into helpers. No assertion was lost |
| `TestBatches`, `FormatTest`, `WorkQueueTest`, `GroupSelectorTest`, `OutboxReconcilerTest`, `ZoneTransferTest`, `PostgresSnapshotTest`, `GenerationStorageTest`, `QueryCacheTest`, `SnapshotPlanTest`, `KafkaOptionsTest`, `ApiClientTest`, `TimelineFilesTest` | They follow new signatures, fields, queries or names |

## Tests that had not been seen to fail

Each failed with one line of its fix undone, and passed with it.

| Test | Undone | Failure |
| --- | --- | --- |
| `TieBreakerTest.letsTheOtherRootWinAfterFurtherAuditsIfTheTieReturns` | The first root always wins | The winner's index |
| `BulkWindowTest.countsNoUndoKeysOfABatch` | Undo keys count | The count. It does not show the activation's delay |
| `DataLossRecoveryTest.restoresOntoFewerShardsBesideTheSameKafka` | The lower shard count is not logged | The wait for that count |
| `DeploymentTest.exportsTheExpiryOfTheCertificateThatTheBrokerPresents` | Nodes do not watch the brokers | The wait for the metric. It does not compare the value |

## Not reviewed

`AcceptLimiterTest`, `BuilderTest`, `MissingDomainTest`, `PurgeEvidenceTest`, `ReplayedPrefixTest`, `ScriptedDomain`, `StoredRecordTest` and most rewrites of `SweepMatcherTest` were not read commit by commit.

## After 539d37d6

Two further reviews (model-run) read the changed tests of the API, the restore and failover, and found them as strict, with these exceptions.

| Test | Verdict |
| --- | --- |
| `AbstractFailoverTest` | The same assertions. Its set-up waits until etcd's start times are recorded, so it omits the 3 s in which a restarting agent needs both peers |
| The former expected failure of `FailoverSimulationTest` | It aims at the fault and also requires recovery. It runs 10,007 seeds instead of up to 200,000, and has no mistaken force file, which beside an old disk can lose commits |
| `SweepMatcherTest.servesAnEditOfTheWildcardOnBothSidesOfTheCursor` | Unchanged, and now [an expected failure](bug-core-3-sweep-denies-name.md) |

## From `9b5ac332` to `5070c3fe`

A review (model-run), which wrote none of the code, read the removed and changed lines of every modified or deleted test and checker file, as one diff. It ran no system test, and read of the added tests only
`ImageTest`, `ImageAnswersTest` and `RandomImageHistoryTest`. The last three rows of "Changed on purpose" are of later commits.

### Weaker without need

| Test | What was lost | Result |
| --- | --- | --- |
| `Invariants` | A name that was changed by hand could hold any bytes while its zone was unverified: `MonotonicName` was gone, and `NoEarlyInSync` covered only held zones | Restored. With a planted bug that reports such a rebuild as in sync, 95 of 6,000 schedules fail, and none did before. Without it, 40,000 passed |
| `OwnerInvariants` | `CompleteOwner` accepted a held zone that was served before, even after it lost and regained the domain | The former check is back beside the new one, and passed in the same schedules |
| `FirstBuildTest` | Every first build now withholds a held zone, so the cases `restore` and `failure` no longer differed from the default | They also require an unknown owner. `refill` is gone with the builder's read of that key |
| `ActivationTest` | The takeover by creation that is merged with an import had only its staged case | The unstaged case is added |
| `CpuMeterTest` | No input exceeded all cores | One does again |
| `StoreAvailabilityTest` | An assertion became part of the wait, so the test passes if the scan ends before the first read | `ActivationTest.doesNotWaitForTheScanOfARequestedRebuild` checks the rule without a race |
| `BuilderTest.writesNoUnchangedName` | The scope and `rows_read`. The unchanged import no longer reaches the builder's comparison | **Not restored by this review** |
| `BuilderTest`, the held zone | No test reads a delayed zone's `progress`, which is now 0 or 0.5 | **Not restored by this review** |
| `LargeZoneTest` | The session is terminated between pages, where it was inside a snapshot | A second test terminates it inside a snapshot |

### Changed on purpose

| Test | Verdict |
| --- | --- |
| `SweepMatcherTest`, `DelayedZone`, `RandomDelayedZoneTest` | Stricter: the cases of `image-answers.txt`, with those of four known issues, allow no SERVFAIL and no mixture. They use no builder, whose bytes `ExactBytes` checks. The random test has 20 seeds instead of 200, and passed once with 200 |
| `SweepTest`, `RateControllerTest`, `SweepRateLimitTest`, `StoreLoadTest`, `WorkQueueTest`, `BulkWindowTest`, `TombstoneRunsTest`, `alerts_test.yml` | The dropped cases tested deleted code. The other limits are the same |
| `SimulationTest`, `Simulation`, `Fault`, `HistoryGenerator`, `SimulatedBuilder`, `ModelStore`, `ModelSnapshot`, `ModelDatabase`, `ScriptedDomain`, `RandomHistoryTest`, `ScopeMinimalityTest`, `ScopeOracle` | The same seeds and counts, with one more fault and planted bug. `OMITS_UNCHANGED_NAMES` now breaks `ExactBytes`, so no committed planted bug breaks `NoEarlyInSync` |
| `NeighborIsolationTest`, `UnverifiedZoneTest` (was `SweepAnswersTest`), `BuildBudgetTest`, `MissingDomainTest` | As strict. The plain purge has 20 names instead of 200, still above `maxPointDeletes` |
| Other cases of `BuilderTest`, `OperationsPageTest`, `AuditTest` | As strict: blocked images replace the rate limit. Ten zones must finish, where four sweeps had to advance together. Their imports are too small to be staged, so the scan still reads standbys |
| `OrderChecks`, `KeyChecks`, `DomainModel`, `Observer`, `EdgeReader`, `Promise`, `Report`, `WriteOrder` | Stricter: all names of a node must fit one version. It may be below the reported one only before an import that needs an image, whether that was staged or not, and never after an `in_sync` claim |
| `Workload`, `OperationGenerator`, `Operation`, `Writer`, `Domain` | More kinds of writes. The giant's rebuilds fell from 1/4 to 1/8, rollbacks from 1/3 to 1/4, and a quarter of its sampled names are never edited |
| `PlantedBugTest`, `PlantedBug`, `CorruptingProxy` | Stricter: five more bugs, and a control run with a held zone |
| `ConcurrentImportTest`, `ZoneFileTransferTest`, `ZoneTransferTest`, the rest of `LargeZoneTest` | Kept edits and streams. A stream fails where a copy restarted |
| `MisreadRecordsTest`, `ProviderExportTest`, `PublicZoneFilesTest` | They require the refusal. The first two also keep the records and warnings with `allow_lossy` |
| `ProductInterfaceTest`, `CloudflareApiTest`, `ClientCommandsTest`, `ZoneFileParserTest`, `test-upgrade.sh` | Two new settings that SQL cannot set, a new error code, new commands, the serial, and the builders' upgrade step |
| `ZoneTimeline` | Kept edits. Since 728e1129, it and the manual say that a rollback restores the settings that an import *set*, not only those that it changed. `9b5ac332` did so too |
| `BlockedCommandsTest` | The same assertions. The frozen backup first reads the larger schema |
| `BlockedImages`, `TransferNode` | Set-up only |

### As strict or stricter

New signatures, names, flags or cases, with no assertion lost: `GroupBuildTest`, `GroupSelectorTest`, `Oracle`, `PurgeEvidenceTest`, `RetryPolicyTest`, `MemoryDnsStore`, `EdgeStoreTest`, `GuardShortcutTest`, `QueryCacheTest`,
`RocksSettingsTest`, `TestBatches`, `FormatTest`, `CloudflareRecordsTest`, `OutboxReconcilerTest`, `WriteRulesTest`, `LongImportTest`, `OverloadedImportTest`, `ParsedZone`, `ClusterSizeTest`, `FlushRecorder`, `MirroredLoad`,
`PartitionMoverTest`, `SnapshotPlanTest`, `BackupCommandsTest`, `BrokerPairTest`, `DamagedBatchTest`, `MachineReplacementTest`, `RepeatedBootstrapTest`, `DnsUpdateClientsTest`, `UpdateTarget`, `CheckCommand`, `ApiCaller`,
`DatabaseClient`, `FaultInjector`, `FaultKind`, `LocalNodes`, `Event` and `CounterWatch`.
