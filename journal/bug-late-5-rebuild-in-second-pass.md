# A rebuild during a second pass resolved an alias to a wildcard

- **Found by** an independent test (model-run). After two overlapping imports, a rebuild was requested during the second pass. An old alias whose target the second import had renamed then got the wildcard's address.
- **Cause.** `Sweep.extend` widens the pass to all names. The key at which the two imports meet was its end, so `isSameImport` took both sides for one import.
- **Fix.** The repeat pass inherits the import of a partial pass, so no two names count as one import until that pass begins.
- **Test.** `SweepMatcherTest.doesNotMatchARenamedAliasTargetWithAWildcardAfterARebuildInTheSecondPass` got `y any` without it. 40,000 simulated schedules hold.
- **Cost.** In that order, such aliases get SERVFAIL for longer, and an activation also waits for the rebuild's repeat pass.
