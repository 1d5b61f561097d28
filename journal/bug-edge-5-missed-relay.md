# A relay of a lost log counted as in sync

- **Found by** an independent test (model-run). It had been cut off during a refill, and kept serving old data.
- **Cause.** Its position in the previous log was above the new log's end.
- **Fix.** Logs have ids, and the relay installs a checkpoint of the later one. See [log-restart.md](log-restart.md).
- **Test.** `LostEdgeLogTest`, `SyncStatusTest`.
