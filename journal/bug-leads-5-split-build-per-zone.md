# Another account's bulk edits reordered the owner's edits

Found by an independent test (model-run). A pending zone with over 50,000 edited names made the owner's zone `delayed`, and a
CNAME was served before its target.

**Cause.** Names were counted for the whole domain, and after the overflow the changes of every zone went to the split build.

**Fix.** The owner has its own limit. The other zones share one, and the largest of them is deferred first. `SplitBuild` lists the
deferred versions of each zone; a stored one without that list covers all zones. A zone leaves it when it is deleted or built
whole, which also keeps exact `has_*` flags from being written beside deferred names. After a byte overflow, the limits of the
other zones are lowered before the owner's. A split build now also advances in a batch that extends it.

**Tests.** `ActivationTest.keepsTheOwnerOutOfAnotherZonesSplitBuild` and
`BuildBudgetTest.keepsTheOwnersEditAtomicIfAnotherZoneOverflowsTheBatch`. Both failed with the fix disabled, and the reproducer
holds (one run).

**Cost.** One batch may have twice as many names.
