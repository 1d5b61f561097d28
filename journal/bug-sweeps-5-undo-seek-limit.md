# A query of a delayed zone could fail while a batch was applied

- **Found by** a review (model-run). `UndoReader` took the result of a bounded seek for a key.
- **Cause.** That seek returns the start of its range after skipping 100 entries, and RocksDB also skips the keys that are newer than a snapshot. A query whose snapshot preceded a batch with many gaps threw an exception and got SERVFAIL. A retry had a newer snapshot.
- **Fix.** The undo log is read with an exact seek. Above 1,000 skipped entries the query moves to the thread for slow queries.
- **Tests.** `SweepMatcherTest.readsTheUndoLogDespiteSeeksThatStopAtTheirLimit` failed first. `TombstoneRunsTest.findsTheFirstKeyBehindTheWritesOfALaterCommit` shows both seeks on RocksDB.
