# Accepting all forks undid the writes of intact domains

Found by an independent test (model-run). The manual said to take a backup and restore it, which deleted 270 of 419 saved writes on an intact shard.

## Fix

No operation did what the operator needed. `accept-history --all` pages through the edge store's states, applies the builder's own fork test to a later snapshot
of the primary, and accepts the forks through the write path. It does not rely on the `failed` flag, because the auditor can take hours to set it.

For operators who follow the old text, a restore without `--shard` is refused while a domain is flagged as forked.

## Test

`DataLossRecoveryTest.acceptsOnlyForksAndRepeatsARestoreUntilItIsServed`, and `RestoreFromBackupTest` for the refusal. The original script now stops at that refusal, so
a copy runs `accept-history --all` under the same writes, with the same verdict.
