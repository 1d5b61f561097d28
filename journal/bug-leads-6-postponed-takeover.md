# A former owner's bulk edits postponed a takeover

Found by an independent test (model-run). The activation of a one-record zone was `delayed` for 39 s.

Any open split build withheld the new owner. It now has [ranges for each zone](bug-leads-5-split-build-per-zone.md), which [the
rule for the domain key](bug-builds-8-merged-suspension.md) uses. Test:
`ActivationTest.doesNotWaitForTheSplitBuildOfTheFormerOwner`. It failed with the fix disabled, and the reproducer holds (one run).
The activation took 1.4 s.

**A regression.** With the [undo log](bug-late-4-unchanged-alias-fails.md) the activation took 14.6 to 16.7 s in three of four runs. The pause after a bulk batch is
at most a second for 10,000 keys, and an edit of 50,000 names beside a split build now had up to three keys for each. Pacing counts no undo keys (`BulkWindowTest`).
