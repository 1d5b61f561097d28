# A restore deadlocked with imports

Found by an independent test (model-run). An import locks `rrsets` before `detached_generations`, and writes do the opposite, so no order suits both.

The restore now gives its locks up after 800 ms, before a deadlock is detected, and tries again for 5 minutes. It first takes a lock that blocks no writer, so that it waits for a vacuum without stopping writes.

`ShardRestoreTest.yieldsToAnImportThatLocksInTheOppositeOrder` failed before the fix.
