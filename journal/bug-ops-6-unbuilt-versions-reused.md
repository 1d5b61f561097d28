# The restore of a lost shard reused versions that were saved but not built

- **Found by** an independent test (model-run). Versions 3 to 5 were saved while the builder was down, and the shard was lost. After the restore the next write got 3, and the status of the undone write was `in_sync`.
- **Cause.** The restore knew only the backup's, the shard's and the edge's versions. These were only in the change log.
- **Fix.** For an empty shard it reads the events after the builders' committed offsets, before it reads the edge, and continues above them. Earlier events are on the edge, or belong to a `failed` domain, which skips 10^8 versions.
  If the log is unreadable three times, every domain of the shard skips 10^8, because that must not prevent a restore. The same bound limits a forged event.
- **Rejected.** Always skipping would rebuild every domain of the shard, and change every serial.
- **Tests.** `DataLossRecoveryTest.skipsTheVersionsThatALostShardHadSavedButNoBuilderHadBuilt` failed without the fix. `ShardRestoreTest.raisesVersionsAboveUnbuiltOnes` and `skipsVersionsIfTheChangeLogIsUnreadable` test the SQL. No test restores a `failed` domain.
- **Cost.** The restore reads the builders' backlog once. Not measured.
- **What remains.** If Kafka is lost too, nothing records the unbuilt versions of a domain that the edge store still has.

The tester's script holds (one run).
