# A sweep of the previous release denied names that both versions have

- **Found by** an independent test (model-run). After an upgrade from `f822414` with an open sweep, names that both versions answer got NXDOMAIN, and an alias got a wildcard's address. `f822414` gives the same answers.
- **Cause.** That release saved no [undo log](bug-late-4-unchanged-alias-fails.md), so the old values are gone, and the node answered from the stored keys. Its builders also drop the log of a sweep that they take over.
  A later import by a new builder took the mixed keys for its base.
- **Fix.** A sweep's state has the flag `is_logged`, which an older builder neither sets nor keeps. Without it, the node proves a denial or a wildcard match from the cursor (`UnloggedSweep`): either all names that it reads are swept,
  or its closest encloser and its aliases are all unswept and no change has followed the import. Anything else gets SERVFAIL, and a later layer has no base. A requested rebuild, and a sweep that has not moved, answer as before.
- **Rejected.** Inferring an older builder from "an import's pass without a log". A new builder's sweep has that state too, when a rebuild extends it.
- **Cost.** Until the cursor passes them, absent names and wildcard matches of such a zone get SERVFAIL, even if the import changes nothing. The node cannot know that. If the sweep is `failed`, that lasts until the row is corrected.
  After a second import by an old builder, it applies to the swept names too, until the second pass reaches them.
- **Not provable.** A name with stored records is still answered with them, although a cut that the sweep has removed may have occluded them.
- **Orphaned keys** (a lead from a review, confirmed by the test). The keys of a dropped log stayed on disk. They are never read. The batch that ends a sweep without the flag now deletes the zone's undo keys.
  If an old builder ends it, they stay until the zone's next large import.
- **Tests.** `SweepMatcherTest`: `deniesNoNameInASweepWithoutAnUndoLog`, `takesNoBaseFromASweepWithoutAnUndoLog` and `deletesTheKeysOfAnUndoLogThatAnOlderBuilderDropped` failed without the fix. Two more tests cover the answers that must not fail.
- **Edits** of such a sweep write no markers. A deleted name or an alias to an absent name that the cursor has not passed gets SERVFAIL until then, although the edit is `in_sync` (an independent test, model-run).
- **Open** (the same test). `f822414` stores a second import of a zone whose activation waits like a requested rebuild. In its second pass the node takes the keys for one version, and denied a name of both imports for 2 s.
  Nothing in the state tells the two apart. Treating every old rebuild as an import would fail the wildcards of zones that do not change, so it was not built. `deniesNoNameOfAnImportThatAnOlderBuilderStoredAsARebuild` is an expected failure.
