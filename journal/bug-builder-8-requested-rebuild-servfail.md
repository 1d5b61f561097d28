# A requested rebuild in a first build gave SERVFAIL

A cost of [builder-2](bug-builder-2-new-child-zone-servfail.md). A first build took any `rebuild` change for a restore, so a new child
zone's parent did not answer until the child's sweep ended.

**Fix.** A restore's change has the previous token 0, as it had in f822414, and no other `rebuild` has.

**Test.** `FirstBuildTest.letsTheParentZoneAnswerAfterARequestedRebuild` failed without the fix. `reportsAnUnknownOwnerForARestoredDomain`
modelled a restore as an accepted history; it now commits the change that `restore` commits, with the same assertions.
