# A sweep's scan overwrote a newer value of a row that was changed by hand

Found by the simulation, whose `MonotonicName` invariant then got an exemption. Without it, 2 of 20,000 schedules failed.

**Cause.** A range left out the names that changed after its *database* snapshot. An older edit that the store did not have yet, or that
waited in a split build, was built later from newer rows. The range then wrote the older value.

**Fix.** A range reads again the names that changed after the version of the *store* that it compared. If a split build was open at the
scan, it reads all its differing names again. The exemption is removed.

**Test.** Both cases of `SweepAnswersTest.keepsARowThatWasChangedByHandAfterTheScan` failed without the fix.

**Cost.** During a split build, a sweep's differing names are read twice.

**Not covered, by reading.** A standby that has an edit but not yet a later change by hand can still give a scan the older row, because
no version shows that change. The requested rebuild corrects it.
