# A second restore of a lost shard dropped the backup's idempotency keys

Found by an independent test (model-run). After an older and then a newer backup were restored, a repeated write was applied again and undid a later one.

The restore inserted no change at or below the live version, so as not to contradict the history that the edge serves, and the first restore had raised that version.
No build reads a change below the edge's version, so those are now inserted, in place of a row of another history if there is one.

`ShardRestoreTest.restoresTheIdempotencyKeysOverAnotherHistory` failed before the fix. A key is still lost if its version lies between the edge's and the live one of another history.
