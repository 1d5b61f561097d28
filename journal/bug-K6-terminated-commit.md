# A terminated session exposed an unreplicated commit

Found by a review, and shown by an independent test (model-run).

`StalledSessions` can end a session that has just begun its `COMMIT`. A builder published that commit, and a failover discarded it. The check and the
signal cannot be made atomic, so the race remains, and the fix of [storage-1](bug-storage-1-unreplicated-commit.md) makes it harmless.
`ConfirmedReadTest.returnsNoResultThatAFailoverDiscards` terminates a waiting commit, and failed without the fix. The reproducer holds (one run, three
trials).
