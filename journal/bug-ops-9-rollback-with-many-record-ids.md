# A zone with very many record ids could not be rolled back (partly open)

Found by an independent test (model-run).

| Case | How it showed |
| --- | --- |
| The deletion of a zone with 1M or 2.5M records from the Cloudflare API | 9 of 9 rollbacks got 503, so the records were lost when the point expired. Another account's edits to the same domain waited, and got 503 too |
| An import after which 600,000 such records were written | 3 of 3 rollbacks got 503 |
| The same with 56,000 | 200, but 10 of 100 sampled records kept a discarded comment |

**Cause.** A rollback rewrites rows of `record_ids` inside its write, which has 15 s. A million took about 14 s of CPU. One of its statements stopped at 50,000 rows without a notice.

## Fix

Under the domain's lock, the write first counts those rows, up to 300,000. Up to that count it rewrites all of them. Above it, it answers 409 and names `skip_record_ids`,
with which it restores the records and leaves the ids as they are. So the records can always be had, and no comment is dropped without a confirmation.

| Option | Why not |
| --- | --- |
| Move the ids after the commit | A list in between would assign other ids and show no comments, and a crash would make that permanent |
| Move them in steps before it, to a reserved zone id | Exact for a deletion, but it needs a stored reservation and its cleanup, and does not cover an import |
| Key the ids by something that a rollback does not change | Exact, but it changes the stored format and every statement on the table |

None was built.

**Tests.** In `CloudflareRecordsTest`: `restoresADeletedZoneWithTooManyRecordIdsOnlyWithoutThem`, `undoesAnImportWithTooManyRecordIdsOnlyWithoutThem` and `dropsMoreThan50000LaterCommentsInARollback`. Each failed without its part of the fix.

**Costs.** A rollback scans the zone's ids once more. One above the limit, which a fast machine could finish before, now needs the confirmation. The ids of a deleted zone that are skipped stay in the database under its old id.

**Open.** Above the limit, ids, comments and tags are not restored: `restoresADeletedZoneWithoutRewritingItsRecordIds` is expected to fail.
