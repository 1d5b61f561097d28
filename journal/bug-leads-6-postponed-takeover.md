# A former owner's bulk edits postponed a takeover

Found by an independent test (model-run). The activation of a one-record zone was `delayed` for 39 s.

Any open split build withheld the new owner. It now has [ranges for each zone](bug-leads-5-split-build-per-zone.md), which [the
rule for the domain key](bug-builds-8-merged-suspension.md) uses. Test:
`ActivationTest.doesNotWaitForTheSplitBuildOfTheFormerOwner`. It failed with the fix disabled, and the reproducer holds (one run).
The activation took 1.4 s.
