# The purge of an emptied giant delayed its neighbors

Found by an independent test (model-run). Their p99 was 13 and 52 s in two of three runs.

**Cause.** A purge lists up to 129 keys, and that scan skipped 50M tombstones. The read timed out, and the whole group was
retried.

**Fix.** Scans for purges, and all scans of a shared group, end at 1,000 tombstones in a row. The purge is then a range delete,
and a full build is isolated. If a read times out although a probe of the store answers within 1 s, each domain of the group is
isolated (`RetryPolicyTest`). Moving purges to the bulk lane was rejected: the scan would still time out, and any build can
discover a purge.

**Tests.** `TombstoneRunsTest.endsALimitedScanAtALongRunOfTombstones` and
`BuildBudgetTest.limitsTheTombstonesOfEveryScanInASharedBuild` failed with the limit disabled. In one run at 50M records (load
average 33), the deletion took 0.1 s and the neighbors had a p99 of 0.05 s.

**Other scans.** Isolated full builds, sweeps and audits scanned without a limit, and nothing started a compaction, so by reading each retry
could time out again. `PageScan` ends a page at 200,000 tombstones in a row and compacts them. A page that begins with such a run must still
make progress, so it passes the run and may time out until that compaction ends.
`TombstoneRunsTest.endsAPageAtALongRunOfTombstonesAndCompactsIt` failed with the old scan. An import of a small file now
[empties a giant with a range delete](bug-builder-5-small-file-not-atomic.md), which leaves no such run.
