# A sweep whose import was lost was never flagged

Found by an independent test (model-run). Also K43. After a physical restore the zone stayed `delayed`, and `accept-history`
answered 409.

The scan took a primary behind the sweep for a lagging standby, and nothing queued a build. A turn now queues one if the primary
lags or lacks the zone, and that build flags the fork. Test: `BuilderTest.flagsASweepWhoseImportTheDatabaseHasLost`. It failed
with the fix disabled, and the reproducer holds (one run).

The first version of the test also passed without the fix, probably because the import's event was replayed. It now lets the sweep
advance before it kills the builders.
