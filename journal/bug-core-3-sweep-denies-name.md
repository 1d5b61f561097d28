# A sweep answers NXDOMAIN for a name that resolves before and after it (open)

Found by an independent test (model-run). An import replaced a wildcard with explicit names, and the sweep deleted `*` first.
Other answers that depend on two names mix too: a new CNAME may be written before its target, or an old target deleted before its
CNAME changes. A name that an `in_sync` edit deleted matches a removed wildcard until the sweep reaches that wildcard.

**A failed fix.** A range left out the deletion of a wildcard until the cursor had left its subtree. The reproducer held, but names
one label deeper still got NXDOMAIN. The fix caused [two worse bugs](bug-builder-1-postponed-wildcard.md) and was undone.

**Tests.** `keepsAWildcardUntilTheNamesThatReplaceItAreWritten`, `findsADeletedNameThatARemovedWildcardStillMatches` and
`writesTheTargetOfANewAliasFirst` in `SweepAnswersTest` are
expected failures.

**Left to try.** Passes for additions, updates and deletions would triple each sweep and still not order chains. A complete fix
writes the import under a second key prefix and switches at the end, which changes the key format. Neither was attempted.
