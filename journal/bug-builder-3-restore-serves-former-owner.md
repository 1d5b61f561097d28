# A restore into a new deployment served a former owner

Found by a review (model-run) of [the rule for the domain key](bug-builds-8-merged-suspension.md). A zone that the backup has as
`moved` answered until the sweep of its successor ended.

**Cause.** With an empty store, `OwnerSelector` replayed all retained changes from version 0, and served the newest activation
whose zone was complete. An earlier store had long passed that version. A backup holds the changes that have an idempotency key.

**Fix.** A domain's first build serves the activation of the current owner only.

**Tests.** `FirstBuildTest.servesNoFormerOwner` and the invariant `NoFormerOwnerInFirstBuild`. Both failed without the fix. The
review's script holds.

**Cost.** If a new domain changes its owner before its first build, it is not served until the last owner is complete.
