# A move continued after one of its shards had lost commits

Found by an independent test (model-run). A target that went back during the copy ended with 18,912 of 20,000 records. A source that went back left rows of its lost commits on the
target, where the cleaner later deleted a live generation (operator-6).

The cursor and the captured keys are only on the source, and nothing tied them to the target's rows. Both shards now count the steps. The target accepts the next number, or the same number from the same run of the
source's server. Otherwise the mover deletes the target's rows and copies again. It refuses if the target already owns the partitions.

A first version accepted any repeated step. That misses a source which lost exactly the last step together with commits that the step had copied. The cost of the stricter rule: a failover of the source between a step's two commits restarts the copy.

Tests: `PartitionMoverTest.keepsNoRowOfACommitThatTheSourceLostWithTheLastStep`, which failed with the first version, and `copiesAgainAfterTheTargetHasLostSteps`.
