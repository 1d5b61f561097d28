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

**Limit.** Isolated full builds and sweeps still scan without a limit, so an import into a just-emptied giant may wait for
compaction.
