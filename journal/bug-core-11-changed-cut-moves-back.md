# The removal of a changed cut moves an alias back (open)

- **Found by** an independent test (model-run). An import changes a cut's name servers, and has an alias below the cut whose target is not swept yet. An edit removes the cut. The alias goes from the new referral back to the old one. A changed DNAME does the same.
- **Cause.** `LayerVersion.isBelowRemovedCut` allows the fallback if the previous version has any cut there. The log does not keep the removed cut's records, so it cannot tell whether they were the same.
- **Failed attempt.** Without that exception this case gets SERVFAIL, but so do aliases below an unchanged cut, which `RandomDelayedZoneTest` requires to be answered. A further marker kind could tell the two apart; it was not built.
- **Test.** `SweepMatcherTest.doesNotReturnToTheOldReferralWhenAnEditRemovesAChangedCut`, an expected failure.
