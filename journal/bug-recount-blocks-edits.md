# The record counter blocked a zone's edits

`PrefillTest` failed once on a loaded machine: an edit got 503 after 30 lock timeouts in 30 s on its row of `zones`.
No log names the lock's holder. The edit had its domain's lock, and only `RecordCounter` locks a zone without that.

Its update joined a batch of 1,000 counts with `zones` twice. If a vacuum has seen pages but no live row, the planner expects one row however the table grows, until the next analysis.
It then scans `zones` in the outer loop of both joins, which takes cubic time. A new shard can get such statistics from writes that were rolled back before its first zone.

| Statistics of 6,000 zones | Joins | **A lateral lock, and an update by `id = ANY`** |
| --- | --- | --- |
| None, current, or from one live row (13 variants) | 31 to 74 ms | 33 to 62 ms |
| From pages without a live row (9 variants) | Cancelled after 2 s | 32 to 52 ms |

These are single runs in `psql` on a loaded machine. The first guess, stale statistics alone, did not reproduce it.
`RecordCounterTest` now sets such statistics. `PrefillTest` is unchanged.
