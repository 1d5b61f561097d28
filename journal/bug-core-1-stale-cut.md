# An edit was `in_sync` while a removed delegation hid it

Found by an independent test (model-run). An import removed an NS or DNAME, and an edit below it was reported as served before the
sweep had reached the cut.

**Fix.** For an edit of a `delayed` zone, `StaleCutFinder` reads the ancestors of its names from the store. If one has a cut that
the database lacks, the edit is `delayed`. Writing the ancestors with the edit was rejected: removing the cut early would give
NXDOMAIN for the imported names below it until the sweep arrives.

**Test.** `SweepAnswersTest.findsAnEditBelowACutThatTheImportRemoved`. It failed with the fix disabled, and the reproducer holds
(one run).

**Costs.** Such an edit waits for the sweep. So does the status of one with over 20,000 ancestors, or over 4 MiB at them.
