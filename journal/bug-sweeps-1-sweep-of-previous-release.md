# A sweep of the previous release keeps its mixed answers (open)

- **Found by** an independent test (model-run). After an upgrade from `f822414` with an open sweep, names that both versions answer got NXDOMAIN, and an alias got a wildcard's address. `f822414` gives the same answers.
- **Cause.** That release saved no [undo log](bug-late-4-unchanged-alias-fails.md), so the old values are gone, and the node answers from the stored keys.
- **Not fixed yet.** The upgrade steps say to wait until no zone is `delayed`. Such a sweep could get SERVFAIL for each answer that depends on an absent name.
- **Test.** `SweepMatcherTest.deniesNoNameInASweepWithoutAnUndoLog`, an expected failure.
