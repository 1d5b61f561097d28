# A write that a restore or `accept-history` undid was `in_sync`

Found by an independent test (model-run). Any later version in the database's history counted as covering a change, also across a restore. A skipped number looked like an expired change.

`domains.undone_versions` now holds the numbers between the version that a recovery continues from and the one that it writes. A backup carries it, so a restore of a newer backup
revives the versions that an older one undid. The status request reads it in place of its second read of the change, and answers 410. `failed` would not do: clients wait for it to end.

Deleting the undone `changes` was rejected, because they prove the edge's version, and a marker in `changes` because a poll would have to scan for it.

`ShardRestoreTest.recordsTheVersionsThatEachRestoreUndoes` and `WriteRulesTest.raisesVersionAboveAcceptedHistory` failed without the ranges, and `DataLossRecoveryTest` checks the replies.
A number that a forked database has used again names the new change, because the request carries no token.
The tester's script holds (one run of each kind of recovery).
