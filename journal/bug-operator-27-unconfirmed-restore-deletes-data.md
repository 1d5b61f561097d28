# `restore` without `--yes` deleted zones that were saved while it loaded

Found by an independent test (model-run). The command checked that the deployment was empty only before the load, which takes minutes.

Each shard now checks again under the locks of its transaction, credentials included. Other shards may be restored by then; the message says so.

`ShardRestoreTest.keepsDataThatAnEmptyShardReceivesDuringAnUnconfirmedRestore` failed without the check.
The tester's script holds (one run).
