# A sweep answered NXDOMAIN for a name that resolves before and after it

Found by an independent test (model-run). An import replaced a wildcard with explicit names, and the sweep deleted `*` first.

**Cause.** Each key was old or new, but an answer reads several: the name, the cuts at its ancestors, the existence of those
ancestors, and their wildcards. All of these sort before the name, so the sweep changed them first.

**Fix.** Every such key that is below the cursor, for a name that is not, is an ancestor of the cursor or the wildcard of one. The
sweep keeps their old values and their old and new existence in its state (`SweepBoundary`). `SweepMatcher` answers a name from the
cursor on with the old state, and any other with the new one. The keys and their order are unchanged, so an older builder can finish the sweep.
What cannot be proven gets SERVFAIL: an alias to an absent name, an absent name in a split build, and the cases of docs/dns.md.
`StaleCutFinder` reports an edit as `delayed` while an old wildcard answers for its name.

**Failed and rejected.**

- Postponing the deletion of a wildcard caused [two worse bugs](bug-builder-1-postponed-wildcard.md) and was undone.
- Additions before removals: the first `n0.eu` makes `eu` exist, so `*` stops matching its unwritten siblings.
- SERVFAIL for every unproven name would take a wildcard out of DNS for each import, even an unchanged one.
- A second key prefix with a switch at the end writes every key of every import.

**Tests.** `SweepMatcherTest` checks the answers after each name of a sweep, also for 200 random pairs of zones. 12 of its first 17
cases failed with the matcher disabled. It replaces two expected failures of `SweepAnswersTest` that asserted an order of keys; the
third now passes. `sweep_denies_existing_name.py` and the four cases of `sweep_answers.py` hold (one run each).

**Costs.** The SERVFAILs. A query of a `delayed` zone reads and decodes the domain's state; that was not measured. Edge nodes must be
upgraded before builders, as before. A sweep that an older builder has touched has no boundary, and answers as it did.

**Second step.** A name that an edit deleted still matched a removed wildcard that the sweep had not reached. Such an edit now compares the unswept
wildcards above its names, and the boundary lists those that differ. A split build has no boundary, so its wildcard matches get SERVFAIL too. So does
a referral whose required glue is unwritten, which another independent test found (tc-1).

**Third step.** A random test of overlapping imports (`answersFromOneOfTheZonesOfOverlappingImports`) then failed: the first import's names made an
ancestor of the cursor seem to exist. Such ancestors are now `mixedNames` until both imports have a name under them. 8,000 random cases passed.

**Not covered, by reading.** If a second import changes a cut at an ancestor of the cursor, a record that this cut occludes can be answered with its own
stored value. The test has no cuts for that reason.

**A review of the fix** (model-run) found too many SERVFAILs, and two wrong answers that were left. Each change has a test in `SweepMatcherTest` that failed first.

| Find | Change |
| --- | --- |
| ra-1: an unchanged wildcard got SERVFAIL for a whole split build | That part of the second step is undone. **Open:** a wildcard that a later edit adds or removes can match a name of the split build (an expected failure) |
| ra-2: so did every wildcard match after 2,000 deletions | A wildcard that both zones have keeps answering. The deleted names get its old value, and their edit is `delayed` |
| ra-2: the same after a second import that changes a wildcard which the cursor has passed | **Kept as a cost.** Serving the first import's wildcard was tried, and the random test showed an answer of no version |
| A requested rebuild made a dangling alias SERVFAIL | A sweep without an import is answered from the stored keys |
| ra-3: an old alias matched the wildcard after its target was deleted | SERVFAIL if the target has no records and is on the other side of the cursor. That also hits an unchanged alias to a wildcard's name |
| ra-4: deleting a served former owner dropped its boundary | A retained zone keeps its sweep |

Its random script also saw occluded records after overlapping imports, and 5 of 45,418 answers in which a deleted name matched a new wildcard above an unwritten parent. These are not fixed.

