# After a fork, unserved writes were `in_sync`

Found by an independent test (model-run). Also backup-4. After a physical restore, 96 to 98 of 100 edits were `in_sync` and never
served.

**Cause.** Change status, zone status and the outbox took a higher version number on the edge as proof.

**Fix.** `HistoryQuery` looks for the edge's token in the domain's row, in that version's change or in the next one. Without it, a
status is `pending` and the outbox publishes the change, whose build flags the fork. The outbox also updates `log_partition` now,
which was stale after the log grew; that has no test.

**Tests.** `BuilderTest.reportsNoChangeInSyncBecauseAForkedEdgeHasAHigherVersion` and
`OutboxReconcilerTest.republishesAChangeBelowTheVersionOfAForkedEdge` failed with the query disabled. Both reproducers hold (one
run). The simulation was not extended for this, because the proof is SQL, which it does not run.

**Costs.** One more query for a zone status or an outbox page, and two for a change that the edge has passed. While the primary
does not answer, such a change stays `pending`.
