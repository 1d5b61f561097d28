# API nodes of `f822414` answer a few requests with 500 during the upgrade (open)

Found by two independent tests (model-run): "cached plan must not change result type". Migrations add columns to tables that the old nodes read with `SELECT *`. The driver repeats a single
statement by itself, but not one that follows a fence, so each pooled connection fails once. The failed statement changes nothing.

The current code treats that error as transient, so it answers 503 and repeats a write
(`ZoneDatabaseTest.reportsATransientErrorForAStatementWhoseColumnsAMigrationChanged` failed without that). For the released nodes:

| Option | Why not |
| --- | --- |
| End their sessions in the migration | By reading their code, the same requests get 503 instead |
| Keep the new columns in other tables | A second insert for writes, only for the sake of old programs |

Neither was built. `keepsThePreparedStatementsOfThePreviousReleaseValid` is expected to fail.