**Replaced.** An [undo log](bug-late-4-unchanged-alias-fails.md) has since replaced the boundary, and ends these cases.

## The remainder: edits beside an import

- **Wildcards.** An edit that added or changed a wildcard was also written into the old zone, so a name that the import had yet to add got records that no version gives it.
  No earlier version now gets such an edit. It is served for the wildcard's own name and the swept names at once, and is `delayed` until the import is written.
- **Cuts.** A new cut `a.eu` made `eu` exist in the old zone, which hid `*` from an unwritten `z.eu`. A cut is now `delayed` too if a wildcard is above its parent in any version. Other cuts are right for all names below them, and are served at once.
- **Another bug**, which the random test found once it edited wildcards. An edit of a name that the sweep had just added saved the import's value as the old one, because only a gap records the addition and a build reads no gaps.
  The old zone then had the import's wildcard, or a parent that denied unwritten names. Such a value now has a key of its own, which a gap overrides. Reading the gaps was rejected: it takes a range read for each name, and misses unconfirmed batches.
- **Cost.** The unswept names keep a wildcard's old records until the sweep reaches them. A query of the old zone makes one more read or seek for each swept name or range.
- **Tests.** `doesNotMatchAnUnwrittenNameWithAWildcardThatAnEditAdded`, `addsNoImportedNameToTheOldZoneWhenItIsEdited` and a new workload of `RandomDelayedZoneTest` failed first. All workloads held for 600 seeds.
  `servesAnEditOfTheWildcardOnBothSidesOfTheCursor` is now an expected failure: the promise that edits do not wait for a sweep stands, and this fix breaks it for wildcards to avoid a wrong answer.
  `servesAnEditOfTheWildcardToTheSweptNamesOnly` checks what is served instead.

## The remainder: many deletions, and a split build beside a sweep

- **Many deletions.** A batch probed the existence of at most 64 names, because each probe of a packed import was a statement, and the node guessed the rest. 256 probes now share two statements, so a batch probes all its names and their ancestors.
  If a probe exceeds a limit (65,536 names or 8 for each edited one, or 4 MiB for 256), the name gets SERVFAIL until it is swept, and the edit is `delayed`.
- **A split build beside a sweep** has no layer, so a swept name that it had yet to add could match a later wildcard, or be denied. While it is open, an answer that depends on an absent name must have its own marker or equal the old zone's (`SplitLayerVersion`).
  Otherwise it gets SERVFAIL. SERVFAIL for all such answers was rejected, because it takes an unchanged wildcard out of DNS.
- **Cost.** During such a split build, the swept names that the import deleted, or whose wildcard it changed, get SERVFAIL. A batch that deletes many names of a `delayed` zone reads about twice as much from the database.
- **Tests.** `probesEachOfManyDeletedNames` and `appliesNoLaterEditToANameOfASplitBuildBesideASweep` failed first.
- **Open.** If an import begins during a split build, the older version is the half-written one once the split build ends. An absent name that the import has not reached can then match a wildcard that no version gives it.
  Two fixes were worked through on paper, and not built. Keeping the split build's layer would serve the old records of its aliases after their changes are `in_sync`. Discarding the base would fail or mix alias chains across the cursor for the whole import.
  `matchesNoNameInAHalfWrittenSplitBuild` is an expected failure.
- **Open too.** A split build beside a sweep still gives some wrong answers, for example from a marker that a waiting change has outdated. A random test on a real cluster (model-run, one run each, about 290,000 answers, tiny batch limits) counted,
  before and after these fixes: 571 and 76 answers that moved back, 282 and 87 of no version, 199 and 5 that mixed versions, and 199 and 4,572 SERVFAILs. Not all causes were found.
  An exact answer needs a layer for the split build. `matchesNoParentOfAnUnwrittenNameOfASplitBuildBesideASweep` is an expected failure.
