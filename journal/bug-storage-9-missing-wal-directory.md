# A node without `pg_wal` never repaired itself

Found by an independent test (model-run).

The preparation of each start threw, which counted as no failure. The agent now creates the missing directory and rewrites a damaged history file. Any
other I/O error in that step counts as a failed start unless the disk is full, so the third leads to a copy.

The test is `DatabaseControlTest.repairsStandbyWithoutWalDirectoryOrWithDamagedHistory`. The reproducer holds.
