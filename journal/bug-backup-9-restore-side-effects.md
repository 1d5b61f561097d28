# Four side effects of restoring a lost shard

Found by an independent test (model-run). The original script's four checks pass after these fixes.

| Effect | Cause | Fix |
| --- | --- | --- |
| A copy of an old write was saved again | The dump omitted `changes` | It has them, and a restore loads those with a request id. Dumps grow by the retained changes |
| The next setting change swept the zone | `accepted_token` was set for a kept version | It is 0 then |
| API nodes refused each other's forwarded writes | They read the token once | They read it every 10 s |
| An account with zones was not listed | Accounts came only from the dump, and were cached forever | A restore adds the accounts of all zones, and the cache expires after a minute |

A domain with an open split build no longer keeps its version, because the names of its changes are lost. That was a lead of the same test, and was not reproduced.

`ShardRestoreTest.givesAnEmptyShardTheIdempotencyKeysOfTheBackup` failed before the fix. Backups of the previous release have no keys to restore.
