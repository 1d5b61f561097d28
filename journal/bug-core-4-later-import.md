# An activation waited for a later import

Found by an independent test (model-run). If one build merged both, the domain was REFUSED for the whole sweep.

The flag ignored the order of merged changes; see [the rule for the domain key](bug-builds-8-merged-suspension.md). Test:
`ActivationTest.servesAnActivationThatIsMergedWithALaterImport`. It failed with the fix disabled, and the reproducer holds (one
run).
