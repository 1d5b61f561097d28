# A restore exited with 0 early if its partitions moved

Found by an independent test (model-run). Cause and fix are in [backup-3](bug-backup-3-repeated-restore-exits-early.md).

`PartitionMoverTest.listsEveryRestoredDomainAcrossAMove` covers the scan that replaced the faulty query, so it cannot run on the old code.
