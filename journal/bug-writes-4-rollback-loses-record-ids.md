# A rollback lost the ids, comments and tags of records that were changed after its version

- **Found by** an independent test (model-run), as a lead. The docs then named it as a limit.
- **Cause.** `record_ids` belongs to the zone, not to a generation, and a Cloudflare write deleted or replaced its rows. A moved record's id also stayed with a record that the rollback removed.
- **Fix.** Copy-on-write. The statement that removes a row copies it to `retained_record_ids` for each rollback point that is newer than the row. A rollback puts its
  point's rows back, and removes the rows that have their keys or ids, which its own point retains in turn. Restoring a deleted zone now leaves the rows in place while the zone has other points.
- **Rejected, not built.** Copying all rows at each import makes the switch grow with the zone. Copying without `written_version` makes a rollback grow with every record that was created and deleted since.
- **Tests.** In `CloudflareRecordsTest`: `restoresTheIdsAndAttributesOfEachRollbackPoint` (six kinds of edit, all seen failing without the fix), `restoresIdsFromEachPointOfADeletedZone`,
  `retainsOnlyOlderIdsAndDeletesThemWithTheirPoint`; `ShardRestoreTest.restoresTheRecordIdsOfRollbackPoints`.
- **Cost.** A Cloudflare write deletes and inserts a row where it updated one, and copies it for at most 5 points. Not measured. Edits through an API node of an earlier release retain nothing.
  The new column changes the result type of that release's prepared `SELECT *`, so one Cloudflare read on each of its connections may fail during the upgrade (reasoned).
