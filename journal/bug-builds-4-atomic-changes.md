# Changes within the documented limits were not atomic

Found by an independent test (model-run). An import of 11 MiB, a packed one of under 1 MiB and an edit of 34 MiB were each served
in parts.

**Cause.** An incomplete page of the store or of the segments was taken for an oversized zone, and the read limit was half of the
batch limit.

**Fix.** `ZoneComparison` merge-joins any number of pages, and `PagedBuild` reads names in pages that halve when one is refused.
Only counted rows and written bytes decide; see [the build modes](bug-builds-1-build-memory.md). Higher read limits were rejected,
because a build would hold the rows, the stored values and the mutations at once. The imported row count no longer opens a sweep
by itself, since a generation can shrink.

**Tests.** `BuildBudgetTest.buildsImportsOfManyPagesAtomically` and `buildsEditsOfManyPagesAtomically` failed with paging
disabled. The reproducer holds (one run).

**Costs.** Opening a sweep first reads 20,001 rows. A zone with more than 20,000 stored names is still swept, even if the new file
is small.
