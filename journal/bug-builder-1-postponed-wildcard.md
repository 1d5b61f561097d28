# A removed wildcard answered for deleted names, or was never deleted

Found by a review (model-run) of the fix for [core-3](bug-core-3-sweep-denies-name.md), which postponed a sweep's deletion of a wildcard.

- A name that the import or an `in_sync` edit had deleted got the old wildcard's address, which it had in no version.
- The postponement was implied by the cursor. An f822414 builder that continued the sweep during an upgrade never deleted the wildcard.

**Fix.** The postponement is undone. A wrong address and a key that stays are worse than a temporary NXDOMAIN. Postponing the
deleted names as well needs unbounded state, and does not help with an older builder.

**Test.** `SweepAnswersTest.deletesAWildcardBeforeTheRemovedNamesThatItWouldMatch` failed with the postponement. The review's
cases `removed_name` and `deleted_name` hold (one run).

**Cost.** core-3 is open again.
