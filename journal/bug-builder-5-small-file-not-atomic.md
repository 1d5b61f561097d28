# A small file that replaced an oversized zone was served in parts

Found by reading, as a limit of [builds-4](bug-builds-4-atomic-changes.md). The documents promise one batch for a full build of up to
20,000 RRsets, but more than 20,000 *stored* names opened a sweep.

**Fix.** After that many stored keys, `ZoneComparison` deletes the rest of the zone as one range and writes the remaining new names
after it. `StoredValues` looked only at the nearest mutation of an unconfirmed batch, so a put inside the range would have hidden it.

**Tests.** `BuildBudgetTest.replacesAnOversizedZoneWithASmallOneAtomically`, `BuilderTest.replacesAnOversizedZoneWithASmallFileInOneBatch`
(failed without the fix) and `GroupBuildTest.restoresANameThatAnUnconfirmedRangeDeleteRemoved` (likewise). The invariant
`NoRedundantWrite` now compares with the keys after a range delete.

**Cost.** Unchanged names inside that range are written again, at most 20,000.
