# An activated zone answered from an import that was replaced before the activation

- **Found by** a review of the tests (model-run), which restored an invariant of `f822414`: 28 of 600 random cases with three overlapping imports and an activation after the second.
- **Cause.** A pending activation discarded the base of the undo log, but kept the first import's layer, to which an alias could fall back.
- **Fix.** It also removes each layer that another replaced before the activation. The 600 cases hold.
- **Cost.** Such an alias is answered from the stored keys, or gets the SERVFAIL of [late-4](bug-late-4-unchanged-alias-fails.md).
- **Tests.** `SweepMatcherTest.servesNoImportThatAnotherReplacedBeforeTheActivation` failed without the fix. The simulation checks `CompleteOwner` for imports again.
