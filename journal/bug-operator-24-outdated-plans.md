# API nodes of `f822414` answer a few requests with 500 during the upgrade

Found by two independent tests (model-run): "cached plan must not change result type". Migrations add columns to tables that the old nodes read with `SELECT *`. The driver repeats a single
statement by itself, but not one that follows a fence, so each pooled connection fails once. The failed statement changes nothing.

The current code treats that error as transient, so it answers 503 and repeats a write
(`ZoneDatabaseTest.reportsATransientErrorForAStatementWhoseColumnsAMigrationChanged` failed without that). For the released nodes:

| Option | Why not |
| --- | --- |
| End their sessions in the migration | By reading their code, the same requests get 503 instead |
| Keep the new columns in other tables | A second insert for writes, only for the sake of old programs |

Neither was built. Release 1.0.0 ends the issue without a fix: an upgrade under load [begins at `9b5ac332`](leftovers.md), whose nodes treat the error as transient.

The released programs cannot be changed, and PostgreSQL refuses their prepared `SELECT *` whenever the table has gained a column. Views with the old columns cannot stand in, because those programs also select `ctid`.
That leaves only the second option: moving the columns that the upgrade adds, such as those of `changes`, `domains` and `record_ids`, into other tables. It would rewrite the write path, moves and restores
for a fault that loses no data and gives no wrong answer, as a 500 already means an unknown outcome.
