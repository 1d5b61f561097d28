# An active creation waits for a later import

Found by an independent test (model-run). If one build merges the creation of an active zone and a large import, the domain is REFUSED
until the sweep ends. Its changes are `delayed` meanwhile.

**Fixed for a domain that the store has.** Another independent test showed the same for a takeover. There the creation is provably new, and no longer
counts as an import. `ActivationTest.servesATakeoverByCreationThatIsMergedWithALaterImport` failed without that.

**Fixed later for a domain's first build.** A refill of the store makes the same first build, for a zone that an earlier store served whole. Serving it at once
would deny its unswept names, so the fix needs proof that no store has served the zone. The store's fill mark is that proof: a filled store has a state for every domain of an
earlier one. A first build now treats the creation as new if the store is filled, the chain of changes is complete and has no restore, and no build of the domain has failed.
The mark may be read after the domain's state, because a fill in between writes that state, and the guard then rejects the batch.

**Wrong at first.** The simulation (`NoFormerOwnerInFirstBuild`, seed 2726) showed that the creation was then also served if the zone had since lost the domain and regained it.
A first build now waits for the last activation.

**Rejected.** Always serving the creation, and keeping the store unfilled until the served zone's sweep ends: repeated imports of one giant could then keep all zones unserved.

**Cost.** One more store read in an isolated first build.

**Tests.** `FirstBuildTest.servesAnActiveCreationThatIsMergedWithALaterImport` was an expected failure. `withholdsAnActiveCreationThatAnEarlierStoreMayHaveServed` covers the three exceptions.
