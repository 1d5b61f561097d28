# `shards abort` deleted the last rows of a partition

Found by a review (model-run), after a lead of an independent test. A source was started from a copy of a `switched` move, whose partition had later moved back to it. The documented abort finished that move and exited with 0.

The last step took a higher epoch on the target as proof that the rows were safe elsewhere. The source now first takes back the partitions that the newest map gives it, in one commit, so a repeated abort keeps them too.
It does not if it had begun to delete rows, or if the later move has not ended, whose source may have newer ones.

`PartitionMoverTest.keepsTheLastRowsOfASourceThatWentBackIntoAnOlderSwitchedMove` failed before the fix.
