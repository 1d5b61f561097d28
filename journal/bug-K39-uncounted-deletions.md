# K39: an import removed records that it had not counted

Known from the design, and shown by an independent test (model-run): 27 reported, 61 removed. The comparison preceded the switch.

Requiring an unchanged zone would starve the import of any busy one. Instead, the counts give a tolerance: the number of RRsets
that can change in any way without making the import a mass deletion. Under the domain lock, `EditCountQuery` bounds the
changed RRsets from `changes`. Above the tolerance, after another import, or if a row is missing, the file is compared again.

If any write came between, the reply's counts come from one more comparison, with the rollback point. If that point is already gone, the earlier counts stay.

Test: `ConcurrentImportTest`, which fails on f822414.

Cost: an import beside other writes to its domain reads the old zone twice. Retries, also those after an overload, end after 13 s instead of 30 s, within the write's deadline.
