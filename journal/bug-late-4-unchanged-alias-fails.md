# An unchanged alias of a wildcard match gets SERVFAIL during an import

- **Found by** an independent test (model-run). `www CNAME app` and `* A` are the same in both versions, yet `www` fails while the cursor lies between the two names. This is a regression of the fix for core-3.
- **Cause.** The node cannot tell that case from an import that renames the target, where the wildcard's address would be a wrong answer. The store does not record whether a swept name has changed.
- **Fix.** None yet. The earlier fix stays, because resolvers cache a wrong address for its TTL and SERVFAIL only briefly. A sweep could record that it has changed no alias and deleted no name so far.
- **Test.** `SweepMatcherTest.resolvesAnUnchangedAliasOfAWildcardDuringAnImport`, expected to fail.
