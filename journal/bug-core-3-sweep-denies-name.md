# A sweep answered NXDOMAIN for a name that resolves before and after it (partly open)

Found by an independent test (model-run). An import replaced a wildcard with explicit names, and the sweep deleted `*` first.

**Fixed for wildcards.** A range leaves out the deletion of a wildcard whose subtree the cursor is still in. The batch in which
the cursor leaves it, or the pass ends, reads that name again. Those wildcards follow from the cursor, so no state is stored. It
costs a few name lookups in some batches. Test: `SweepAnswersTest.keepsAWildcardUntilTheNamesThatReplaceItAreWritten`. It failed
with the fix disabled, and the reproducer holds (one run).

**Open.** Other answers that depend on two names can still mix: a new CNAME may be written before its target, or an old target
deleted before its CNAME changes. `writesTheTargetOfANewAliasFirst` shows it as an expected failure. Passes for additions, updates
and deletions would triple each sweep and still not order chains. A complete fix writes the import under a second key prefix and
switches at the end, which changes the key format. Neither was attempted.
