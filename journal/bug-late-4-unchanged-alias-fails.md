# Queries with one answer in both versions got SERVFAIL during an import

**Found by** an independent test (model-run). `www CNAME app` and `* A` were the same in both versions, yet `www` failed while the cursor lay between the two
names. So did absent names in a split build, and about 40% of the queries after a second import changed a wildcard. It was a regression of the
[fix for core-3](bug-core-3-sweep-denies-name.md), and `guarantees.md` had been weakened to admit it.

**Cause.** The sweep kept only the old values at its cursor. For any other swept name the node knew neither whether it had changed, nor its old value.

**Fix.** One rule replaces the boundary and its list of cases: *a query is answered from the newest version that has everything which the answer reads.*

- A sweep or split build saves what it replaces in an undo log (`UndoBuild`, `UndoKeys`), so the old zone can always be read (`UndoReader`). Added names
  are saved as gaps between old names: an import into an empty zone writes no undo key.
- Each overlapping import has a layer, which is valid for the names that the cursor passed while it was the newest (`LayerVersion`).
- An edit writes its dependencies ahead of the cursor, and a marker with the closest encloser that the database has (`AheadWrites`). That is safe now,
  because the other names keep the saved values.

This also ends core-3's remainder and a find of the next test (model-run): an edit of a wildcard or cut published the import's value of that name to the old zone.

**Rejected.**

| Option | Why |
| --- | --- |
| An order of writes | A renamed alias target needs the alias and both targets to switch together |
| Recording only whether names changed | A repointed alias still has no answer between its two names |
| Serving the old zone until the sweep closes | DNS would go backward from the keys that a reader of the same node has seen, and repeated imports would never be served |
| The old target's records in an old chain, always | The node would serve a name older than before. If an import changes both an alias and its former target, the old alias therefore leads to the target's new records, as it would in a resolver's cache |

**Wrong guesses**, all shown by the random test. Applying every edit to the old zone made `a.eu` hide the wildcard from an unwritten `z.eu`. Assuming that all unknown
names exist, and then that none does, missed a wildcard without records. A sweep that still has an import's pass may have no log, so that does not identify an older builder.

**Tests.** `RandomDelayedZoneTest` compares 45 queries after every batch with full rebuilds of all versions, allows no SERVFAIL, and checks that no answer goes back or lags a change
that is in sync. Its five workloads held for 1,000 seeds each. `SweepMatcherTest` now expects an answer wherever it expected SERVFAIL; its three expected failures pass.
Two tests of `SweepAnswersTest` asserted that an edit under an import's stale cut or wildcard is `delayed`. It is now served at once, so they use rows that were changed by hand.

**Costs.** A sweep writes a second key for each name that it changes or deletes, and the store holds the old values until it ends. An edit of a `delayed` zone reads
its dependencies in a second round trip. An edit that removes a wildcard or cut is `delayed`, an overlapped import stays `delayed` until the later one is written, and the changes
of a split build until it ends. [cost-of-fixes.md](cost-of-fixes.md) has the measurements.

**Open.**

- Edits of wildcards and cuts, many deletions and a split build beside a sweep gave wrong answers. See [core-3](bug-core-3-sweep-denies-name.md) for their later fixes.
- Without a base (after an activation between overlapping imports, or more than eight of them), an alias chain across two imports gets SERVFAIL. So does an
  absent name in a split build that outlasts a sweep, and an edited name whose answer follows a DNAME within the zone.
