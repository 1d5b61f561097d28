# A repeated restore exited with 0 before the data was served

Found by an independent test (model-run). The second run found no differing domain, and it followed only the changes of its own transaction.

The command now follows every domain of the restored partitions (`DomainVersionScan`), with at most about 200,000 pending in memory. It reads through the fence, so a move
right after the commit, which gives the changes new transaction ids, cannot hide them either. A failed domain that did not differ now makes the command exit with 3.

Test: `DataLossRecoveryTest.acceptsOnlyForksAndRepeatsARestoreUntilItIsServed`.
