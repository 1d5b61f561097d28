# An edit moved a swept name's answer back to the old zone

- **Found by** an independent test (model-run), with no fault. A node served a name from an import, and after an edit served its records from before that import. It came with the [undo log](bug-late-4-unchanged-alias-fails.md).
- **Cause.** A query falls back to an older version if the newer one lacks something that it reads. That assumed that a layer's knowledge only grows. Four things took from it:

| Trigger | Fix |
| --- | --- |
| An edit deleted the only swept name below a parent, whose existence then was unknown | The ancestors of deleted names get markers too |
| A split build wrote an alias without its target | Beside an import, its names bring their targets |
| An edit led a served alias through a DNAME, or removed the cut above an alias, whose target was unwritten | SERVFAIL instead of the fallback (`allowsFallback`) |
| Edits added more names than a query skips | The same |

- **Failed.** Refusing the fallback below every edited wildcard or removed cut gave needless SERVFAILs in `RandomDelayedZoneTest`. An edited wildcard brings its targets, and a cut that the previous version has still answers.
- **Cost.** The SERVFAILs last until the sweep has written the target, or the parent's subtree.
- **Not covered, by reading.** If an import changes a cut's name servers and an edit then removes the cut, an alias below it with an unwritten target gets the referral from before the import.
- **Tests.** In `SweepMatcherTest`, `keepsADeletedNameAbsentWhenAnEditDeletesItsLastSweptSibling`, `servesAnAliasThatASplitBuildWritesBesideASweep` and both `doesNotReturnToTheOldZone` tests failed first.

**Two regressions** of this fix, found by an independent test (model-run). Each has a test in `SweepMatcherTest` that failed first.

| Find | Change |
| --- | --- |
| All names of a split build were written as edits. If a later import had deleted one, its old alias lost its address | Only a name with records whose change is not older than the layer is an edit |
| An edit of the apex and 500 deep names exceeded the limit of dependencies, and its `delayed` marker was taken for a removed cut. Every swept alias with an unswept target got SERVFAIL | A removed cut has its own kind of marker |
| An unchanged alias to an edit whose target was unwritten got SERVFAIL (a third regression) | The fallback is allowed if all older versions have the aliases that lead to the edit |

**Gaps** that the same test and a random one on a real cluster found, each with a test that failed first:

| Find | Change |
| --- | --- |
| The removal of an imported cut was not marked if the old zone had other records there | The stored value is compared too, and the marker stays |
| In a split build, a served name became an alias, and fell back to NXDOMAIN | A changed name that has a marker brings its targets |
| A wildcard was edited into an alias through a DNAME, and its swept names fell back | SERVFAIL until the target is written |
| An edited cut was served although the import adds a cut or DNAME above it | Such an edit is `delayed` |

**Not changed.** An old referral carries the glue of a later edit of its server's name. That is the rule for edited names: each is old or new, and none is served older than before.
