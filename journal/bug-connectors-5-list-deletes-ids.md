# A list deleted ids that a rollback needed

- **Found by** an independent test (model-run). After a wrong import, a list and a rollback, 20 of 20 records had lost their ids, comments and tags.
- **Cause.** A list deleted the rows of all absent records.
- **Fix.** A list looks each candidate up in the zone's rollback points, in its own snapshot, and deletes only rows that none holds. Since such rows now stay longer, a list that reaches its limit of 100,000 rows also reads the rows of the live names.
- **Test.** In `CloudflareRecordsTest`, seen failing without the fix: `keepsIdsWhileARollbackPointHoldsTheirRecords`.
- **Rejected, not built.** No cleanup while any point exists: a zone that is imported weekly would keep its rows forever.
- **Cost.** While such rows exist, a list looks up at most 5,000 names in each of at most 5 points.
- Records that a Cloudflare write deletes or moves after the import: see `bug-writes-4-rollback-loses-record-ids.md`.
