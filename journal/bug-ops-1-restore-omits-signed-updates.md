# A restore omitted the outcomes of signed updates

- **Found by** a review (model-run), as a lead.
- **How it showed.** In a test, an emptied shard had no row of `signed_updates` after its restore. A copy of an update that was refused before the backup, or whose change had expired, could then apply and undo later writes.
- **Cause.** The dump has the table, but the restore left it alone, which is right only while the shard keeps its own rows.
- **Fix.** The restore adds the backup's rows that the shard lacks, except those that are an hour past their deadline. Live rows stay, so a copy does not apply an undone update either.
- **Tests.** `ShardRestoreTest.givesAnEmptyShardTheUnexpiredOutcomesOfSignedUpdates` and `keepsTheLiveOutcomesOfSignedUpdates` failed without the fix.
- **Cost.** Writes also wait for those rows, at most one for each update of the backup's last hour. Not measured.
- **What remains.** The outcome of an update after the backup is lost with its shard, like the idempotency key of such a write.

A related lead, that restored idempotency keys expire up to one retention period late, is left as [it is](bug-operator-25-moved-changes-expire-late.md): a key that lasts longer prevents more repeated writes, and loses none.
