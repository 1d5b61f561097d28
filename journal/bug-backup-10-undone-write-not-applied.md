# A write that a restore undid got 200 and was not applied

Found by an independent test (model-run). The restore kept the request ids of the history that it discarded, so the repeated write was taken for a copy.

The restore now clears the request ids of the domains that it replaces, and sets those that the backup has. With a dump that has no changes, it clears those above the backup's version.

`ShardRestoreTest.clearsOnlyTheIdempotencyKeysOfUndoneWrites` failed before the fix.
