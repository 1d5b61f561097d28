# Reads trusted a standby that lagged or had diverged

Found by an independent test (model-run): a refill listed domains on a lagging standby, and the store opened without 19 of 40 new
zones. The backfill has listed the primary since an earlier commit, which had no test. This file records the audit of all such reads.

| Reader | Rule | Result |
| --- | --- | --- |
| Backfill and its sample | Primary only | Holds |
| Targeted build | The standby had the event's version *number* | Wrong: a standby that missed a failover can have another commit with that number, which was then served. The token must now match too |
| Export, and an import's comparison | The standby's number was not below the primary's | Wrong in the same way. `StandbySelector` asks the primary whether that version is in its history |
| Sweep scan | The commit checks the scan's version and token against the primary's changes | Holds |
| Auditor, orphan scan | The primary confirms each difference, and a repair reads the primary | Holds; a lagging listing only postpones an audit |
| `verify` | The standby has replayed the primary's WAL position | Holds for lag, but not for a [diverged standby](bug-operator-21-verify-reads-diverged-standby.md) |

**Tests.** `BuilderTest.backfillsADomainThatThePausedStandbyLacks` failed with the backfill on standbys. Both tests of
`DivergedStandbyTest` failed with the checks by number. The diverged cases were shown on the model database only, not on a cluster.

**Costs.** Each page that an export or a comparison reads on a standby costs one or two reads of the primary. An event whose token
is not the database's is built from the primary.

**A case that this audit missed** (redge-1, a model-run review). In a refill, a replayed event matched a lagging standby, so a first build wrote an older
version than the lost store had served. A first build now reads the primary. `DivergedStandbyTest.makesNoFirstBuildFromAStandby` failed without that.
