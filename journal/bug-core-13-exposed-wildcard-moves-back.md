# A deletion that exposed a wildcard moved a swept name back

- **Found by** an independent test (model-run). An edit deleted the wildcard or the parent that answered for a swept name. A higher wildcard then led through a DNAME to an unswept name, and the query fell back to the old zone.
- **Cause.** The [fallback rule](bug-sweeps-2-answer-returns-to-old-zone.md) looked for an edit of the matching wildcard, and not for one of the names that had hidden it.
- **Fix.** No fallback if such a name was deleted and the chain passes a DNAME (`LayerVersion.matchesExposedWildcard`).
- **Failed attempt.** Without the condition on the DNAME, `RandomDelayedZoneTest` got SERVFAIL for chains that have an answer.
- **Cost.** SERVFAIL for those names until the target is swept.
- **Test.** Two cases of `SweepMatcherTest.doesNotReturnToTheOldZoneWhenAnEditLeadsToAnUnwrittenName` got the old answer without the fix.
- **Open.** The review of this fix (model-run) exposed the wildcard by deleting the last name below the parent. The parent's marker is then no edit, so the rule misses it. No fix was tried.
  `doesNotReturnToTheOldZoneWhenADeletedSiblingExposesAWildcard` is an expected failure. That review also saw SERVFAIL after an unchanged wildcard alias through a DNAME was saved again, a cost of the fallback rule.
