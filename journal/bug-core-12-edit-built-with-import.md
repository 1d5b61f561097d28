# An edit that was built with a later import broke an old alias

- **Found by** an independent test (model-run). `www` is an alias of `blue`. An edit of `blue` and a large import that replaces both shared a batch, and `www` got NXDOMAIN until the sweep reached it.
- **Cause.** The batch reads `blue` after the import, finds nothing, and marked that as the edit's result, which every alias chain follows. Only the names of a split build had a guard against this.
- **Fix.** A name without records counts as edited only if no import of the batch follows its last edit (`ZonePlan.overwrittenNames`).
- **Cost.** The edit's own value can no longer be read. The old zone's aliases lead to the records from before it until they are swept, even if it was a deletion. A query for the name itself gets the import's answer.
- **Test.** `SweepMatcherTest.keepsTheOldTargetOfAnAliasIfItsEditIsBuiltWithTheImportThatDeletesIt` got NXDOMAIN without the fix.
