# An added DNAME moved a swept name back

- **Found by** an independent test (model-run), with a fuzzer and then staged. An import changed a wildcard, and a swept name got the new records. An edit then added a DNAME above that name, with an unswept target. The name got the old records again.
- **Cause.** Such an edit is `delayed`, so the older versions lack it. The query could not be answered in the newest version, and fell back to one without the DNAME.
- **Fix.** No fallback if an alias of the chain is below a cut in this layer and below a delayed edit (`LayerVersion.isBelowDelayedCut`).
- **Cost.** SERVFAIL for those names until the sweep reaches the target, as for other [edits that lead to a DNAME](bug-late-4-unchanged-alias-fails.md).
- **Test.** A case of `SweepMatcherTest.doesNotReturnToTheOldZoneWhenAnEditLeadsToAnUnwrittenName` got the old answer without the fix.
