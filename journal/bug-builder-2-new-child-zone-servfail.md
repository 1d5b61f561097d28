# A new child zone made its parent's names SERVFAIL

Found by a review (model-run). A child zone was created and imported while its builder was down, then activated. Names that the
parent zone had answered got SERVFAIL until the sweep ended.

**Cause.** `DomainState.isOwnerUnknown` took every sweep from version 0 for that of a zone which an earlier store had served.

**Fix.** `PendingActivation.isPreviousOwnerKnown` is set if an earlier build knew the owner, or if the first build reads the whole
history and finds no `rebuild` change, which every restore commits. A failed build clears it. A refill needs no flag, because the
store answers SERVFAIL until each domain is served or failed.

**Rejected.** Without a stored flag, the parent would answer for a restored zone, and for a refilled one after its failure ended.

**Tests.** `FirstBuildTest.letsTheParentZoneAnswerForANewDomain` failed without the fix. Two more tests there keep SERVFAIL after a
restore and after a failure. The review's case `child_zone` holds (one run).

**Costs.** One more field in the state, false in older data. A new zone whose first build includes a requested rebuild and its
activation still gets SERVFAIL for the sweep, because that change has the same kind as a restore's.
