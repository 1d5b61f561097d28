# A backlog of long type lists crashed the builder

Found by an independent test (model-run). 4,096 edits of 10,000 types each gave an `OutOfMemoryError` at every start.

**Cause.** A page of `changes` was bounded by the compressed size of `name_keys` alone.

**Fix.** It counts the uncompressed size of all three arrays.

**Failed attempt.** With only that, the builder survived but the zone stayed `pending`. A filter on a running sum does not end the
scan, so each page decompressed all later rows. PostgreSQL 15 did not stop at a running count of
an expression either. A recursive query now ends at the limit. It costs an index probe for each change, and one more for each domain.

**Tests.** `PostgresSnapshotTest.countsTheTypesInAPageOfChanges`, which also checks the rows scanned, and
`limitsAPageOfChangesByItsUncompressedSize`. Both failed with the former size expression.
The reproducer holds (one run).
